package completion

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
)

// An engine renders Tokens instead of a message's other fields, so the message must
// hold all items of that output and no other.
func TestGeneratedTokensCoverExactlyOneMessage(t *testing.T) {
	actual := GroupItems([]Item{
		{Kind: KindReasoning, Texts: []string{"earlier"}},
		{Kind: KindToolCall, CallID: "1", Tokens: []uint32{7}},
		{Kind: KindText, Role: engine.RoleAssistant, Texts: []string{"a", "b"}, IsContinuation: true},
		{Kind: KindToolCall, CallID: "2"},
	})
	expected := []engine.Message{
		{Role: engine.RoleAssistant, Reasoning: "earlier"},
		{Role: engine.RoleAssistant, Text: "ab", ToolCalls: []engine.ToolCall{{ID: "1"}}, Tokens: []uint32{7}},
		{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "2"}}},
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
}
