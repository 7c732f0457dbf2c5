// Package queue holds the turns that the nodes have refused for lack of capacity, until they can start.
//
// A waiting turn is sent again only for a reason, so the work does not grow with the queue:
//   - A node has offered the slot of a turn that has ended (package waitlist).
//   - It is its model's next probe, which finds the capacity that no offer announces. A successful
//     probe starts two more.
//
// Queue performs no I/O and reads no clock. Runner runs it in real time.
package queue

import (
	"cmp"
	"container/list"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/fairness"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The defaults of Config.
const (
	DefaultTimeout  = 30 * time.Second
	DefaultMaxBytes = 1 << 30
)

// usageInterval is the period at which Config.CountRunning is called while turns wait. The nodes report no more often.
const usageInterval = 250 * time.Millisecond

// Config holds a Queue's settings.
type Config struct {
	// Timeout limits a turn's wait. With 0, every refusal is final.
	Timeout time.Duration
	// MaxBytes limits the sum of the waiting turns' sizes.
	MaxBytes int64
	// CountRunning returns a new map with the number of each tenant's running turns in the cluster.
	CountRunning func() map[string]int
}

// Handler is the request of an Entry. No method may block or call back into the Queue.
type Handler interface {
	// StartAttempt sends the request with that wire.Request.Offerer. Queue.HandleReply or Queue.Remove must follow.
	StartAttempt(offerer wire.Offerer)
	// Refuse ends the request.
	Refuse(refusal *wire.Reply)
}

// Entry is one turn, from Queue.Start until it has an outcome.
type Entry struct {
	handler   Handler
	demand    wire.Demand
	model     string
	size      int64
	startedAt clock.Monotonic
	// weight is the length of the input and the output in bytes, as far as the gateway knows them.
	weight uint64

	// lane and element are nil unless the entry is queued. It remains so during its further attempts.
	lane    *lane
	element *list.Element
	attempt attemptKind
	// offer is used by the attempt in progress, or follows it if that is a probe. It may be the zero value.
	offer offer
	// refusal is the last that the entry has had, or else one with its model's last resource.
	refusal *wire.Reply
	// holder has the turn's context, or is 0. With isBound no other node can run the turn.
	holder  wire.MemberID
	isBound bool
	// No probe uses the entry before retryAt.
	retryAt    clock.Monotonic
	retryDelay time.Duration
}

// IsQueued reports whether e is in its Queue.
func (e *Entry) IsQueued() bool { return e.lane != nil }

// lane lists the entries with one model and demand, oldest first. It is never empty.
type lane struct {
	model   *modelQueue
	demand  wire.Demand
	entries list.List
	// rank is valid during Queue.listLanes.
	rank fairness.Rank
}

func (l *lane) getOldest() *Entry { return l.entries.Front().Value.(*Entry) }

// Queue is not safe for concurrent use. Call Flush after each batch of other calls, and again by the time that it returns.
type Queue struct {
	config Config

	lanes       []*lane
	models      []*modelQueue
	byteCount   int64
	tenantBytes map[string]int64
	// order counts the attempts since the last Config.CountRunning as running turns.
	order               fairness.Order
	ticks, usageUpdates link.Schedule
	demands             demandCache
}

// New returns an empty Queue.
func New(config Config) *Queue {
	return &Queue{config: config, tenantBytes: map[string]int64{}, order: fairness.NewOrder(map[string]int{})}
}

// Start begins request, which starts a turn and occupies size bytes while it waits. Its first attempt is immediate,
// unless that would pass waiting turns or be refused like them.
func (q *Queue) Start(now clock.Monotonic, request *wire.Request, size int64, handler Handler) *Entry {
	request.CanWait = q.config.Timeout > 0
	entry := &Entry{
		handler: handler, model: request.Model, size: size, startedAt: now, weight: uint64(len(request.Input)) + wire.TokenSize*request.MaxTokens,
		demand: wire.Demand{Tier: request.Tier, IsNextTurn: request.IsNextTurn()},
	}
	entry.demand.Tenant, _ = tenant.SplitKey(request.Key)
	// Any other request may be a repetition, which needs no capacity, or may use its owner's reserve.
	if model := q.findModel(entry.model); model != nil && request.KeyIsNew && !entry.demand.IsNextTurn && model.predictsRefusal(entry) {
		entry.refusal = &wire.Reply{Code: wire.CodeNoCapacity, Resource: model.shortage.resource}
		q.addEntry(now, entry)
		q.enforceByteLimit()
		return entry
	}
	entry.attempt = attemptFirst
	handler.StartAttempt(wire.Offerer{})
	return entry
}

// mayClear reports whether reply is a refusal that can end without a change of its request.
func mayClear(reply *wire.Reply) bool {
	return reply.Code == wire.CodeNoCapacity && !reply.IsPermanent && !reply.IsInputRefused && reply.RetryAfter == 0
}

// HandleReply takes the result of the attempt of entry, and reports whether it is the request's. If not, a call of the Handler follows.
func (q *Queue) HandleReply(now clock.Monotonic, entry *Entry, reply *wire.Reply) (isFinal bool) {
	if q.config.Timeout == 0 || !mayClear(reply) {
		q.finishEntry(now, entry, reply.Code == wire.CodeOK)
		return true
	}
	if entry.IsQueued() {
		q.order.AddTurns(entry.demand.Tenant, -1)
	} else {
		entry.model = cmp.Or(entry.model, reply.Status.Model)
		q.addEntry(now, entry)
	}
	q.handleRefusal(now, entry, reply)
	q.enforceByteLimit()
	return false
}

// Remove drops entry, whose client has left.
func (q *Queue) Remove(now clock.Monotonic, entry *Entry) { q.finishEntry(now, entry, false) }

func (q *Queue) findModel(name string) *modelQueue {
	if index := slices.IndexFunc(q.models, func(model *modelQueue) bool { return model.name == name }); index >= 0 {
		return q.models[index]
	}
	return nil
}

func (q *Queue) ensureLane(now clock.Monotonic, entry *Entry) *lane {
	model := q.findModel(entry.model)
	if model == nil {
		model = &modelQueue{name: entry.model}
		model.hastenProbe(now)
		q.models = append(q.models, model)
	}
	if index := slices.IndexFunc(q.lanes, func(l *lane) bool { return l.model == model && l.demand == entry.demand }); index >= 0 {
		return q.lanes[index]
	}
	added := &lane{model: model, demand: entry.demand}
	q.lanes = append(q.lanes, added)
	q.order.AddTurns(entry.demand.Tenant, 0)
	return added
}

func (q *Queue) addEntry(now clock.Monotonic, entry *Entry) {
	l := q.ensureLane(now, entry)
	previous := l.entries.Back()
	for previous != nil && previous.Value.(*Entry).startedAt > entry.startedAt { // First attempts differ in duration.
		previous = previous.Prev()
	}
	if entry.lane = l; previous == nil {
		entry.element = l.entries.PushFront(entry)
	} else {
		entry.element = l.entries.InsertAfter(entry, previous)
	}
	q.countEntry(entry, 1)
}

func (q *Queue) removeEntry(entry *Entry) {
	l := entry.lane
	q.countEntry(entry, -1)
	l.entries.Remove(entry.element)
	entry.lane, entry.element = nil, nil
	if l.entries.Len() == 0 {
		q.lanes = slices.DeleteFunc(q.lanes, func(other *lane) bool { return other == l })
		q.models = slices.DeleteFunc(q.models, func(model *modelQueue) bool { return model.entryCount == 0 })
	}
}

func (q *Queue) countEntry(entry *Entry, sign int) {
	entry.lane.model.countEntry(entry, sign)
	q.byteCount += int64(sign) * entry.size
	if q.tenantBytes[entry.demand.Tenant] += int64(sign) * entry.size; q.tenantBytes[entry.demand.Tenant] == 0 {
		delete(q.tenantBytes, entry.demand.Tenant)
	}
}

// refuseEntry ends the wait of entry. reason precedes the description of the resource that it has waited for.
func (q *Queue) refuseEntry(entry *Entry, resource wire.Resource, reason string) {
	q.removeEntry(entry)
	refusal := *entry.refusal
	refusal.Message = reason + ": " + cmp.Or(refusal.Message, fmt.Sprintf("earlier turns wait for capacity (exhausted: %s)", cmp.Or(refusal.Resource, "unknown")))
	refusal.Resource = resource
	entry.handler.Refuse(&refusal)
}

// enforceByteLimit refuses the newest turns of the lowest tier, first those of the tenant with the most bytes. One with
// an attempt in progress is refused only after its reply, but no other turn is refused in its place.
func (q *Queue) enforceByteLimit() {
	var deferred []*Entry
	for excess := q.byteCount - q.config.MaxBytes; excess > 0; {
		var last *Entry
		for _, l := range q.lanes {
			if entry := l.findNewest(deferred); entry != nil && (last == nil || q.compareRetention(entry, last) < 0) {
				last = entry
			}
		}
		if last == nil {
			return
		}
		if excess -= last.size; last.attempt != attemptNone {
			deferred = append(deferred, last)
			continue
		}
		q.refuseEntry(last, wire.ResourceQueue, fmt.Sprintf("the waiting requests exceed the gateway's --queue-memory of %d bytes (exhausted: %s)", q.config.MaxBytes, wire.ResourceQueue))
	}
}

// findNewest returns the last entry that excluded does not list, or nil.
func (l *lane) findNewest(excluded []*Entry) *Entry {
	for element := l.entries.Back(); element != nil; element = element.Prev() {
		if entry := element.Value.(*Entry); !slices.Contains(excluded, entry) {
			return entry
		}
	}
	return nil
}

func (q *Queue) compareRetention(a, b *Entry) int {
	return cmp.Or(
		cmp.Compare(a.demand.Tier, b.demand.Tier), cmp.Compare(q.tenantBytes[b.demand.Tenant], q.tenantBytes[a.demand.Tenant]),
		q.order.Compare(&b.demand, &a.demand), cmp.Compare(b.startedAt, a.startedAt),
	)
}

// expireEntries leaves an entry whose attempt is in progress until that has failed.
func (q *Queue) expireEntries(now clock.Monotonic) {
	var expired []*Entry
	for _, l := range q.lanes {
		for entry := range l.listWaiting {
			if now.Sub(entry.startedAt) < q.config.Timeout {
				break
			}
			expired = append(expired, entry)
		}
	}
	for _, entry := range expired {
		q.refuseEntry(entry, entry.refusal.Resource, fmt.Sprintf("the request has waited for the gateway's --queue-timeout of %v", q.config.Timeout))
	}
}

func (l *lane) listEntries(yield func(*Entry) bool) {
	for element := l.entries.Front(); element != nil; element = element.Next() {
		if !yield(element.Value.(*Entry)) {
			return
		}
	}
}

// listWaiting omits the entries with an attempt in progress.
func (l *lane) listWaiting(yield func(*Entry) bool) {
	l.listEntries(func(entry *Entry) bool { return entry.attempt != attemptNone || yield(entry) })
}

// Flush runs the timers, and returns the time of the next.
func (q *Queue) Flush(now clock.Monotonic) clock.Monotonic {
	if len(q.lanes) == 0 {
		return clock.Never
	}
	if q.usageUpdates.Advance(now, usageInterval) {
		q.order = fairness.NewOrder(q.config.CountRunning())
		for _, l := range q.lanes {
			q.order.AddTurns(l.demand.Tenant, 0)
		}
	}
	if q.ticks.Advance(now, minProbeDelay) {
		q.expireEntries(now)
		for _, model := range q.models {
			q.startDueProbe(now, model)
		}
	}
	return q.ticks.Next
}

// Stats describes the waiting turns of one model and tier.
type Stats struct {
	Model string
	Tier  wire.Tier
	Count int
	// LongestWait and Resource are those of the oldest.
	LongestWait time.Duration
	Resource    wire.Resource
}

// ListStats omits the models and tiers without waiting turns. It also returns the sum of all sizes.
func (q *Queue) ListStats(now clock.Monotonic) (stats []Stats, byteCount int64) {
	for _, l := range q.lanes {
		index := slices.IndexFunc(stats, func(other Stats) bool { return other.Model == l.model.name && other.Tier == l.demand.Tier })
		if index < 0 {
			index, stats = len(stats), append(stats, Stats{Model: l.model.name, Tier: l.demand.Tier})
		}
		sum, oldest := &stats[index], l.getOldest()
		sum.Count += l.entries.Len()
		if wait := now.Sub(oldest.startedAt); wait >= sum.LongestWait {
			sum.LongestWait, sum.Resource = wait, oldest.refusal.Resource
		}
	}
	return stats, q.byteCount
}
