package node

import (
	"errors"
	"math"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/host"
)

// maxBusyTrimBytes limits each period while a turn runs, apart from what logs displace. A hypervisor
// that takes gigabytes back stalls the network for longer than the suspect timeout.
const maxBusyTrimBytes = 32 << 20

// storeTrimmer returns the free memory of a block store to the operating system.
type storeTrimmer struct {
	store       *blockstore.Store
	memoryBytes int64
	// earlierLogBytes holds Stats.LogBytes of the last two periods, oldest first. An evicted block waits that long.
	earlierLogBytes [2]int64
}

// releasePages must be called once in each trimInterval.
func (t *storeTrimmer) releasePages(stats host.Stats) error {
	// Logs are on the heap, so the blocks that they displace must leave the store's pages, as fast as logs grow.
	limitBytes := t.memoryBytes/100*(100+storeSlackPercent) - stats.LogBytes
	maxBytes := math.MaxInt
	if stats.Generating+stats.Inheritable > 0 {
		displacedBytes := min(stats.LogBytes-t.earlierLogBytes[0], int64(t.store.GetTouchedBytes())-limitBytes)
		maxBytes = maxBusyTrimBytes + int(max(displacedBytes, 0))
	}
	t.earlierLogBytes = [2]int64{t.earlierLogBytes[1], stats.LogBytes}
	return errors.Join(t.store.Trim(maxBytes), t.store.TrimFragments(limitBytes, maxBytes))
}
