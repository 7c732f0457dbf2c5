package remote

import (
	"flag"
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

var restoreBlockCount = flag.Int("restore-blocks", 6250, "2 MiB blocks of BenchmarkLargeRestore, which needs memory for twice as many")

// largeBlocks implements engine.ConcurrentBlocks. Every Append returns the same memory.
type largeBlocks struct {
	data, appended []byte
	// beforeCopy, if set, runs in each CopyBlock.
	beforeCopy func()
}

func newLargeBlocks(blockCount int) *largeBlocks {
	b := &largeBlocks{data: make([]byte, blockCount*largeBlockSize), appended: make([]byte, largeBlockSize)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(b.data) // It never fails.
	return b
}

func (b *largeBlocks) Len() int                { return len(b.data) / largeBlockSize }
func (b *largeBlocks) At(index int) []byte     { return b.data[index*largeBlockSize:][:largeBlockSize] }
func (b *largeBlocks) Append() ([]byte, error) { return b.appended, nil }

func (b *largeBlocks) CopyBlock(destination []byte, index int) {
	if b.beforeCopy != nil {
		b.beforeCopy()
	}
	copy(destination, b.At(index))
}

func startWindowedRun(t testing.TB, blockCount int, stagingSize int64) *testRun {
	config := makeConfig("windowed", strconv.Itoa(blockCount))
	config.StagingSize = stagingSize
	instance, err := Start(t.Context(), config)
	requireNoError(t, err)
	run, err := startRun(t, instance)
	requireNoError(t, err)
	return run
}

func (r *testRun) startSequence(blocks engine.Blocks) engine.SequenceID {
	r.lastID++
	r.engine.Send([]engine.Command{{Kind: engine.CommandStart, ID: r.lastID, Sequence: &engine.Sequence{Model: fake.Model, Blocks: blocks}}})
	return r.lastID
}

func (r *testRun) allowToken(id engine.SequenceID, limit int) {
	r.engine.Send([]engine.Command{{Kind: engine.CommandAllow, ID: id, Limit: limit}})
}

func (r *testRun) receiveToken(t testing.TB) engine.Event {
	t.Helper()
	event, err := r.waitForEvent(engine.EventToken)
	requireNoError(t, err)
	return event
}

func (r *testRun) requireImported(t testing.TB, id engine.SequenceID, blocks *largeBlocks) {
	t.Helper()
	r.allowToken(id, 1)
	if actual, expected := r.receiveToken(t).Token, crc32.ChecksumIEEE(blocks.data); actual != expected {
		t.Fatalf("the engine's cache has the checksum %x, expected %x", actual, expected)
	}
}

func TestParallelReadsKeepBlocksInOrder(t *testing.T) {
	blocks := newLargeBlocks(45)
	for _, stagingSize := range []int64{16 << 20, 64 << 20} {
		run := startWindowedRun(t, blocks.Len(), stagingSize)
		id := run.startSequence(blocks)
		run.receiveToken(t)
		run.requireImported(t, id, blocks)
	}
}

func TestCopyDelaysNoOtherSequence(t *testing.T) {
	run := startWindowedRun(t, 1, 0)
	streamID := run.startSequence(newLargeBlocks(0))
	copyStarted, copyAllowed := make(chan struct{}), make(chan struct{})
	blocked := newLargeBlocks(1)
	blocked.beforeCopy = func() {
		close(copyStarted)
		<-copyAllowed
	}
	blockedID := run.startSequence(blocked)
	<-copyStarted
	run.allowToken(streamID, 1)
	first := run.receiveToken(t)
	close(copyAllowed)
	if second := run.receiveToken(t); first.ID != streamID || second.ID != blockedID {
		t.Errorf("tokens came for sequences %d and %d, expected %d and %d", first.ID, second.ID, streamID, blockedID)
	}
}

func TestBlocksMustFitStagingSize(t *testing.T) {
	config := makeConfig("fake", strconv.Itoa(largeBlockSize))
	config.StagingSize = 8 << 20
	_, err := Start(t.Context(), config)
	requireError(t, err, "before it was ready")
}

// measureParallelCopy returns the best bytes a second of three copies of data on all processors.
func measureParallelCopy(data []byte) (rate float64) {
	half, partCount := len(data)/2, runtime.GOMAXPROCS(0)
	for range 3 {
		start := time.Now()
		var copies sync.WaitGroup
		for part := range partCount {
			offset, end := half*part/partCount, half*(part+1)/partCount
			copies.Go(func() { copy(data[half+offset:half+end], data[offset:end]) })
		}
		copies.Wait()
		rate = max(rate, float64(half)/time.Since(start).Seconds())
	}
	return rate
}

// measureRestore returns the duration of a restore, and the longest delay that a stream saw
// meanwhile. That stream exports a block with every token.
func (r *testRun) measureRestore(b *testing.B, blocks *largeBlocks, streamID engine.SequenceID) (duration, longestDelay time.Duration) {
	start := time.Now()
	restoreID := r.startSequence(blocks)
	for duration == 0 {
		allowedAt := time.Now()
		r.allowToken(streamID, fake.TokensPerBlock)
		if r.receiveToken(b).ID == restoreID {
			duration = time.Since(start)
			r.receiveToken(b)
		}
		longestDelay = max(longestDelay, time.Since(allowedAt))
		time.Sleep(5 * time.Millisecond)
	}
	return duration, longestDelay
}

// BenchmarkLargeRestore restores a context of 13 GB, and compares that with one parallel copy.
func BenchmarkLargeRestore(b *testing.B) {
	blocks := newLargeBlocks(*restoreBlockCount)
	copyRate := measureParallelCopy(blocks.data)
	run := startWindowedRun(b, blocks.Len(), 0)
	streamID := run.startSequence(newLargeBlocks(0))
	run.measureRestore(b, blocks, streamID) // Allocates the cache.
	var durations, delays []time.Duration
	for b.Loop() {
		duration, delay := run.measureRestore(b, blocks, streamID)
		durations = append(durations, duration)
		delays = append(delays, delay)
	}
	run.requireImported(b, run.lastID, blocks)
	slices.Sort(durations)
	rate := float64(len(blocks.data)) / durations[len(durations)/2].Seconds()
	b.ReportMetric(rate/1e9, "restore-GB/s")
	b.ReportMetric(copyRate/1e9, "copy-GB/s")
	b.ReportMetric(100*rate/copyRate, "%-of-copy")
	b.ReportMetric(slices.Max(delays).Seconds()*1000, "max-token-delay-ms")
}
