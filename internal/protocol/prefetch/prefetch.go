// Package prefetch loads memory into the CPU's cache ahead of its use. Go has no prefetch
// instruction, but the CPU overlaps the cache misses of reads that do not depend on each
// other. See journal/wake-ups.md.
package prefetch

import "unsafe"

const cacheLineSize = 64

// readRange reads a byte from each cache line of the size bytes at start. Its result only keeps
// the compiler from removing the reads.
//
//go:noinline
func readRange(start unsafe.Pointer, size uintptr) (sum byte) {
	for offset := uintptr(0); offset < size-1; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	return sum + *(*byte)(unsafe.Add(start, size-1))
}

// LoadObject loads object, which may be nil.
func LoadObject[T any](object *T) {
	if object != nil && unsafe.Sizeof(*object) > 0 {
		readRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// LoadLast is LoadObject for the last element of elements, if any.
func LoadLast[T any](elements []T) {
	if len(elements) > 0 {
		LoadObject(&elements[len(elements)-1])
	}
}
