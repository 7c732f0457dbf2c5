package remote

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// DefaultBlockMemorySize is the default of Config.BlockMemorySize.
const DefaultBlockMemorySize = 8 << 30

// blockMemory is the file in which the node stores its blocks if the engine speaks version 2. It outlasts the engine's
// processes. The mapping is never removed, because the node may use blocks after the end of any call into this package.
type blockMemory struct {
	engine.BlockMemory
	// The engine inherits only readOnlyFile, so it cannot change a block.
	file, readOnlyFile *os.File
}

func createBlockMemory(size int64) (*blockMemory, error) {
	file, readOnlyFile, err := createSharedFile("tandem-blocks", size)
	if err != nil {
		return nil, fmt.Errorf("create %d bytes of block memory: %w", size, err)
	}
	// The engine could otherwise reopen the file for writing.
	if err := file.Chmod(0o400); err != nil {
		return nil, errors.Join(err, file.Close(), readOnlyFile.Close())
	}
	return &blockMemory{file: file, readOnlyFile: readOnlyFile}, nil
}

// ensureMapped follows each hello of version 2.
func (b *blockMemory) ensureMapped(isPinned bool) (err error) {
	if b.Bytes == nil {
		b.IsPinned = isPinned
		b.Bytes, err = blockstore.MapFile(b.file, isPinned)
	} else if isPinned && !b.IsPinned {
		err = errors.New("it has pins_memory, unlike the node's first engine process; restart the node to change its engine")
	}
	return err
}

var errForeignBlock = errors.New("a block is outside the engine's block memory; an Engine that wraps remote.Engine must forward GetBlockMemory")

// findOffset returns the position of segment in the file.
func (b *blockMemory) findOffset(segment []byte) (uint64, error) {
	offset := uintptr(unsafe.Pointer(&segment[0])) - uintptr(unsafe.Pointer(&b.Bytes[0]))
	if offset >= uintptr(len(b.Bytes)) {
		return 0, errForeignBlock
	}
	return uint64(offset), nil
}
