package blockstore

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/caldera-inference/tandem/internal/member/processors"
)

const (
	// minParallelSize is the number of bytes whose copy or checksum justifies a goroutine.
	minParallelSize = 1 << 20
	// minReservedSize bytes take over a millisecond.
	minReservedSize = 16 << 20
)

// RunInParallel calls process for each index below count, on as many goroutines as that
// many items of itemSize bytes justify.
func RunInParallel(count, itemSize int, process func(index int)) {
	workerCount := min(count, count*itemSize/minParallelSize)
	if workerCount < 2 {
		for index := range count {
			process(index)
		}
		return
	}
	if count*itemSize >= minReservedSize {
		processors.Reserve()
	}
	workerCount = min(workerCount, runtime.GOMAXPROCS(0)/2) // Half remain for tokens and heartbeats.
	batchSize := max(minParallelSize/itemSize, 1)
	var nextIndex atomic.Int64
	runWorker := func() {
		for {
			end := int(nextIndex.Add(int64(batchSize)))
			for index := end - batchSize; index < min(end, count); index++ {
				process(index)
			}
			if end >= count {
				return
			}
		}
	}
	var workers sync.WaitGroup
	for range workerCount - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
}
