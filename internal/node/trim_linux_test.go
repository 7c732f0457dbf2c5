package node

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/host"
)

func TestBusyNodeReturnsTheBlocksThatLogsDisplace(t *testing.T) {
	const blockSize, blockCount, evictedCount = 2 << 20, 96, 64
	for logBytes, expectedCount := range map[int64]int{0: maxBusyTrimBytes / blockSize, evictedCount * blockSize: evictedCount} {
		store, err := blockstore.New(blockSize, blockCount*blockSize)
		if err != nil {
			t.Fatal(err)
		}
		// A block whose page was returned reads as zero.
		markBlocks := func(count int) (handles []blockstore.Handle, zeroCount int) {
			for range count {
				handle, err := store.Allocate()
				if err != nil {
					t.Fatal(err)
				}
				zeroCount += 1 - int(store.GetBytes(handle)[0])
				store.GetBytes(handle)[0] = 1
				handles = append(handles, handle)
			}
			return handles, zeroCount
		}
		handles, _ := markBlocks(blockCount)
		store.Release(handles[:evictedCount]...)
		trimmer := storeTrimmer{store: store, memoryBytes: blockCount * blockSize}
		var stats host.Stats
		stats.Generating, stats.LogBytes = 1, logBytes
		for range 2 {
			if err := trimmer.releasePages(stats); err != nil {
				t.Fatal(err)
			}
		}
		if _, returnedCount := markBlocks(evictedCount); returnedCount != expectedCount {
			t.Errorf("%d blocks were returned beside %d bytes of new logs, expected %d", returnedCount, logBytes, expectedCount)
		}
		if err := store.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
