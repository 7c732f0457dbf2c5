package gateway

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/member/garbage"
)

func TestGCPercentFollowsAllocationRate(t *testing.T) {
	for heap, expected := range map[garbage.Sample]int{
		{LiveBytes: 5 << 20, ConfiguredPercent: 100}:                             80,
		{LiveBytes: 50 << 20, ConfiguredPercent: 100}:                            20,
		{LiveBytes: 50 << 20, AllocationRate: 50 << 20, ConfiguredPercent: 100}:  50,
		{LiveBytes: 50 << 20, AllocationRate: 50 << 20, ConfiguredPercent: 200}:  100,
		{LiveBytes: 10 << 20, AllocationRate: 640 << 20, ConfiguredPercent: 100}: 400,
	} {
		if actual := ComputeGCPercent(heap); actual != expected {
			t.Errorf("GOGC is %d for %+v, expected %d", actual, heap, expected)
		}
	}
}
