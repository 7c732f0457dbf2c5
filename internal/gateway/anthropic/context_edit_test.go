package anthropic

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

func TestClearThinkingKeepsWholeToolLoops(t *testing.T) {
	question := completion.NewTextItem(engine.RoleUser, "question")
	thinking, call, result := completion.Item{Kind: completion.KindReasoning}, completion.Item{Kind: completion.KindToolCall}, completion.Item{Kind: completion.KindToolResult}
	turn, clearedTurn := []completion.Item{question, thinking, call, result, thinking, call, result}, []completion.Item{question, call, result, call, result}
	items := append(slices.Repeat(turn, 3), question)
	for keptCount, clearedCount := range map[uint64]int{1: 2, 2: 1, 3: 0, 9: 0} {
		expected := slices.Concat(slices.Repeat(clearedTurn, clearedCount), items[clearedCount*len(turn):])
		kept, applied := clearThinking(items, keptCount)
		if !slices.EqualFunc(kept, expected, func(a, b completion.Item) bool { return a.Kind == b.Kind }) || applied.ThinkingTurns != clearedCount {
			t.Errorf("with keptCount %d, %d items remain and %d turns are cleared, expected %d and %d", keptCount, len(kept), applied.ThinkingTurns, len(expected), clearedCount)
		}
	}
}
