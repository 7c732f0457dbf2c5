package workload

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func planSessions(spec Spec, count int) (sessions []Session) {
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		sessions = append(sessions, spec.PlanSession(random))
	}
	return sessions
}

func findQuantile(values []int, quantile float64) int {
	slices.Sort(values)
	return values[int(quantile*float64(len(values)))]
}

func TestDenseContextsShareNoBlock(t *testing.T) {
	preset, _ := FindPreset(Dense)
	firstBlocks := map[string]bool{}
	for _, session := range planSessions(preset.Spec, 10_000) {
		prompt := session.Turns[0].Input
		firstBlock := Text{prompt.Seed, 16}.Generate()
		if session.System.TokenCount != 0 || prompt.TokenCount != 100_000 || firstBlocks[firstBlock] {
			t.Fatalf("session %+v does not have its own context of 100,000 tokens", session)
		}
		firstBlocks[firstBlock] = true
	}
}

func TestAgentMatchesItsDefinition(t *testing.T) {
	preset, _ := FindPreset(Agent)
	var turnCounts, contextsAtTurn30, thinkTimes []int
	systemPrompts, kindCounts := map[Text]bool{}, map[TurnKind]int{}
	for _, session := range planSessions(preset.Spec, 2000) {
		if length := session.System.TokenCount; length < 10_000 || length > 20_000 {
			t.Fatalf("a system prompt has %d tokens", length)
		}
		systemPrompts[session.System] = true
		turnCounts = append(turnCounts, len(session.Turns))
		contexts := []int{session.System.TokenCount}
		for index, turn := range session.Turns {
			isRewind := turn.Kind == Branch || turn.Kind == Regeneration
			if isRewind != (turn.HistoryLength < len(contexts)-1) {
				t.Fatalf("turn %+v follows a history of %d turns", turn, len(contexts)-1)
			}
			contextTokens := contexts[turn.HistoryLength] + turn.Input.TokenCount + turn.MaxTokens
			contexts = append(contexts[:turn.HistoryLength+1], contextTokens)
			if index == 29 {
				contextsAtTurn30 = append(contextsAtTurn30, contextTokens)
			}
			kindCounts[turn.Kind]++
			thinkTimes = append(thinkTimes, int(turn.ThinkTime.Seconds()))
		}
	}
	for name, check := range map[string]struct{ actual, minimum, maximum int }{
		"median turn count":             {findQuantile(turnCounts, 0.5), 31, 35},
		"median context at turn 30":     {findQuantile(contextsAtTurn30, 0.5), 75_000, 85_000},
		"p99 think time in seconds":     {findQuantile(thinkTimes, 0.99), 45, 55},
		"system prompt count":           {len(systemPrompts), 8, 8},
		"branches per 1,000 turns":      {1000 * kindCounts[Branch] / len(thinkTimes), 20, 40},
		"regenerations per 1,000 turns": {1000 * kindCounts[Regeneration] / len(thinkTimes), 20, 40},
	} {
		if check.actual < check.minimum || check.actual > check.maximum {
			t.Errorf("%s is %d, expected %d to %d", name, check.actual, check.minimum, check.maximum)
		}
	}
}

func TestHeavyTailsStayWithinTheContextLimit(t *testing.T) {
	spec := Spec{IsHeavyTailed: true, PromptTokens: 110_000, MaxTokens: 200, TurnCount: 24, MaxContextTokens: 1 << 20}
	var prompts []int
	for _, session := range planSessions(spec, 2000) {
		contextTokens := 0
		for _, turn := range session.Turns {
			inputTokens := turn.Input.TokenCount
			contextTokens += inputTokens + turn.MaxTokens
			if turn.Kind == First {
				prompts = append(prompts, inputTokens)
			} else if turn.MaxTokens < 1 || inputTokens < 3*turn.MaxTokens || inputTokens > 6*turn.MaxTokens {
				t.Fatalf("turn %+v does not have 3 to 6 input tokens for each output token", turn)
			}
		}
		if contextTokens > spec.MaxContextTokens {
			t.Fatalf("a session has %d tokens", contextTokens)
		}
	}
	if median, p99 := findQuantile(prompts, 0.5), findQuantile(prompts, 0.99); median < 100_000 || median > 120_000 || p99 < 400_000 {
		t.Errorf("prompts have the median %d and the 99th percentile %d", median, p99)
	}
}

func TestZipfWeights(t *testing.T) {
	var counts [3]int
	random := rand.New(rand.NewPCG(1, 2))
	for range 11_000 {
		counts[DrawZipfIndex(random, len(counts), 1)]++
	}
	for index, expected := range []int{6000, 3000, 2000} {
		if counts[index] < expected-200 || counts[index] > expected+200 {
			t.Errorf("index %d was drawn %d times, expected about %d", index, counts[index], expected)
		}
	}
}
