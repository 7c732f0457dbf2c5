package blockstore

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// hugePageSize is the unit in which memory is returned. Returning less would
	// split a huge page, and small pages delay the detection of a crash by over
	// 100 ms for each GiB. See journal/block-memory.md.
	hugePageSize = 2 << 20
	// maxTrimCount keeps the critical section of Trim to a few milliseconds.
	maxTrimCount = 1 << 20
)

// Trim makes vacant the blocks that have been free since the previous call, and
// returns up to maxBytes of pages without other blocks to the operating system.
// Its system calls delay no other method.
func (s *Store) Trim(maxBytes int) error {
	s.trimMutex.Lock()
	defer s.trimMutex.Unlock()
	s.vacateIdleBlocks()
	for pageIndex, isCandidate := range slices.Backward(s.trimCandidates) {
		if !isCandidate || maxBytes < hugePageSize {
			continue
		}
		s.trimCandidates[pageIndex] = false
		if discarded, err := s.discardPageIfVacant(pageIndex); err != nil {
			return os.NewSyscallError("madvise", err)
		} else if discarded {
			maxBytes -= hugePageSize
		}
	}
	return nil
}

func (s *Store) vacateIdleBlocks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := min(s.idleCount, maxTrimCount); count > 0 {
		for _, handle := range s.cached[:count] {
			index := int(handle - 1)
			s.toggleOccupied(index)
			s.searchStart = min(s.searchStart, index/64)
			for pageIndex := index * s.blockSize / hugePageSize; pageIndex*hugePageSize < (index+1)*s.blockSize; pageIndex++ {
				s.trimCandidates[pageIndex] = true
			}
		}
		s.cached = append([]Handle(nil), s.cached[count:]...)
	}
	s.idleCount = len(s.cached)
}

func (s *Store) discardPageIfVacant(pageIndex int) (bool, error) {
	offset := pageIndex * hugePageSize
	first, last := offset/s.blockSize, min((offset+hugePageSize-1)/s.blockSize, s.blockCount-1)
	toggleBlocks := func() {
		for index := first; index <= last; index++ {
			s.toggleOccupied(index)
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := first; index <= last; index++ {
		if s.isOccupied(index) {
			return false, nil
		}
	}
	// The blocks are occupied during the system call, which would erase them if
	// they were allocated meanwhile.
	toggleBlocks()
	s.discardCount++
	s.mutex.Unlock()
	err := unix.Madvise(s.data[offset:offset+hugePageSize], discardAdvice)
	s.mutex.Lock()
	s.discardCount--
	toggleBlocks()
	s.searchStart = min(s.searchStart, first/64)
	s.discardDone.Broadcast()
	return true, err
}
