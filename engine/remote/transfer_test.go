package remote

import (
	"context"
	"os"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/executor/sequencememory"
)

// deviceStagingSize holds two steps of 2,048 tokens of 128 KiB.
const deviceStagingSize = 512 << 20

// serveDevice plays an engine whose device copies by DMA, so that only the node's part takes time. It answers
// a start with a token, after it has written the objects up to its limit from the halves of the staging memory.
func serveDevice(blockSizeText string) error {
	blockSize, err := strconv.Atoi(blockSizeText)
	if err != nil {
		return err
	}
	c, err := newConnection(os.NewFile(socketDescriptor, "socket"))
	if err != nil {
		return err
	}
	var status unix.Stat_t
	if err := unix.Fstat(stagingDescriptor, &status); err != nil {
		return err
	}
	halfSize := int(status.Size) / 2
	info := &encodedInfo{Models: []string{fake.Model}, Fingerprint: "device", Groups: []encodedGroup{{TokensPerObject: fake.TokensPerBlock, ObjectSize: blockSize}}}
	c.sendMessages(&message{Type: typeHello, Version: groupsVersion, HeartbeatTimeoutMS: 600_000, Info: info})
	go func() {
		var nextIndex, endIndex, unansweredCount int
		for m, err := c.receiveMessage(); err == nil; m, err = c.receiveMessage() {
			offsets := []int{m.Offset}
			if m.Type == typeStart {
				nextIndex, endIndex, offsets = len(m.Objects[0].Offsets)/offsetSize, m.Limit/fake.TokensPerBlock, []int{0, halfSize}
			} else {
				unansweredCount--
			}
			for _, offset := range offsets {
				if count := min(endIndex-nextIndex, halfSize/blockSize); count > 0 {
					c.sendMessages(&message{Type: typeWrite, ID: m.ID, ObjectIndex: nextIndex, ObjectCount: count, Offset: offset})
					nextIndex, unansweredCount = nextIndex+count, unansweredCount+1
				}
			}
			if unansweredCount == 0 {
				c.sendMessages(&message{Type: typeToken, ID: m.ID})
			}
		}
		os.Exit(0)
	}()
	return c.runWriter(context.Background())
}

// newSharedMemory returns the memory of a sequence with blockCount blocks, in the block memory of instance.
func newSharedMemory(t testing.TB, instance *Engine, blockCount int) *sequencememory.Memory {
	memory := sequencememory.New(instance.Info().NewLayout(), newSharedStore(t, instance), sequencememory.Start{})
	for range blockCount {
		_, err := memory.Append()
		requireNoError(t, err)
	}
	return memory
}

func newSharedStore(t testing.TB, instance *Engine) *blockstore.Store {
	store, err := blockstore.NewShared(instance.Info().BlockSize, instance.GetBlockMemory().Bytes, false)
	requireNoError(t, err)
	return store
}

// deviceRun is a node with a device engine, whose contexts have blockCount blocks of largeBlockSize.
type deviceRun struct {
	instance *Engine
	store    *blockstore.Store
	tokens   []uint32
	// memory is that of the last sequence, and finished receives its token.
	memory   *sequencememory.Memory
	finished chan struct{}
	lastID   engine.SequenceID
}

func startDeviceRun(t testing.TB, blockCount int) *deviceRun {
	config := makeConfig("device", strconv.Itoa(largeBlockSize))
	config.BlockMemorySize, config.StagingSize = int64(blockCount*largeBlockSize), int64(min(deviceStagingSize, 2*blockCount*largeBlockSize))
	instance, err := Start(t.Context(), config)
	requireNoError(t, err)
	r := &deviceRun{instance: instance, store: newSharedStore(t, instance), tokens: make([]uint32, blockCount*fake.TokensPerBlock), finished: make(chan struct{})}
	go func() {
		_ = instance.Run(t.Context(), func(events []engine.Event) {
			if events[0].Kind == engine.EventProgress {
				r.store.ReleaseBlocks(r.memory.PublishBlocks())
			} else {
				r.finished <- struct{}{}
			}
		})
	}()
	<-r.finished
	return r
}

// runSequence returns the time until the engine has all handles, and the node all further blocks.
func (r *deviceRun) runSequence(handles []blockstore.Handle) time.Duration {
	start := time.Now()
	r.memory = sequencememory.New(r.instance.Info().NewLayout(), r.store, sequencememory.Start{Length: len(r.tokens), Blocks: handles})
	r.lastID++
	sequence := &engine.Sequence{Tokens: r.tokens, Blocks: r.memory, Objects: r.memory}
	r.instance.Send([]engine.Command{{Kind: engine.CommandStart, ID: r.lastID, Limit: len(r.tokens), Sequence: sequence}})
	<-r.finished
	defer r.memory.ReleaseBlocks()
	return time.Since(start)
}

func (r *deviceRun) allocateAll(t testing.TB) (handles []blockstore.Handle) {
	for range r.store.GetCapacity() {
		handle, err := r.store.Allocate()
		requireNoError(t, err)
		handles = append(handles, handle)
	}
	return handles
}

func TestRestoreTouchesNoBlock(t *testing.T) {
	r := startDeviceRun(t, 6250)
	r.runSequence(r.allocateAll(t))
	var status unix.Stat_t
	requireNoError(t, unix.Fstat(int(r.instance.memory.file.Fd()), &status))
	if status.Blocks != 0 {
		t.Errorf("the block memory has %d resident bytes, expected none", status.Blocks*512)
	}
}

// BenchmarkMappedRestore measures the node's part of a restore of 100,000 tokens of 128 KiB.
func BenchmarkMappedRestore(b *testing.B) {
	r := startDeviceRun(b, *restoreBlockCount)
	handles := r.allocateAll(b)
	var durations []time.Duration
	for b.Loop() {
		durations = append(durations, r.runSequence(handles))
	}
	b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
}

func readCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkExport compares the export of those tokens, with checksums, to a plain copy of the same bytes on as many threads.
func BenchmarkExport(b *testing.B) {
	r := startDeviceRun(b, *restoreBlockCount)
	r.runSequence(nil) // Makes the pages resident.
	staging, memory := r.instance.client.Load().process.staging, r.instance.GetBlockMemory().Bytes
	var exportTime, copyTime time.Duration
	var cpuSeconds float64
	for b.Loop() {
		start := time.Now()
		blockstore.RunInParallel(*restoreBlockCount, largeBlockSize, func(index int) {
			copy(memory[index*largeBlockSize:][:largeBlockSize], staging[index*largeBlockSize%len(staging):])
		})
		copyTime += time.Since(start)
		cpuSeconds -= readCPUSeconds(b)
		exportTime += r.runSequence(nil)
		cpuSeconds += readCPUSeconds(b)
	}
	gigabytes := float64(b.N*len(memory)) / 1e9
	b.ReportMetric(gigabytes/exportTime.Seconds(), "export-GB/s")
	b.ReportMetric(100*copyTime.Seconds()/exportTime.Seconds(), "%-of-copy")
	b.ReportMetric(cpuSeconds/gigabytes, "cpu-s/GB")
	b.ReportMetric(float64(max(runtime.GOMAXPROCS(0)/2, 1)), "threads")
}
