// Package intake holds a node's calls from their arrival until their input is rendered. It
// fetches their payloads from the gateways and runs the tokenizer, and bounds the memory, the
// traffic and the goroutines that this takes. Tenants share each bound by the dynamic threshold of
// Choudhury and Hahne: none holds more than remains free. It performs no I/O and reads no clock.
package intake

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// memorySize limits the payloads of all calls, each of which counts as at least minCallSize.
	memorySize  = 256 << 20
	minCallSize = 64 << 10
)

// entry is one call in the Queue. It has either a payload to fetch or a job to run.
type entry struct {
	call    *call.Call
	account *account

	// payload has the bytes received so far, and requestedSize counts those asked for.
	payload       []byte
	requestedSize int
	requestedAt   clock.Running

	job *call.RenderJob
	// cancelJob and startedAt are set once job has started.
	cancelJob func()
	startedAt clock.Running
	// isCancelled marks an entry that stays only until its job has returned.
	isCancelled bool
}

func (e *entry) getSize() int { return max(e.call.Request.GetPayloadSize(), minCallSize) }

// account sums the entries of one tenant, or of all.
type account struct{ byteCount, fetchCount, renderCount int }

// Queue is not safe for concurrent use.
type Queue struct {
	now      *clock.Time
	sender   wire.Sender
	renderer Renderer

	entries     []*entry // in the order of their arrival
	tenants     map[string]*account
	total       account
	createCount int
	// hasChanged reports that StartWork may find something to start.
	hasChanged bool
	probe      tokenizerProbe
	progress   progressProbe
	suspect    suspectEntry
	// hasSuspectSequence is the last result of ObserveSequences.
	hasSuspectSequence bool
}

// NewQueue returns an empty Queue. now is the time of the input that is being handled.
func NewQueue(now *clock.Time, sender wire.Sender, renderer Renderer) *Queue {
	return &Queue{now: now, sender: sender, renderer: renderer, tenants: map[string]*account{}}
}

// CountCalls returns the number of calls in the Queue.
func (q *Queue) CountCalls() int { return len(q.entries) }

// CountCreates returns the number of those that will create a session, and so need a slot.
func (q *Queue) CountCreates() int { return q.createCount }

// addEntry charges e to its tenant, or else refuses its call.
func (q *Queue) addEntry(e *entry) {
	tenantName, size := e.call.GetTenant(), e.getSize()
	e.account = q.tenants[tenantName]
	if e.account == nil {
		e.account = &account{}
	}
	if e.account.byteCount+size > memorySize-q.total.byteCount-size {
		e.call.SendReply(e.call.RecordRefusal(wire.ResourceRequests))
		return
	}
	q.tenants[tenantName] = e.account
	q.entries = append(q.entries, e)
	q.chargeEntry(e, 1)
}

func (q *Queue) removeEntry(e *entry) {
	q.entries = slices.DeleteFunc(q.entries, func(other *entry) bool { return other == e })
	q.chargeEntry(e, -1)
	if e.isFetching() {
		e.account.fetchCount--
	}
	if e.account.byteCount == 0 {
		delete(q.tenants, e.call.GetTenant())
	}
}

func (q *Queue) chargeEntry(e *entry, sign int) {
	e.account.byteCount += sign * e.getSize()
	q.total.byteCount += sign * e.getSize()
	if e.call.CreatesSession() {
		q.createCount += sign
	}
	q.hasChanged = true
}

func (q *Queue) findEntry(matches func(*entry) bool) *entry {
	if index := slices.IndexFunc(q.entries, matches); index >= 0 {
		return q.entries[index]
	}
	return nil
}

func (q *Queue) findCall(gateway wire.MemberID, callID uint64) *entry {
	return q.findEntry(func(e *entry) bool {
		return e.call.Request.CallID == callID && e.call.Gateway == gateway && !e.isCancelled
	})
}

// selectEntry returns the oldest eligible entry among the tenants with the least usage, or nil.
func (q *Queue) selectEntry(isEligible func(*entry) bool, getUsage func(*account) int) (selected *entry) {
	for _, e := range q.entries {
		if isEligible(e) && (selected == nil || getUsage(e.account) < getUsage(selected.account)) {
			selected = e
		}
	}
	return selected
}

// CancelCall drops the call, if the Queue has it. Its gateway has ended or repeated it.
func (q *Queue) CancelCall(gateway wire.MemberID, callID uint64) {
	if e := q.findCall(gateway, callID); e != nil {
		q.cancelEntry(e)
		// The gateway holds a permit until it is answered. Without one, it would take this reply
		// for that of the repeated call.
		if e.call.Request.Permit.Number != 0 {
			e.call.SendRetry(wire.Record{})
		}
	}
}

// RedirectCalls drops the calls of gateway, and asks it to repeat them.
func (q *Queue) RedirectCalls(gateway wire.MemberID) {
	for _, e := range slices.Clone(q.entries) {
		if e.call.Gateway == gateway && !e.isCancelled {
			q.cancelEntry(e)
			e.call.SendRetry(wire.Record{})
		}
	}
}

func (q *Queue) cancelEntry(e *entry) {
	if e.cancelJob == nil {
		q.removeEntry(e)
		return
	}
	e.isCancelled = true
	e.cancelJob()
}

// StartWork must follow each batch of other calls. It starts the fetches and jobs that fit.
func (q *Queue) StartWork() {
	q.probe.startIfDue(q.now.Running, q.renderer)
	if q.hasChanged {
		q.hasChanged = false
		q.startFetches()
		q.startJobs()
	}
}
