//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange prefetches each cache line of the size bytes at start.
//
//go:noescape
func loadRange(start unsafe.Pointer, size uintptr)
