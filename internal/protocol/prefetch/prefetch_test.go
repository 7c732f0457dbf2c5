package prefetch

import "testing"

func TestLoadsAcceptEmptyInputsAndDoNotAllocate(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		object := [200]byte{199: 1}
		LoadObject(&object)
		LoadLast(object[:])
		LoadLast(object[:0])
		LoadObject[int](nil)
		LoadObject(&struct{}{})
		if object != [200]byte{199: 1} {
			t.Errorf("object changed to %v", object)
		}
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount is %v, expected 0", allocationCount)
	}
}
