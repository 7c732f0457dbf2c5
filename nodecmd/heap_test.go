package nodecmd

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/member/garbage"
)

func TestComputeGCPercent(t *testing.T) {
	for _, test := range []struct {
		liveBytes, memoryBytes int64
		expected               int
	}{
		{4 << 20, 1 << 30, 800},
		{8 << 20, 1 << 30, 400},
		{8 << 20, 64 << 20, 200},
		{100 << 20, 1 << 30, 100},
		{256 << 20, 1 << 30, 50},
		{1280 << 20, 1 << 30, 10},
	} {
		actual := computeGCPercent(garbage.Sample{LiveBytes: test.liveBytes, ConfiguredPercent: 100}, test.memoryBytes)
		if actual != test.expected {
			t.Errorf("GOGC is %d for liveBytes %d and memoryBytes %d, expected %d", actual, test.liveBytes, test.memoryBytes, test.expected)
		}
	}
}
