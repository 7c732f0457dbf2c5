package usage

import (
	"slices"
	"testing"
	"time"
)

func mergeLines(lines []Line) Line {
	var turn turnLines
	for _, line := range lines {
		turn.addLine(line)
	}
	return turn.getBilledLine()
}

func TestUndeliveredTurnIsNotBilled(t *testing.T) {
	getDay := func(day int) time.Time { return time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC) }
	lines := []Line{
		{Time: getDay(1), ID: "turn", Outcome: outcomeRunning, InputTokens: 9, OutputTokens: 20},
		{Time: getDay(2), ID: "turn", Outcome: outcomeUndelivered},
		{Time: getDay(3), ID: "turn", Outcome: "length", InputTokens: 9, OutputTokens: 30},
	}
	for range 2 {
		slices.Reverse(lines)
		for days, expected := range map[[2]int][]int{{1, 4}: nil, {1, 2}: {29}, {2, 4}: {-29}, {3, 4}: nil} {
			period := Period{Since: getDay(days[0]), Until: getDay(days[1])}
			for _, line := range lines {
				period.addLine(line)
			}
			var tokenCounts []int
			for _, line := range period.ListLines() {
				tokenCounts = append(tokenCounts, line.InputTokens+line.OutputTokens)
			}
			if !slices.Equal(tokenCounts, expected) {
				t.Errorf("the days %v have the token counts %v, expected %v", days, tokenCounts, expected)
			}
		}
	}
}

func TestInterruptedStreamLimitsTheBill(t *testing.T) {
	finished := Line{ID: "turn", Outcome: "length", InputTokens: 9, CachedTokens: 4, OutputTokens: 30}
	interruptedAt := func(outputTokens int) Line {
		return Line{ID: "turn", Outcome: "session_lost", InputTokens: 9, OutputTokens: outputTokens, legacyFields: legacyFields{IsInterrupted: true}}
	}
	for name, test := range map[string]struct {
		other    Line
		expected int
	}{
		"one reader":              {finished, 20},
		"two interrupted readers": {interruptedAt(25), 25},
		"a slower reader":         {Line{ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 5}}, 20},
		"a faster reader":         {Line{ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 25}}, 25},
		"a finished reader":       {Line{ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 30}}, 30},
		"a finished retry":        {Line{ID: "turn", Outcome: outcomeReplayed, legacyFields: legacyFields{IsShared: true}}, 30},
		"undelivered":             {Line{ID: "turn", Outcome: outcomeUndelivered}, 0},
	} {
		lines := []Line{finished, interruptedAt(20), test.other}
		for range 2 {
			slices.Reverse(lines)
			if billed := mergeLines(lines); billed.OutputTokens != test.expected || billed.CachedTokens != min(test.expected, 4) {
				t.Errorf("%s: the billed line is %+v, expected %d output tokens and the node's cached tokens", name, billed, test.expected)
			}
		}
	}
}

func TestFailedResumedStreamLimitsTheBill(t *testing.T) {
	detached := Line{ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 5, IsDetached: true}}
	failed := Line{ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 20, IsFailed: true}}
	for name, test := range map[string]struct {
		lines    []Line
		expected int
	}{
		"a resumed stream":           {[]Line{detached, failed}, 20},
		"no resumed stream":          {[]Line{detached}, 30},
		"an own stream without line": {[]Line{failed}, 30},
		"a faster reader":            {[]Line{detached, failed, {ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 25}}}, 25},
		"a finished retry":           {[]Line{detached, failed, {ID: "turn", Outcome: outcomeReplayed, legacyFields: legacyFields{IsShared: true}}}, 30},
	} {
		lines := slices.Concat(test.lines, []Line{{ID: "turn", Outcome: "length", OutputTokens: 30}})
		for range 2 {
			slices.Reverse(lines)
			if billed := mergeLines(lines); billed.OutputTokens != test.expected {
				t.Errorf("%s: the billed line is %+v, expected %d output tokens", name, billed, test.expected)
			}
		}
	}
}

func TestTurnWithAnotherReaderIsNotRetracted(t *testing.T) {
	lines := []Line{{ID: "turn", Outcome: outcomeUndelivered}, {ID: "turn", Outcome: "stop", OutputTokens: 30, legacyFields: legacyFields{IsShared: true}}}
	for range 2 {
		slices.Reverse(lines)
		if billed := mergeLines(lines); billed.OutputTokens != 30 {
			t.Errorf("the billed line is %+v, expected 30 output tokens", billed)
		}
	}
}

func TestDeliveryAloneBillsNothing(t *testing.T) {
	var period Period
	period.addLine(Line{ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 5}})
	if lines := period.ListLines(); len(lines) != 0 || period.HasRecords() {
		t.Errorf("the lines are %+v and HasRecords is %t, expected no record", lines, period.HasRecords())
	}
}

func TestPartialReadOfRetractedTurnIsBilled(t *testing.T) {
	lines := []Line{
		{ID: "turn", Outcome: "length", InputTokens: 9, OutputTokens: 30},
		{ID: "turn", Outcome: outcomeUndelivered},
		{ID: "turn", Message: deliveryMessage, legacyFields: legacyFields{DeliveredTokens: 5}},
	}
	if billed := mergeLines(lines); billed.InputTokens != 9 || billed.OutputTokens != 5 || billed.Outcome != "length" {
		t.Errorf("the billed line is %+v, expected the owner's with 5 output tokens", billed)
	}
}
