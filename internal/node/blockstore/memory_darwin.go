package blockstore

import "golang.org/x/sys/unix"

const discardAdvice = unix.MADV_FREE

// requestHugePages does nothing: macOS has no transparent huge pages.
func requestHugePages([]byte) {}
