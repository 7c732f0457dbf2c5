package prefetch

import "testing"

func TestReadObjectReadsEachCacheLine(t *testing.T) {
	object := [2*cacheLineSize + 8]byte{0: 1, cacheLineSize: 2, 2 * cacheLineSize: 4, 2*cacheLineSize + 7: 8}
	if sum := ReadObject(&object); sum != 15 {
		t.Errorf("sum is %d, expected 15", sum)
	}
}

func TestReadLastStaysWithinLength(t *testing.T) {
	elements := []byte{1, 2, 4}
	if sum := ReadLast(elements[:2]); sum != 2 {
		t.Errorf("sum is %d, expected 2", sum)
	}
	if sum := ReadLast(elements[:0]) + ReadObject[int](nil) + ReadObject(&struct{}{}); sum != 0 {
		t.Errorf("sum of empty inputs is %d, expected 0", sum)
	}
}
