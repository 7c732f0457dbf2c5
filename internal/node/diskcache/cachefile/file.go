// Package cachefile runs the jobs of a diskcache.Cache on an unlinked file. The file is an
// array of blocks without metadata, and disappears with the process.
package cachefile

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
)

const (
	// directAlignment is what direct I/O requires of addresses, offsets and lengths.
	directAlignment = 4096
	// Reads have their own limit, so that they never wait behind writes and discards.
	maxConcurrentReads  = 4
	maxConcurrentWrites = 2
	// MaxConcurrentCalls bounds the blocking system calls of a File.
	MaxConcurrentCalls = maxConcurrentReads + maxConcurrentWrites
)

// File is safe for concurrent use, except for Close.
type File struct {
	file                          *os.File
	descriptor                    int
	store                         *blockstore.Store
	readSemaphore, writeSemaphore chan struct{}
	// mapping is never accessed. It makes a killed process free the file with its address
	// space, after its sockets have closed, so that peers detect the crash at once.
	mapping []byte
}

// GetAvailableBytes creates directory if needed, and returns the free space of its file system.
func GetAvailableBytes(directory string) (int64, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return 0, err
	}
	var stats unix.Statfs_t
	err := unix.Statfs(directory, &stats)
	return int64(stats.Bavail * uint64(stats.Bsize)), os.NewSyscallError("statfs", err)
}

// Create returns an empty File in directory, for the blocks of store.
func Create(directory string, store *blockstore.Store) (*File, error) {
	file, err := os.CreateTemp(directory, "tandem-blocks-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := &File{
		file: file, descriptor: int(file.Fd()), store: store,
		readSemaphore: make(chan struct{}, maxConcurrentReads), writeSemaphore: make(chan struct{}, maxConcurrentWrites),
	}
	f.mapping, err = unix.Mmap(f.descriptor, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), file.Close())
	}
	if store.GetBlockSize()%directAlignment == 0 {
		bypassPageCache(f.descriptor)
	}
	return f, nil
}

// Close frees the file. No job may be in progress.
func (f *File) Close() error { return errors.Join(unix.Munmap(f.mapping), f.file.Close()) }

// RunJob performs job and sets its results. It blocks for as long as the disk does.
func (f *File) RunJob(job *diskcache.Job) {
	semaphore := f.writeSemaphore
	if job.Operation == diskcache.OperationRead {
		semaphore = f.readSemaphore
	}
	semaphore <- struct{}{}
	defer func() { <-semaphore }()
	blockSize := int64(f.store.GetBlockSize())
	for start, end := range iterateRuns(job.Slots) {
		offset := int64(job.Slots[start]-1) * blockSize
		switch job.Operation {
		case diskcache.OperationWrite:
			job.Err = os.NewSyscallError("pwritev", f.transferBlocks(unix.Pwritev, job.Blocks[start:end], offset))
		case diskcache.OperationRead:
			job.Blocks, job.Err = f.appendBlocks(job.Blocks, end-start, offset)
		case diskcache.OperationDiscard:
			job.Err = punchHole(f.descriptor, offset, int64(end-start)*blockSize)
		}
		if job.Err != nil {
			job.Err = fmt.Errorf("%d blocks at offset %d: %w", end-start, offset, job.Err)
			return
		}
	}
}

// iterateRuns yields the start and end index of each run of adjacent slots.
func iterateRuns(slots []diskcache.Slot) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		start := 0
		for end := 1; end <= len(slots); end++ {
			if end < len(slots) && slots[end] == slots[end-1]+1 {
				continue
			}
			if !yield(start, end) {
				return
			}
			start = end
		}
	}
}

// appendBlocks reads count blocks at offset. After an error it returns blocks unchanged.
func (f *File) appendBlocks(blocks []blockstore.Block, count int, offset int64) ([]blockstore.Block, error) {
	added := make([]blockstore.Block, 0, count)
	for range count {
		handle, err := f.store.Allocate()
		if err != nil {
			f.store.ReleaseBlocks(added)
			return blocks, err
		}
		added = append(added, blockstore.Block{Handle: handle})
	}
	if err := f.transferBlocks(unix.Preadv, added, offset); err != nil {
		f.store.ReleaseBlocks(added)
		return blocks, os.NewSyscallError("preadv", err)
	}
	for index := range added {
		added[index].Checksum = blockstore.ComputeChecksum(f.store.GetBytes(added[index].Handle))
	}
	return append(blocks, added...), nil
}

// transferBlocks repeats transfer, which is unix.Preadv or unix.Pwritev, until it has covered blocks.
func (f *File) transferBlocks(transfer func(int, [][]byte, int64) (int, error), blocks []blockstore.Block, offset int64) error {
	buffers := make([][]byte, len(blocks))
	for index, block := range blocks {
		buffers[index] = f.store.GetBytes(block.Handle)
	}
	blockSize := f.store.GetBlockSize()
	for doneBytes := 0; doneBytes < len(blocks)*blockSize; {
		index := doneBytes / blockSize
		buffers[index] = f.store.GetBytes(blocks[index].Handle)[doneBytes%blockSize:]
		byteCount, err := transfer(f.descriptor, buffers[index:], offset+int64(doneBytes))
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return err
		}
		if byteCount == 0 {
			return io.ErrUnexpectedEOF
		}
		doneBytes += byteCount
	}
	return nil
}
