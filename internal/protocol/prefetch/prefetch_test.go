package prefetch

import (
	"testing"
	"unsafe"
)

func TestReadRangeReadsEachCacheLine(t *testing.T) {
	object := [2*cacheLineSize + 8]byte{0: 1, cacheLineSize: 2, 2 * cacheLineSize: 4, 2*cacheLineSize + 7: 8}
	if sum := readRange(unsafe.Pointer(&object), unsafe.Sizeof(object)); sum != 15 {
		t.Errorf("sum is %d, expected 15", sum)
	}
}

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
