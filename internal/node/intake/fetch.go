package intake

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/buffer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// fetchSize takes about 0.1 ms to copy. A gateway's other frames wait behind at most
	// maxGatewayFetches of them.
	fetchSize         = 512 << 10
	maxGatewayFetches = 4
	// fetchTimeout frees what the calls of a gateway hold, if that has failed.
	fetchTimeout = 10 * time.Second
)

// FetchPayload queues a call whose payload is detached. HandleChunk returns it with its payload.
func (q *Queue) FetchPayload(c *call.Call) { q.addEntry(&entry{call: c}) }

func (e *entry) isFetching() bool { return e.requestedSize > len(e.payload) }

func (q *Queue) startFetches() {
	fetchCounts := map[wire.MemberID]int{}
	for _, e := range q.entries {
		if e.isFetching() {
			fetchCounts[e.call.Gateway]++
		}
	}
	canFetch := func(e *entry) bool {
		return e.job == nil && !e.isFetching() && fetchCounts[e.call.Gateway] < maxGatewayFetches
	}
	for {
		e := q.selectEntry(canFetch, func(a *account) int { return a.fetchCount })
		if e == nil {
			return
		}
		request := e.call.Request
		e.requestedSize = min(len(e.payload)+fetchSize, request.GetPayloadSize())
		e.requestedAt = q.now.Running
		e.account.fetchCount++
		fetchCounts[e.call.Gateway]++
		q.sender.Send(e.call.Gateway, &wire.PayloadFetch{CallID: request.CallID, Offset: len(e.payload), Size: e.requestedSize - len(e.payload)})
	}
}

// HandleChunk returns the call whose payload chunk completes, which must then be served again, or nil.
func (q *Queue) HandleChunk(gateway wire.MemberID, chunk *wire.PayloadChunk) *call.Call {
	e := q.findCall(gateway, chunk.CallID)
	if e == nil || !e.isFetching() || chunk.Offset != len(e.payload) || chunk.Offset+len(chunk.Data) > e.requestedSize {
		return nil // it answers an earlier arrival of the call
	}
	payloadSize := e.call.Request.GetPayloadSize()
	if e.payload == nil {
		e.payload = buffer.CopyWithCapacity(e.payload, payloadSize)
	}
	e.payload = append(e.payload, chunk.Data...)
	if !e.isFetching() {
		e.account.fetchCount--
		q.hasChanged = true
	}
	if len(e.payload) < payloadSize {
		return nil
	}
	q.removeEntry(e)
	e.call.Request.AttachPayload(e.payload)
	return e.call
}

// ExpireFetches must run at each tick.
func (q *Queue) ExpireFetches() {
	expired := q.findEntry(func(e *entry) bool { return e.isFetching() && q.now.Running.Sub(e.requestedAt) >= fetchTimeout })
	if expired != nil {
		q.RedirectCalls(expired.call.Gateway)
	}
}
