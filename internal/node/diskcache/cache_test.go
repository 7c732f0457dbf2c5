package diskcache

import (
	"errors"
	"testing"

	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// fixture is a Cache of one-byte blocks with one token each, and its Device.
type fixture struct {
	*Cache
	jobs      []*Job
	checksums map[Slot]uint64
	lastID    uint64
}

func newFixture(capacity int64) *fixture {
	f := &fixture{checksums: map[Slot]uint64{}}
	f.Cache = New(capacity, 1, blockindex.New(1, f.ReleaseBlock), f)
	return f
}

func (f *fixture) StartDiskJob(job *Job)        { f.jobs = append(f.jobs, job) }
func (*fixture) ReleaseBlock(blockstore.Handle) {}

// completeJobs runs jobs until the Cache starts no more.
func (f *fixture) completeJobs() {
	for f.StartJobs(f.now, true); len(f.jobs) > 0; f.StartJobs(f.now, true) {
		job := f.jobs[0]
		f.jobs = f.jobs[1:]
		for offset, slot := range job.Slots {
			switch job.Operation {
			case OperationWrite:
				f.checksums[slot] = job.Blocks[offset].Checksum
			case OperationRead:
				job.Blocks = append(job.Blocks, blockstore.Block{Handle: 1, Checksum: f.checksums[slot]})
			case OperationDiscard:
				delete(f.checksums, slot)
			}
		}
		f.CompleteJob(job)
	}
}

// listContext returns a context without blocks. All those of one tenant are prefixes of each other.
func (f *fixture) listContext(tenant string, blockCount int) *Context {
	f.lastID++
	context, list := &Context{}, &blockindex.List{}
	f.memory.ExtendList(list, blockindex.ComputeRootKey(tenant, "", ""), make([]uint32, blockCount))
	f.UpdateContext(context, Use{UID: wire.UID(f.lastID), Blocks: list, UsedAt: clock.Monotonic(f.lastID), ShouldWrite: true, ShouldLoad: true})
	return context
}

// evictNewContext computes the blocks of a context, and evicts them at once.
func (f *fixture) evictNewContext(tenant string, blockCount int) *Context {
	context := f.listContext(tenant, blockCount)
	for index := range blockCount {
		f.lastID++
		f.memory.StoreBlock(context.use.Blocks, index, blockstore.Block{Handle: 1, Checksum: f.lastID})
	}
	f.WriteBeforeEviction(context, 0)
	f.memory.TruncateList(context.use.Blocks, 0)
	return context
}

func (f *fixture) expectLoadedCount(t *testing.T, tenant string, expectedCount int) {
	t.Helper()
	context := f.listContext(tenant, 10_000)
	f.completeJobs()
	if count := f.memory.CountHeld(context.use.Blocks); count != expectedCount {
		t.Errorf("tenant %s has loaded %d blocks, expected %d", tenant, count, expectedCount)
	}
	f.memory.TruncateList(context.use.Blocks, 0)
	f.TruncateContext(context, 0)
}

func TestSlotsAreSharedWithinTenant(t *testing.T) {
	f := newFixture(1000)
	long, short := f.evictNewContext("a", 100), f.evictNewContext("a", 60)
	f.completeJobs()
	if f.counters.BlocksWritten != 100 {
		t.Errorf("%d blocks were written, expected 100", f.counters.BlocksWritten)
	}
	f.expectLoadedCount(t, "a", 100)
	f.expectLoadedCount(t, "b", 0)
	f.TruncateContext(long, 0)
	f.expectLoadedCount(t, "a", 60)
	f.TruncateContext(short, 0)
	f.completeJobs()
	if len(f.checksums) > 0 {
		t.Errorf("%d slots remain after the last deletion", len(f.checksums))
	}
}

func TestFullDiskShortensOldestContext(t *testing.T) {
	f := newFixture(250)
	for _, tenant := range []string{"a", "b", "c"} {
		f.evictNewContext(tenant, 100)
		f.completeJobs()
	}
	f.expectLoadedCount(t, "a", 50)
	f.expectLoadedCount(t, "b", 100)
	f.expectLoadedCount(t, "c", 100)
}

func TestStuckDiskBoundsMemoryAndWaiting(t *testing.T) {
	f := newFixture(100_000)
	f.evictNewContext("a", 10_000)
	if len(f.jobs) != maxPendingWrites {
		t.Errorf("%d writes are pending, expected %d", len(f.jobs), maxPendingWrites)
	}
	f.completeJobs()
	context := f.listContext("a", 1000)
	f.StartJobs(f.now, true)
	if end := f.FindLoadEnd(context); end != 1000 || len(f.jobs) != maxPendingReads {
		t.Errorf("the load ends at block %d and has %d jobs, expected 1000 and %d", end, len(f.jobs), maxPendingReads)
	}
	f.StartJobs(f.now.Add(readTimeout), true)
	if end := f.FindLoadEnd(context); end != 0 {
		t.Errorf("the load ends at block %d after readTimeout, expected 0", end)
	}
}

func TestFailedWritePausesWrites(t *testing.T) {
	f := newFixture(1000)
	f.evictNewContext("a", 10)
	f.jobs[0].Err = errors.New("no space left on device")
	f.completeJobs()
	f.evictNewContext("b", 10)
	f.StartJobs(f.now.Add(writeRetryDelay), true)
	f.evictNewContext("c", 10)
	f.expectLoadedCount(t, "a", 0)
	f.expectLoadedCount(t, "b", 0)
	f.expectLoadedCount(t, "c", 10)
}
