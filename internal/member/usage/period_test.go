package usage

import (
	"slices"
	"testing"
	"time"
)

func TestLongestTurnOfKeyIsBilled(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	lines := []Line{
		{Time: start, ID: "a-0", InputTokens: 50, OutputTokens: 280, IsCommitted: true},
		{Time: start.Add(time.Hour), ID: "a-0", InputTokens: 50, CachedTokens: 48, OutputTokens: 400, IsCommitted: true},
	}
	for range 2 {
		slices.Reverse(lines)
		for since, expected := range map[time.Time][2]int{start: {50, 400}, start.Add(time.Minute): {0, 120}} {
			period := Period{Since: since}
			for _, line := range lines {
				period.addLine(line)
			}
			if bills := period.ListLines(); len(bills) != 1 || [2]int{bills[0].InputTokens, bills[0].OutputTokens} != expected || bills[0].CachedTokens != 0 {
				t.Errorf("the bills since %v are %+v, expected one with the input and output %v, and no cached tokens", since, bills, expected)
			}
		}
	}
}
