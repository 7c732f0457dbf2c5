package blockstore

import "golang.org/x/sys/unix"

const (
	privateDiscardAdvice = unix.MADV_FREE
	sharedDiscardAdvice  = noDiscardAdvice
)

// populatePages does nothing: no engine pins memory on macOS.
func populatePages([]byte) {}

// requestHugePages does nothing: macOS has no transparent huge pages.
func requestHugePages([]byte) {}
