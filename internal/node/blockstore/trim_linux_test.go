package blockstore

import (
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func countResidentBytes(t *testing.T, store *Store) (size int) {
	t.Helper()
	pages := make([]byte, len(store.data)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&store.data[0])), uintptr(len(store.data)), uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	for _, page := range pages {
		size += int(page&1) * os.Getpagesize()
	}
	return size
}

func TestTrimReleasesWholeIdlePages(t *testing.T) {
	const blockSize, pageCount = 64 << 10, 16
	store := newStore(t, blockSize, 1<<14)
	expectResidentPages := func(expected int) {
		t.Helper()
		trimStore(t, store)
		if resident := countResidentBytes(t, store); resident != expected*hugePageSize {
			t.Errorf("Trim left %d resident bytes, expected %d huge pages", resident, expected)
		}
	}
	handles := allocateBlocks(t, store, pageCount*hugePageSize/blockSize)
	releaseBlocks(t, store, handles[:100])
	releaseBlocks(t, store, handles[101:])
	expectResidentPages(pageCount)
	expectResidentPages(1)
	releaseBlocks(t, store, handles[100:101])
	expectResidentPages(1)
	expectResidentPages(0)
}

func TestTrimFragmentsReleasesScatteredBlocksAboveTheLimit(t *testing.T) {
	const blockSize, usedBytes = 64 << 10, 16 * hugePageSize
	store := newStore(t, blockSize, 1<<14)
	var kept []Handle
	for pair := range slices.Chunk(allocateBlocks(t, store, usedBytes/blockSize), 2) {
		releaseBlocks(t, store, pair[:1])
		kept = append(kept, pair[1])
	}
	trimToLimit := func(limitBytes int64) int {
		if err := errors.Join(store.Trim(math.MaxInt), store.Trim(math.MaxInt), store.TrimFragments(limitBytes, math.MaxInt)); err != nil {
			t.Fatal(err)
		}
		return countResidentBytes(t, store)
	}
	if resident := trimToLimit(usedBytes); resident != usedBytes {
		t.Errorf("%d bytes are resident within the limit, expected %d", resident, usedBytes)
	}
	// The kernel may have made huge pages of some again.
	if resident := min(trimToLimit(usedBytes-1), trimToLimit(usedBytes-1)); resident > usedBytes*3/4 {
		t.Errorf("%d bytes are resident above the limit, expected about %d", resident, usedBytes/2)
	}
	releaseBlocks(t, store, kept)
}

func TestTrimOfSharedMemorySparesPinnedPages(t *testing.T) {
	const size = 4 * hugePageSize
	for isPinned, expected := range map[bool]int{false: 0, true: size} {
		descriptor, err := unix.MemfdCreate("blocks", 0)
		file := os.NewFile(uintptr(descriptor), "blocks")
		err = errors.Join(err, file.Truncate(size))
		memory, mapError := MapFile(file, isPinned)
		store, storeError := NewShared(64<<10, memory, isPinned)
		if err := errors.Join(err, mapError, storeError, file.Close()); err != nil {
			t.Fatal(err)
		}
		if resident := countResidentBytes(t, store); resident != expected {
			t.Errorf("%d bytes are resident before their use with isPinned %t, expected %d", resident, isPinned, expected)
		}
		handles := allocateBlocks(t, store, store.GetCapacity())
		releaseBlocks(t, store, handles[1:])
		trimStore(t, store)
		trimStore(t, store)
		if err := store.TrimFragments(0, math.MaxInt); err != nil {
			t.Fatal(err)
		}
		releaseBlocks(t, store, handles[:1])
		trimStore(t, store)
		trimStore(t, store)
		if resident := countResidentBytes(t, store); resident != expected {
			t.Errorf("Trim left %d resident bytes with isPinned %t, expected %d", resident, isPinned, expected)
		}
	}
}
