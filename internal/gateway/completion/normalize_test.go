package completion

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// parseItems takes elements such as user:TEXT, call:ID and result:ID:TEXT, between spaces.
func parseItems(text string) (items []Item) {
	for element := range strings.FieldsSeq(text) {
		switch fields := strings.Split(element, ":"); fields[0] {
		case "call":
			items = append(items, Item{Kind: KindToolCall, CallID: fields[1], Name: "ls"})
		case "result":
			items = append(items, Item{Kind: KindToolResult, CallID: fields[1], Texts: fields[2:]})
		default:
			role, name, _ := strings.Cut(fields[0], "/")
			items = append(items, Item{Kind: KindText, Role: engine.Role(role), Name: name, Texts: fields[1:]})
		}
	}
	return items
}

func buildMessages(t *testing.T, text string, model api.Model) []engine.Message {
	t.Helper()
	plan, err := new(Options).Validate(parseItems(text), model)
	if err != nil {
		t.Fatal(err)
	}
	operation, err := plan.NewOperation()
	if err != nil {
		t.Fatal(err)
	}
	return operation.Messages
}

func formatMessages(messages []engine.Message) string {
	var texts []string
	for _, message := range messages {
		text := fmt.Sprintf("%s%s(%s)", message.Role, message.ToolCallID, message.Text)
		for _, call := range message.ToolCalls {
			text += call.ID
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

func TestConversationsAreNormalized(t *testing.T) {
	for _, test := range []struct{ name, items, expected string }{
		{"text parts", "user:12:34", "user(12\n34)"},
		{"leading instructions", "developer:a system:b user:c", "system(a\n\nb) user(c)"},
		{"developer between users", "user:a developer:b user:c", "user(a) system(b) user(c)"},
		{"later system message", "system:a user:b assistant:c system:d developer:e", "system(a) user(b) assistant(c) system(d\n\ne)"},
		{"instruction between results", "call:1 call:2 result:1:30 system:a result:2:70", "assistant()12 tool1(30) tool2(70) system(a)"},
		{"authors", "user/Ann:a user/Ann:b user/Bob:c user/Ann:d", "user(a\n\nb\n\nBob: c\n\nAnn: d)"},
		{"adjacent answers", "assistant:a call:1 assistant:b call:2", "assistant(a\n\nb)12"},
		{"results in another order", "call:1 call:2 result:2:70 result:1:30", "assistant()12 tool1(30) tool2(70)"},
		{"text between results", "call:1 call:2 result:1:30 user:a result:2:70", "assistant()12 tool1(30) tool2(70) user(a)"},
		{"missing result", "call:1 call:2 result:2:70", "assistant()12 tool1([This call has no result.]) tool2(70)"},
		{"two results of a call", "call:1 result:1:a result:1:b", "assistant()1 tool1(a\n\nb)"},
		{"repeated ID", "call:1 call:1 result:1:a result:1:b", "assistant()11 tool1(a) tool1(b)"},
		{"invented ID", "call:1 call:2 result:x:70 result:1:30", "assistant()12 tool1(30) tool2(70)"},
		{"empty ID", "call:1 call:2 result::30 result::70", "assistant()12 tool1(30) tool2(70)"},
		{"result without a call", "user:a result::b", "user(a\n\n<tool_result name=\"\" call_id=\"\">\nb\n</tool_result>)"},
		{
			"late result", "call:1 result:1:a call:2 result:1:b",
			"assistant()1 tool1(a) assistant()2 tool2([This call has no result.]) user(<tool_result name=\"ls\" call_id=\"1\">\nb\n</tool_result>)",
		},
	} {
		if actual := formatMessages(buildMessages(t, test.items, api.Model{})); actual != test.expected {
			t.Errorf("%s: messages are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestSecondAuthorKeepsThePrefix(t *testing.T) {
	alone, joined := buildMessages(t, "user/Ann:a", api.Model{})[0], buildMessages(t, "user/Ann:a user/Bob:b", api.Model{})[0]
	if joined.Name != alone.Name || !strings.HasPrefix(joined.Text, alone.Text) {
		t.Errorf("the message %+v does not extend %+v", joined, alone)
	}
}

func TestEndlessModelsGetTheClientsMessages(t *testing.T) {
	const items, expected = "developer:a user:12:34 system:b call:1 call:2 result:2:c result:1:d", "developer(a) user(1234) system(b) assistant()12 tool2(c) tool1(d)"
	if actual := formatMessages(buildMessages(t, items, api.Model{IsEndless: true})); actual != expected {
		t.Errorf("messages are %q, expected %q", actual, expected)
	}
}

func TestRandomConversationsKeepTextAndPrefix(t *testing.T) {
	rolePattern := regexp.MustCompile(`^s?(us)*u?(at*s?(us)*u?)*$`)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var elements, texts []string
		for index := range 1 + random.IntN(12) {
			text, callID := fmt.Sprintf("<%d>", index), fmt.Sprint(random.IntN(3))
			element := []string{"system:", "developer:", "user:", "assistant:", "result:" + callID + ":", ""}[random.IntN(6)]
			if element == "" {
				elements = append(elements, "call:"+callID)
			} else {
				elements, texts = append(elements, element+text), append(texts, text)
			}
		}
		items := strings.Join(elements, " ")
		messages := buildMessages(t, items, api.Model{})
		var roles string
		for _, message := range messages {
			roles += string(message.Role[:1])
		}
		formatted := formatMessages(messages)
		if !rolePattern.MatchString(roles) || strings.Contains(roles, "aa") || slices.ContainsFunc(texts, func(text string) bool { return strings.Count(formatted, text) != 1 }) {
			t.Fatalf("%s gives %q", items, formatted)
		}
		if strings.HasSuffix(roles, "a") {
			continue
		}
		if difference := cmp.Diff(messages, buildMessages(t, items+" assistant:a developer:b result:0:c", api.Model{})[:len(messages)]); difference != "" {
			t.Fatalf("later messages change the start of %s: %s", items, difference)
		}
	}
}
