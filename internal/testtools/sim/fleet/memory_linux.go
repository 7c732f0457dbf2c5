package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// reserveHugePages makes the next byteCount bytes of the Go heap use huge pages,
// where the kernel supplies them only on request. Each step visits members whose
// state has left the TLB.
func reserveHugePages(byteCount int) {
	const chunkSize = 1 << 30
	var chunks [][]byte
	for range byteCount / chunkSize {
		chunks = append(chunks, make([]byte, chunkSize))
	}
	for _, chunk := range chunks {
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // Small pages are only slower.
	}
	runtime.GC()
}
