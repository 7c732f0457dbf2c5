package cachefile

import "golang.org/x/sys/unix"

// bypassPageCache saves a copy of each block, and the memory for it.
func bypassPageCache(descriptor int) {
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_NOCACHE, 1) // A file system without direct I/O is only slower.
}

// punchHole does nothing, because package unix has no wrapper for F_PUNCHHOLE. Free slots keep
// their space until they are reused.
func punchHole(int, int64, int64) error { return nil }
