package blockstore

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxBlockCount is the largest number of blocks in a Store.
const MaxBlockCount = math.MaxUint32

// ErrFull reports that every block of a Store is referenced.
var ErrFull = errors.New("block store is full")

// Store allocates reference-counted blocks of one size. Blocks and metadata are
// mappings, so only the pages in use are resident. All methods but
// Close are safe for concurrent use.
//
// A block is referenced, cached or vacant. A cached block is free but still
// resident, and is reused first, because a page fault costs more than filling
// the page. Trim makes cached blocks vacant. The lowest vacant block is used
// next, which over time empties the pages above it.
type Store struct {
	blockSize  int
	blockCount int
	mapping    []byte // nil if data is shared
	data       []byte // whole huge pages
	// discardAdvice frees pages of data. It is noDiscardAdvice if they must stay.
	discardAdvice int
	metadata      []byte // the mapping behind occupied and references
	// trimCandidates marks the pages in which a block has become vacant.
	trimCandidates []bool
	trimMutex      sync.Mutex
	// fragmentCursor is the page that TrimFragments visited last.
	fragmentCursor int

	mutex      sync.Mutex
	references []int32 // by block index, which is Handle-1
	// occupied has one bit for each block, set unless the block is vacant. All
	// words before searchStart are full.
	occupied        []uint64
	searchStart     int
	referencedCount int
	touchedCount    int      // no block from this index on has ever been allocated
	cached          []Handle // a stack: the most recently freed block is last
	idleCount       int      // the lowest len(cached) since the last Trim
	discardCount    int      // pages whose blocks Trim occupies during a system call
	discardDone     sync.Cond
}

// New returns a Store of capacityBytes/blockSize blocks, or of MaxBlockCount if
// that is less.
func New(blockSize int, capacityBytes int64) (*Store, error) {
	blockCount, err := countBlocks(blockSize, capacityBytes)
	if err != nil {
		return nil, err
	}
	mapping, err := mapMemory(blockCount*blockSize + 2*hugePageSize)
	if err != nil {
		return nil, err
	}
	s, err := createStore(blockSize, blockCount, alignToHugePage(mapping), privateDiscardAdvice)
	if err != nil {
		return nil, errors.Join(err, unix.Munmap(mapping))
	}
	s.mapping = mapping
	return s, nil
}

func countBlocks(blockSize int, capacityBytes int64) (int, error) {
	if blockSize <= 0 || capacityBytes < int64(blockSize) {
		return 0, fmt.Errorf("block size %d must be from 1 to the capacity of %d bytes", blockSize, capacityBytes)
	}
	return int(min(capacityBytes/int64(blockSize), MaxBlockCount)), nil
}

func createStore(blockSize, blockCount int, data []byte, discardAdvice int) (*Store, error) {
	wordCount := (blockCount + 63) / 64
	metadata, err := mapMemory(wordCount*8 + blockCount*4)
	if err != nil {
		return nil, err
	}
	requestHugePages(data)
	s := &Store{
		blockSize:      blockSize,
		blockCount:     blockCount,
		data:           data,
		discardAdvice:  discardAdvice,
		metadata:       metadata,
		trimCandidates: make([]bool, len(data)/hugePageSize),
		occupied:       unsafe.Slice((*uint64)(unsafe.Pointer(&metadata[0])), wordCount),
		references:     unsafe.Slice((*int32)(unsafe.Pointer(&metadata[wordCount*8])), blockCount),
	}
	s.discardDone.L = &s.mutex
	return s, nil
}

func alignToHugePage(mapping []byte) []byte {
	return mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize:]
}

func mapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of block memory: %w", size, err)
	}
	return memory, nil
}

// GetBlockSize returns the number of bytes in a block.
func (s *Store) GetBlockSize() int { return s.blockSize }

// GetCapacity returns the number of blocks.
func (s *Store) GetCapacity() int { return s.blockCount }

// CountReferenced returns the number of blocks that have a reference.
func (s *Store) CountReferenced() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.referencedCount
}

// Allocate returns a block with undefined content and one reference, or ErrFull.
func (s *Store) Allocate() (Handle, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		if handle := s.takeFreeBlock(); handle != 0 {
			s.referencedCount++
			s.references[handle-1] = 1
			return handle, nil
		}
		if s.discardCount == 0 {
			return 0, ErrFull
		}
		s.discardDone.Wait()
	}
}

// takeFreeBlock returns the newest cached block, the first vacant one, or 0.
func (s *Store) takeFreeBlock() Handle {
	if last := len(s.cached) - 1; last >= 0 {
		handle := s.cached[last]
		s.cached, s.idleCount = s.cached[:last], min(s.idleCount, last)
		return handle
	}
	for ; s.searchStart < len(s.occupied); s.searchStart++ {
		bit := bits.TrailingZeros64(^s.occupied[s.searchStart])
		if index := s.searchStart*64 + bit; bit < 64 && index < s.blockCount {
			s.toggleOccupied(index)
			s.touchedCount = max(s.touchedCount, index+1)
			return Handle(index + 1)
		}
	}
	return 0
}

func (s *Store) isOccupied(index int) bool { return s.occupied[index/64]&(1<<(index%64)) != 0 }

func (s *Store) toggleOccupied(index int) { s.occupied[index/64] ^= 1 << (index % 64) }

// GetBytes returns the memory of a block. It is valid while the caller holds a
// reference.
func (s *Store) GetBytes(handle Handle) []byte {
	end := int(handle) * s.blockSize
	return s.data[end-s.blockSize : end : end]
}

// Retain adds a reference to each of handles, which must already have one.
func (s *Store) Retain(handles ...Handle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, handle := range handles {
		if s.references[handle-1] <= 0 {
			panic(fmt.Sprintf("blockstore: Retain of free block %d", handle))
		}
		s.references[handle-1]++
	}
}

// Release drops a reference to each of handles. The last one frees a block.
func (s *Store) Release(handles ...Handle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, handle := range handles {
		s.references[handle-1]--
		switch count := s.references[handle-1]; {
		case count < 0:
			panic(fmt.Sprintf("blockstore: Release of free block %d", handle))
		case count == 0:
			s.referencedCount--
			s.cached = append(s.cached, handle)
		}
	}
}

// ReleaseBlocks drops one reference to each of blocks.
func (s *Store) ReleaseBlocks(blocks []Block) {
	for _, block := range blocks {
		s.Release(block.Handle)
	}
}

// Close unmaps the memory, except for that of NewShared. No block may be used afterwards.
func (s *Store) Close() error {
	if s.mapping == nil {
		return unix.Munmap(s.metadata)
	}
	return errors.Join(unix.Munmap(s.mapping), unix.Munmap(s.metadata))
}
