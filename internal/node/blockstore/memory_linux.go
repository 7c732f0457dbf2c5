package blockstore

import "golang.org/x/sys/unix"

const (
	privateDiscardAdvice = unix.MADV_DONTNEED
	sharedDiscardAdvice  = unix.MADV_REMOVE
)

// populatePages fills the page tables for memory, so that no write to it faults.
func populatePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) // Before Linux 5.14, the first writes are slower.
}

// requestHugePages makes page faults cheaper. It also shortens a failover: the
// kernel frees a killed process's pages before it closes its sockets. See
// journal/block-memory.md.
func requestHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
}
