// Package processors makes GOMAXPROCS follow the process's load. While a processor
// is idle, Go wakes a thread for every goroutine that becomes runnable, which costs
// a lightly loaded node a third of its CPU. See journal/cpu-per-token.md.
package processors

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

const (
	// cpuSampleInterval is the least time between two readings of the process's CPU use.
	cpuSampleInterval = 40 * time.Millisecond
	// shrinkSampleCount is the number of samples that a decrease is based on.
	shrinkSampleCount = 20
	// backlogSampleCount consecutive samples with runnable goroutines cause an increase
	// above backlogUtilization already: on a contended machine, a saturated thread gets
	// part of a core. Below that, more threads would only lengthen the kernel's queues.
	backlogSampleCount = 5
	backlogUtilization = 0.45
	// Above maxUtilization of its processors, a process gets growthFactor times as
	// many. A decrease aims at a mean of targetUtilization. The busiest sample would mislead,
	// because a garbage collection uses every idle processor.
	maxUtilization    = 0.7
	targetUtilization = 0.5
	growthFactor      = collectorGroup
	// The garbage collector takes one of each collectorGroup processors. With any other
	// count it interrupts all of them in turn, for up to 10 ms each.
	collectorGroup = 4
	// reservedCount covers a computation, the garbage collector and the token path.
	// It may exceed the cores: the kernel preempts a large copy, which Go cannot.
	reservedCount = collectorGroup
)

// processorScaler chooses GOMAXPROCS from the recent CPU use.
type processorScaler struct {
	count, limit int
	// totalCores is the sum of the last sampleCount samples.
	totalCores  float64
	sampleCount int
	// backlogCount is the number of consecutive samples with runnable goroutines.
	backlogCount int
}

// addSample takes the mean number of busy cores since the previous sample, and
// whether a goroutine waits for a processor. It returns the number to use.
func (s *processorScaler) addSample(busyCores float64, hasBacklog bool) int {
	if s.backlogCount++; !hasBacklog || busyCores < backlogUtilization*float64(s.count) {
		s.backlogCount = 0
	}
	s.totalCores += busyCores
	s.sampleCount++
	switch {
	case busyCores > maxUtilization*float64(s.count), s.backlogCount >= backlogSampleCount:
		s.count = max(min(s.count*growthFactor, s.limit), s.count)
	case s.sampleCount == shrinkSampleCount:
		s.count = min(countNeededProcessors(s.totalCores/shrinkSampleCount), s.count)
	default:
		return s.count
	}
	s.totalCores, s.sampleCount = 0, 0
	return s.count
}

// countNeededProcessors returns 1 or a multiple of collectorGroup.
func countNeededProcessors(busyCores float64) int {
	if busyCores < targetUtilization {
		return 1
	}
	return (int(busyCores/targetUtilization)/collectorGroup + 1) * collectorGroup
}

// reserve returns the number to use for at least shrinkSampleCount samples.
func (s *processorScaler) reserve() int {
	if s.count <= reservedCount {
		s.count, s.totalCores, s.sampleCount = reservedCount, 0, 0
	}
	return s.count
}

// active is the scaler of Scale, or nil. Its mutex also orders changes of GOMAXPROCS.
var active struct {
	sync.Mutex
	scaler *processorScaler
	// blockingCount processors are added to those of scaler until blockingUntil.
	blockingCount int
	blockingUntil time.Time
	// The process had used sampledCPUTime at sampledAt.
	sampledAt      time.Time
	sampledCPUTime time.Duration
}

// setProcessorCount requires the mutex of active.
func setProcessorCount(count int) {
	if time.Now().Before(active.blockingUntil) {
		count += active.blockingCount
	}
	runtime.GOMAXPROCS(count)
}

// Scale lets SampleLoad adjust GOMAXPROCS until ctx ends. The load raises it to at most its
// current value. A process calls Scale once.
func Scale(ctx context.Context) {
	limit := runtime.GOMAXPROCS(0)
	setScaler(&processorScaler{count: min(growthFactor, limit), limit: limit})
	<-ctx.Done()
	setScaler(nil)
	runtime.GOMAXPROCS(limit)
}

func setScaler(scaler *processorScaler) {
	active.Lock()
	defer active.Unlock()
	active.scaler = scaler
}

// SampleLoad must run at each tick of the process's state machine. A timer of its own would add
// a quarter to a node's wake-ups. SampleLoad does nothing unless Scale runs.
func SampleLoad() {
	active.Lock()
	defer active.Unlock()
	elapsed := time.Since(active.sampledAt)
	if active.scaler == nil || elapsed < cpuSampleInterval {
		return
	}
	usedTime := readCPUTime() - active.sampledCPUTime
	active.sampledAt = time.Now()
	active.sampledCPUTime += usedTime
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	setProcessorCount(active.scaler.addSample(float64(usedTime)/float64(elapsed), runnable[0].Value.Uint64() > 0))
}

// Reserve adds processors before a computation of more than about a millisecond.
// On a single processor, sockets are polled only every 10 to 20 ms during one, and
// Scale would notice too late. Reserve does nothing unless Scale runs.
func Reserve() {
	active.Lock()
	defer active.Unlock()
	if active.scaler != nil {
		setProcessorCount(active.scaler.reserve())
	}
}

// ReserveBlocking precedes each of at most count concurrent blocking system calls, and adds
// count processors for about a second. Go takes a processor back from such a call only after up
// to 10 ms, so a few calls can occupy all. ReserveBlocking does nothing unless Scale runs.
func ReserveBlocking(count int) {
	active.Lock()
	defer active.Unlock()
	if active.scaler != nil {
		active.blockingCount = count
		active.blockingUntil = time.Now().Add(time.Second)
		setProcessorCount(active.scaler.count)
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
