package nodecmd

import "testing"

func TestComputeGCPercent(t *testing.T) {
	for _, test := range []struct {
		liveBytes, memoryBytes int64
		expected               int
	}{
		{0, 1 << 30, 800},
		{8 << 20, 1 << 30, 400},
		{8 << 20, 64 << 20, 200},
		{100 << 20, 1 << 30, 100},
		{256 << 20, 1 << 30, 50},
		{4 << 30, 1 << 30, 10},
	} {
		actual := computeGCPercent(test.liveBytes, test.memoryBytes, 100)
		if actual != test.expected {
			t.Errorf("GOGC is %d for liveBytes %d and memoryBytes %d, expected %d", actual, test.liveBytes, test.memoryBytes, test.expected)
		}
	}
}
