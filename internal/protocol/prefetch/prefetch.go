// Package prefetch loads memory into the CPU's cache ahead of its use. The CPU overlaps these
// loads, whereas the code that uses the memory would wait for each in turn. See journal/cost.md.
package prefetch

import "unsafe"

// LoadObject starts to load object, which may be nil.
func LoadObject[T any](object *T) {
	if object != nil {
		loadRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// LoadLast is LoadObject for the last element of elements, if any.
func LoadLast[T any](elements []T) {
	if len(elements) > 0 {
		LoadObject(&elements[len(elements)-1])
	}
}
