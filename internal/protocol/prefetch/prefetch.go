// Package prefetch asks the CPU to load memory into its cache, and does not wait for it.
//
// A node touches each session once a step, by when it has left the cache. A message then waits for a dozen
// loads, each of which needs the previous one's pointer. Prefetching one level for all sessions of a batch overlaps
// those waits. A prefetch has no other effect, also for an invalid address. See journal/cost-of-a-step.md.
package prefetch

import "unsafe"

// LoadObject prefetches *object, unless that is nil.
func LoadObject[T any](object *T) {
	if object != nil {
		loadRange(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object))
	}
}

// LoadElements prefetches the elements of a short slice.
func LoadElements[T any](elements []T) {
	if len(elements) > 0 {
		loadRange(uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// LoadEnd prefetches the last of elements, and the one that an append would write.
func LoadEnd[T any](elements []T) {
	LoadElements(elements[max(len(elements)-1, 0):min(len(elements)+1, cap(elements))])
}
