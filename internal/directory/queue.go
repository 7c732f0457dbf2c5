package directory

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxBatchSize keeps a transaction within etcd's default --max-txn-ops of
	// 128, which bounds the top-level operations plus those of any one nested
	// transaction. A request adds at most two of the first (its own and a guard
	// read), the guard counter one, monotonicKV two, and a nested transaction counts at most eight.
	// With wire.MaxKeySize, a batch is far below the default --max-request-bytes.
	maxBatchSize = 58
	// maxUrgentWorkerCount bounds the concurrent transactions of an urgent queue.
	// Every other queue has one at a time.
	maxUrgentWorkerCount = 5
	// urgentOverlap is how long after a batch another one may start beside it. Later
	// calls wait in the queue, where finishRetry finds them if etcd is slow.
	urgentOverlap = urgentTimeout / 2
	// congestionLatency is the latency above which batches of writes shrink.
	congestionLatency = requestTimeout * 3 / 4
)

var (
	errTimeout   = errors.New("etcd did not respond within the request timeout")
	errNotSent   = errors.New("etcd did not finish the earlier creates within the request timeout")
	errNotJoined = errors.New("the member has not joined the cluster")
	errClosed    = errors.New("the directory client is closed")
)

// call is a request that waits for its result.
type call struct {
	wire.DirectoryRequest
	done     func(wire.DirectoryResult)
	timer    *time.Timer
	finished atomic.Bool
}

func (c *call) getTimeout() time.Duration {
	if c.Urgent {
		return urgentTimeout
	}
	return requestTimeout
}

// failAfter delivers result after timeout, unless the timer is stopped.
func (c *call) failAfter(timeout time.Duration, result wire.DirectoryResult) {
	c.timer = time.AfterFunc(timeout, func() { c.deliverResult(result) })
}

// markSent reports whether the call still needs to be sent.
//
// A create that times out in the queue is refused and costs etcd nothing, which bounds an
// overload. One that timed out later would cost two more writes, to resolve and to delete
// it. So its timeout starts again.
func (c *call) markSent() bool {
	if c.Action == wire.DirectoryCreate {
		if !c.timer.Stop() {
			return false
		}
		c.failAfter(urgentTimeout, wire.DirectoryResult{Err: errTimeout})
	}
	return !c.finished.Load()
}

// deliverResult delivers result, or returns false if the call already has one.
func (c *call) deliverResult(result wire.DirectoryResult) bool {
	if c.finished.Swap(true) {
		return false
	}
	result.ID = c.ID
	c.done(result)
	return true
}

// queueKey selects a queue. Queues are independent, so reads never share a
// transaction with writes, and urgent requests never wait for others.
type queueKey struct {
	action                  wire.DirectoryAction
	urgent, hasPrecondition bool
}

// queue holds unsent calls. Client.mutex protects it.
type queue struct {
	calls       []*call
	workerCount int
	// latestBatchAt is when takeBatch last returned calls.
	latestBatchAt time.Time
	// batchLimit is below maxBatchSize while etcd is congested.
	batchLimit int
}

// Call starts request and returns at once. done runs exactly once, on another
// goroutine, within the time that wire.DirectoryResult states; it must not block or
// call Close. Concurrent requests are not ordered. A write that repeats one that
// timed out may get the result of that one. A create must use a Registration of
// this Client.
func (c *Client) Call(request wire.DirectoryRequest, done func(wire.DirectoryResult)) {
	if request.Version == "" {
		request.Version = encodeRecord(request.Base, c.resets.getState().latest.clusterID)
	}
	pending := &call{DirectoryRequest: request, done: done}
	if err := c.enqueueCall(pending); err != nil {
		go pending.deliverResult(wire.DirectoryResult{Err: err})
	}
}

