// Package buffer allocates the arrays that a state machine fills in many short steps.
package buffer

import (
	"strings"
	"unsafe"
)

// CopyWithCapacity returns a copy of elements with capacity, which must be at least their length.
// Unlike make and slices.Grow it does not clear the spare capacity, which takes up to 0.7 ms for
// each MB; see journal/refuse-before-working.md. The caller must write that part before it reads it.
func CopyWithCapacity[T byte | uint32](elements []T, capacity int) []T {
	// A strings.Builder is the standard library's only source of memory that is not cleared.
	var builder strings.Builder
	builder.Grow(capacity * int(unsafe.Sizeof(T(0))))
	builder.WriteByte(0) // An empty string has no address.
	array := unsafe.Slice((*T)(unsafe.Pointer(unsafe.StringData(builder.String()))), capacity)
	return append(array[:0], elements...)
}
