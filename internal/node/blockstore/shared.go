package blockstore

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// noDiscardAdvice is the Store.discardAdvice of pages that cannot be freed.
const noDiscardAdvice = -1

// MapFile maps the whole huge pages of file for NewShared, for the rest of the process's life.
// isPinned reports that they are resident already.
func MapFile(file *os.File, isPinned bool) ([]byte, error) {
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := int(status.Size()) / hugePageSize * hugePageSize
	// The kernel maps a huge page as one only at an aligned address.
	reservation, err := mapMemory(size + hugePageSize)
	if err != nil {
		return nil, err
	}
	memory := alignToHugePage(reservation)[:size:size]
	_, err = unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(unsafe.SliceData(memory)), uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %d bytes of shared block memory: %w", size, err), unix.Munmap(reservation))
	}
	if isPinned {
		RunInParallel(size/hugePageSize, hugePageSize, func(index int) { populatePages(memory[index*hugePageSize:][:hugePageSize]) })
	}
	return memory, nil
}

// NewShared returns a Store in memory, which is a result of MapFile. With isPinned, it never frees a page:
// a device would go on reading the old one.
func NewShared(blockSize int, memory []byte, isPinned bool) (*Store, error) {
	blockCount, err := countBlocks(blockSize, int64(len(memory)))
	if err != nil {
		return nil, err
	}
	if isPinned {
		return createStore(blockSize, blockCount, memory, noDiscardAdvice)
	}
	return createStore(blockSize, blockCount, memory, sharedDiscardAdvice)
}
