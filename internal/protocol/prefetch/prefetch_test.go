package prefetch

import "testing"

func TestEverySliceIsAcceptedWithoutAllocation(t *testing.T) {
	allocationCount := testing.AllocsPerRun(100, func() {
		var elements [3]uint64
		LoadObject(&elements)
		LoadObject[uint64](nil)
		LoadEnd[uint64](nil)
		for capacity := range len(elements) + 1 {
			for length := range capacity + 1 {
				LoadEnd(elements[:length:capacity])
			}
		}
	})
	if allocationCount != 0 {
		t.Errorf("prefetching made %v allocations, expected none", allocationCount)
	}
}
