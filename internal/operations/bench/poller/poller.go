// Package poller reads thousands of event streams with a few goroutines.
//
// Each loop waits until any of its sockets is readable and then reads all that are.
// So an event costs one read system call and wakes no goroutine of its own. A loop with
// many streams instead polls once in each millisecond, so that a write wakes no thread either.
package poller

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

const (
	// maxWait makes an idle loop report to onPoll, so that stalls are measured.
	maxWait = time.Millisecond
	// From minPolledStreams on, a loop sleeps between its polls.
	minPolledStreams = 100
	// batchSize is the largest number of sockets that one poll returns.
	batchSize      = 1024
	readBufferSize = 64 << 10
	// silenceTimeout is three keep-alive intervals of a gateway.
	silenceTimeout = 15 * time.Second
)

// Handler receives a stream's events, on a goroutine that other streams share. It
// must not block or retain event. Any error ends the stream.
type Handler func(event sse.Event, now time.Time) error

// Poller distributes streams over its loops. It is safe for concurrent use.
type Poller struct {
	loops     []*loop
	nextIndex atomic.Uint64
	isClosed  atomic.Bool
	group     sync.WaitGroup
}

type loop struct {
	mutex     sync.Mutex // held while handlers run
	queue     *readyQueue
	responses map[int]*Response // by file descriptor
}

// New starts loopCount loops. Each reports the time between two of its polls to
// onPoll, which bounds the error of its timestamps.
func New(loopCount int, onPoll func(now time.Time, interval time.Duration)) (*Poller, error) {
	p := new(Poller)
	for range loopCount {
		queue, err := newReadyQueue()
		if err != nil {
			p.Close()
			return nil, fmt.Errorf("create poller: %w", err)
		}
		l := &loop{queue: queue, responses: map[int]*Response{}}
		p.loops = append(p.loops, l)
		p.group.Go(func() {
			defer queue.close()
			buffer := make([]byte, readBufferSize)
			for previous, streamCount := time.Now(), 0; !p.isClosed.Load(); {
				isPolled := streamCount >= minPolledStreams
				if streamCount = l.pollSockets(buffer, !isPolled); isPolled {
					time.Sleep(maxWait - time.Since(previous))
				}
				now := time.Now()
				onPoll(now, now.Sub(previous))
				previous = now
			}
		})
	}
	return p, nil
}

// Close stops the loops. No ReadEvents call may be in progress.
func (p *Poller) Close() {
	p.isClosed.Store(true)
	p.group.Wait()
}

// ReadEvents passes the events in the body of response to handler. It returns
// the first error of handler, the connection or ctx, and never nil.
func (p *Poller) ReadEvents(ctx context.Context, response *Response, handler Handler) error {
	if err := response.beginPolling(handler); err != nil {
		return err
	}
	l := p.loops[p.nextIndex.Add(1)%uint64(len(p.loops))]
	if err := l.add(response); err != nil {
		return err
	}
	defer func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.remove(response)
	}()
	ticker := time.NewTicker(silenceTimeout)
	defer ticker.Stop()
	for {
		select {
		case err := <-response.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			if !response.hasReceived.Swap(false) {
				return fmt.Errorf("no byte for %v: %w", silenceTimeout, os.ErrDeadlineExceeded)
			}
		}
	}
}

func (l *loop) add(response *Response) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.queue.add(response.socket.descriptor); err != nil {
		return fmt.Errorf("register socket: %w", err)
	}
	l.responses[response.socket.descriptor] = response
	return nil
}

// remove requires l.mutex.
func (l *loop) remove(response *Response) {
	if descriptor := response.socket.descriptor; l.responses[descriptor] != nil {
		delete(l.responses, descriptor)
		l.queue.remove(descriptor)
	}
}

// pollSockets reads each readable socket once, and returns the number of streams.
func (l *loop) pollSockets(buffer []byte, mayWait bool) int {
	readyCount := l.queue.collectEvents(mayWait)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range readyCount {
		response := l.responses[l.queue.getDescriptor(index)]
		if response == nil {
			continue // The stream was removed after the wait.
		}
		response.socket.isReadable = true
		if err := response.readAvailable(buffer); !errors.Is(err, errWouldBlock) {
			l.remove(response)
			response.result <- err
		}
	}
	return len(l.responses)
}
