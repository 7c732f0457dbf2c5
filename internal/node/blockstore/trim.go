package blockstore

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// hugePageSize is the unit in which Trim returns memory. Returning less would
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
	if s.discardAdvice == noDiscardAdvice {
		return nil
	}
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

// TrimFragments returns about maxBytes of the vacant blocks that Trim leaves, because their huge page has
// other blocks. That splits the page, so it does nothing while the Store has never used over limitBytes.
// Successive calls visit all pages repeatedly, because the kernel can make a huge page of one again.
func (s *Store) TrimFragments(limitBytes int64, maxBytes int) error {
	s.trimMutex.Lock()
	defer s.trimMutex.Unlock()
	touchedBytes := s.GetTouchedBytes()
	if int64(touchedBytes) <= limitBytes || s.discardAdvice == noDiscardAdvice {
		return nil
	}
	pageCount := (touchedBytes + hugePageSize - 1) / hugePageSize
	for visitCount := min(pageCount, maxTrimCount*s.blockSize/hugePageSize+1); visitCount > 0 && maxBytes > 0; visitCount-- {
		s.fragmentCursor = (s.fragmentCursor + 1) % pageCount
		discardedBytes, err := s.discardFragments(s.fragmentCursor)
		if err != nil {
			return os.NewSyscallError("madvise", err)
		}
		maxBytes -= discardedBytes
	}
	return nil
}

// GetTouchedBytes returns the size of the blocks that have ever been allocated, which bounds the resident memory.
func (s *Store) GetTouchedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.touchedCount * s.blockSize
}

// findPageBlocks returns the range of the blocks that overlap a huge page.
func (s *Store) findPageBlocks(pageIndex int) (start, end int) {
	offset := pageIndex * hugePageSize
	return offset / s.blockSize, min((offset+hugePageSize-1)/s.blockSize+1, s.blockCount)
}

// findOccupied returns the first occupied block in [start, end), or end.
func (s *Store) findOccupied(start, end int) int {
	for start < end && !s.isOccupied(start) {
		start++
	}
	return start
}

func (s *Store) discardPageIfVacant(pageIndex int) (bool, error) {
	start, end := s.findPageBlocks(pageIndex)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findOccupied(start, end) < end {
		return false, nil
	}
	return true, s.discardMemory(start, end, s.data[pageIndex*hugePageSize:][:hugePageSize])
}

// discardFragments discards the small pages without an occupied block, in a huge page that has such a block.
func (s *Store) discardFragments(pageIndex int) (discardedBytes int, err error) {
	start, end := s.findPageBlocks(pageIndex)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findOccupied(start, end) == end {
		return 0, nil
	}
	for pageSize := os.Getpagesize(); start < end && err == nil; start++ {
		runEnd := s.findOccupied(start, end)
		if from, to := (start*s.blockSize+pageSize-1)/pageSize*pageSize, runEnd*s.blockSize/pageSize*pageSize; from < to {
			err = s.discardMemory(start, runEnd, s.data[from:to])
			discardedBytes += to - from
		}
		start = runEnd
	}
	return discardedBytes, err
}

// discardMemory returns memory, which overlaps only the vacant blocks in [start, end), to the operating
// system. It unlocks s.mutex during the system call.
func (s *Store) discardMemory(start, end int, memory []byte) error {
	toggleBlocks := func() {
		for index := start; index < end; index++ {
			s.toggleOccupied(index)
		}
	}
	// The blocks are occupied during the system call, which would erase them if
	// they were allocated meanwhile.
	toggleBlocks()
	s.discardCount++
	s.mutex.Unlock()
	err := unix.Madvise(memory, s.discardAdvice)
	s.mutex.Lock()
	s.discardCount--
	toggleBlocks()
	s.searchStart = min(s.searchStart, start/64)
	s.discardDone.Broadcast()
	return err
}