// enqueueCall starts a worker if the queue has none. So a single request is sent at
// once, and those that arrive meanwhile share the next transaction. A full batch of
// urgent calls gains nothing by waiting, so it gets another worker.
func (c *Client) enqueueCall(pending *call) error {
	if len(pending.Key) > wire.MaxKeySize {
		return fmt.Errorf("session key of %d bytes exceeds the limit of %d", len(pending.Key), wire.MaxKeySize)
	}
	if isPointerWrite := pending.Next.Pointer != nil || pending.Base.Pointer != nil; pending.Action == wire.DirectorySwap && !isPointerWrite && c.isJoining.Load() {
		// A refused gateway sees no node, and would fail every session as lost. Pointers do not
		// depend on the membership, and a cell is a home from the moment that it is listed.
		return errNotJoined
	}
	key := queueKey{pending.Action, pending.Urgent, pending.Precondition != nil}
	if pending.Action == wire.DirectoryCreate {
		key.urgent = false // see createGuard
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return errClosed
	}
	target := c.queues[key]
	if target == nil {
		target = &queue{batchLimit: maxBatchSize}
		c.queues[key] = target
	}
	if pending.Action == wire.DirectoryCreate {
		pending.failAfter(requestTimeout, wire.DirectoryResult{Err: errNotSent, Refused: true})
	} else {
		pending.failAfter(pending.getTimeout(), wire.DirectoryResult{Err: errTimeout})
	}
	target.calls = append(target.calls, pending)
	mayOverlap := key.urgent && target.workerCount < maxUrgentWorkerCount && time.Since(target.latestBatchAt) < urgentOverlap
	fillsBatch := len(target.calls)%maxBatchSize == 0
	if target.workerCount == 0 || mayOverlap && fillsBatch {
		target.workerCount++
		c.workers.Go(func() { c.drainQueue(target) })
	}
	return nil
}

func (c *Client) drainQueue(source *queue) {
	for batch := c.takeBatch(source); len(batch) > 0; batch = c.takeBatch(source) {
		start := time.Now()
		results, err := c.executeBatch(batch)
		if batch[0].Action == wire.DirectorySwap && errors.Is(err, errOnlyAttemptOverQuota) {
			results, err = c.resolveRefusal(batch, err)
		}
		if isWrite(batch[0].Action) && !batch[0].Urgent {
			c.adjustBatchLimit(source, len(batch), time.Since(start))
		}
		for index, pending := range batch {
			pending.timer.Stop()
			if err != nil {
				pending.deliverResult(wire.DirectoryResult{Err: err})
			} else if !pending.deliverResult(results[index]) && isWrite(pending.Action) && !results[index].Refused {
				c.finishRetry(source, pending, results[index])
			}
		}
	}
}

// adjustBatchLimit is congestion control for session starts and ends. Their
// backlog waits in the members' queues rather than in etcd's log, where it would
// delay every failover.
func (c *Client) adjustBatchLimit(source *queue, batchSize int, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if latency > congestionLatency {
		source.batchLimit = max(batchSize/2, 1)
	} else {
		source.batchLimit = min(source.batchLimit*2, maxBatchSize)
	}
}

// finishRetry gives the late result of a write to its queued retry, if any.
// Otherwise no write could complete while etcd's latency exceeds requestTimeout,
// and the retries would keep it there.
func (c *Client) finishRetry(source *queue, original *call, result wire.DirectoryResult) {
	var retry *call
	c.mutex.Lock()
	for _, queued := range source.calls {
		if queued.Key == original.Key && queued.Version == original.Version &&
			queued.Registration == original.Registration && queued.Permit == original.Permit && reflect.DeepEqual(queued.Next, original.Next) {
			retry = queued
		}
	}
	c.mutex.Unlock()
	if retry != nil {
		retry.deliverResult(result)
	}
}

// takeBatch removes the next calls from source, skipping those that timed out.
// It stops at a repeated key, because etcd rejects a transaction that writes a
// key twice. An empty batch ends the calling worker.
func (c *Client) takeBatch(source *queue) []*call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var batch []*call
	for len(source.calls) > 0 && len(batch) < source.batchLimit {
		next := source.calls[0]
		if isWrite(next.Action) && slices.ContainsFunc(batch, func(other *call) bool { return other.Key == next.Key }) {
			break
		}
		source.calls[0], source.calls = nil, source.calls[1:]
		if next.markSent() {
			batch = append(batch, next)
		}
	}
	if len(batch) == 0 {
		source.workerCount--
	} else {
		source.latestBatchAt = time.Now()
	}
	return batch
}

func isWrite(action wire.DirectoryAction) bool {
	return action != wire.DirectoryRead && action != wire.DirectoryReadStale && action != wire.DirectoryReadTableVersion
}
