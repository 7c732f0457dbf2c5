package node

import (
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// The store exceeds the Host's limit by a percentage and a number of blocks, for those that the Host has not yet
// received or has already released. Shared memory precedes the engine's block size and may be pinned, so
// its slack is in bytes.
const (
	storeSlackPercent = 5
	storeSlackBlocks  = 4096
	sharedSlackBytes  = 512 << 20
)

// ComputeSharedStoreSize returns the size of the engine.BlockMemory for a node with memoryBytes.
func ComputeSharedStoreSize(memoryBytes int64) int64 {
	return memoryBytes + memoryBytes/100*storeSlackPercent + sharedSlackBytes
}

func createStore(blockSize int, memoryBytes int64, shared engine.BlockMemory) (*blockstore.Store, error) {
	switch sharedSize := int64(len(shared.Bytes)); {
	case sharedSize == 0:
		return blockstore.New(blockSize, memoryBytes+memoryBytes/100*storeSlackPercent+storeSlackBlocks*int64(blockSize))
	case sharedSize < ComputeSharedStoreSize(memoryBytes)-sharedSlackBytes/2:
		return nil, fmt.Errorf("the engine's block memory of %d bytes is too small for memory %d; pass nodecmd.GetBlockMemorySize to remote.Start", sharedSize, memoryBytes)
	default:
		return blockstore.NewShared(blockSize, shared.Bytes, shared.IsPinned)
	}
}
