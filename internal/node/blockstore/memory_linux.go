package blockstore

import "golang.org/x/sys/unix"

const discardAdvice = unix.MADV_DONTNEED

// requestHugePages makes page faults cheaper. It also shortens a failover: the
// kernel frees a killed process's pages before it closes its sockets. See
// journal/block-memory.md.
func requestHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
}
