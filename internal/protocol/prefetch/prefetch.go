// Package prefetch loads memory into the CPU's cache ahead of its use.
//
// Go has no prefetch instruction, but the CPU overlaps the cache misses of reads that do
// not depend on each other. The caller must store the returned bytes, or the compiler
// removes the reads. See journal/cost.md.
package prefetch

import "unsafe"

const cacheLineSize = 64

// ReadObject reads a byte from each cache line of object, which may be nil.
func ReadObject[T any](object *T) (sum byte) {
	if object == nil || unsafe.Sizeof(*object) == 0 {
		return 0
	}
	size := unsafe.Sizeof(*object)
	for offset := uintptr(0); offset < size-1; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(unsafe.Pointer(object), offset))
	}
	return sum + *(*byte)(unsafe.Add(unsafe.Pointer(object), size-1))
}

// ReadLast is ReadObject for the last element of elements, if any.
func ReadLast[T any](elements []T) byte {
	if len(elements) == 0 {
		return 0
	}
	return ReadObject(&elements[len(elements)-1])
}
