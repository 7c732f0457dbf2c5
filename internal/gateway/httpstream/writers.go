package httpstream

import (
	"runtime"
	"slices"
	"sync"
)

const (
	// streamsPerWriter is the queue length that justifies waking one more writer.
	// It bounds a token's wait for earlier writes to about 0.7 ms.
	streamsPerWriter = 64
	// claimSize is the number of streams that a writer dequeues at once.
	claimSize = 16
)

// writerPool is a first-in, first-out queue of streams that have output, and the
// goroutines that write it.
type writerPool struct {
	mutex sync.Mutex
	wake  sync.Cond
	// queue[head:] holds the waiting streams.
	queue []*Stream
	head  int
	// activeCount counts the writers that run or have been signaled, and
	// sleepingCount the others.
	activeCount, sleepingCount int
	stopped                    bool
}

func newWriterPool() *writerPool {
	pool := &writerPool{}
	pool.wake.L = &pool.mutex
	return pool
}

func (p *writerPool) enqueueStream(stream *Stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue, stream)
}

// wakeWriters wakes as few writers as the queue needs.
func (p *writerPool) wakeWriters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.sleepingCount > 0 && p.activeCount*streamsPerWriter < len(p.queue)-p.head && p.activeCount < runtime.GOMAXPROCS(0) {
		p.sleepingCount--
		p.activeCount++
		p.wake.Signal()
	}
}

func (p *writerPool) runWriter() {
	var claimed [claimSize]*Stream
	var buffer []byte
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount++
	for !p.stopped {
		count := copy(claimed[:], p.queue[p.head:])
		if count == 0 {
			p.activeCount--
			p.sleepingCount++
			p.wake.Wait()
			continue
		}
		if p.head += count; p.head >= len(p.queue)/2 {
			p.queue, p.head = slices.Delete(p.queue, 0, p.head), 0
		}
		p.mutex.Unlock()
		for _, stream := range claimed[:count] {
			buffer = stream.writeOutput(buffer)
		}
		clear(claimed[:count])
		p.mutex.Lock()
	}
}

func (p *writerPool) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopped = true
	p.wake.Broadcast()
}
