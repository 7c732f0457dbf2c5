//go:build amd64 || arm64

package prefetch

// loadRange prefetches the cache lines of size bytes at address.
func loadRange(address, size uintptr)
