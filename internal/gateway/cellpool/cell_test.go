package cellpool

import (
	"testing"
	"time"
)

func TestOnlyHealthyCellsOfALargeClusterAreProbedLessOften(t *testing.T) {
	for _, test := range []struct {
		cellCount int
		isHealthy bool
		expected  time.Duration
	}{
		{2, true, 300 * time.Millisecond},
		{20, true, time.Second - quorumProbeTimeout},
		{80, true, 2 * time.Second},
		{1000, true, 2 * time.Second},
		{80, false, 300 * time.Millisecond},
	} {
		if actual := getProbeInterval(test.cellCount, test.isHealthy); actual != test.expected {
			t.Errorf("getProbeInterval(%d, %t) is %v, expected %v", test.cellCount, test.isHealthy, actual, test.expected)
		}
	}
}
