package queue

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// The time between a model's probes doubles within these bounds until one succeeds.
	minProbeDelay = link.TickInterval
	maxProbeDelay = 250 * time.Millisecond
	// maxProbeWait bounds the time for which a slow probe delays the next.
	maxProbeWait = time.Second
	// maxRetryDelay bounds the time for which probes pass over a turn whose refusal need not apply to the others.
	maxRetryDelay = 2 * time.Second
	// maxAffinityDepth is the number of waiting turns among which an offer prefers one whose context its node has.
	maxAffinityDepth = 256
	// A conversation of holderWaitBytes or more takes no other node's slot for maxHolderWait, and a shorter one in proportion.
	holderWaitBytes = 256 << 10
	maxHolderWait   = time.Second
	// maxOfferAttempts bounds the turns that try one offer.
	maxOfferAttempts = 4
	// demandInterval is how long a result of ListDemands is reused.
	demandInterval = 50 * time.Millisecond
)

type attemptKind uint8

const (
	attemptNone attemptKind = iota
	attemptFirst
	attemptOffered
	attemptProbe
)

// shortage is a refusal that also applies to each new session with at most tier and at least weight.
type shortage struct {
	resource wire.Resource
	tier     wire.Tier
	weight   uint64
}

// modelQueue is the state of a model for which turns wait.
type modelQueue struct {
	name                     string
	entryCount, unboundCount int
	// shortage is that of the last refusal of an unbound entry.
	shortage   shortage
	probeAt    clock.Monotonic
	probeDelay time.Duration
	// probeCount counts the probes in progress.
	probeCount int
}

func (m *modelQueue) countEntry(entry *Entry, sign int) {
	if m.entryCount += sign; !entry.isBound {
		m.unboundCount += sign
	}
}

func (m *modelQueue) predictsRefusal(entry *Entry) bool {
	return m.unboundCount > 0 && entry.demand.Tier <= m.shortage.tier && entry.weight >= m.shortage.weight
}

// hastenProbe follows a sign of unused capacity.
func (m *modelQueue) hastenProbe(now clock.Monotonic) { m.probeAt, m.probeDelay = now, minProbeDelay }

// awaitsHolder reports whether a conversation should still wait for the node that has its context.
func (e *Entry) awaitsHolder(now clock.Monotonic) bool {
	return !e.isBound && e.holder != 0 && now.Sub(e.startedAt) < maxHolderWait*time.Duration(min(e.weight, holderWaitBytes))/holderWaitBytes
}

// handleRefusal ends the attempt of entry, which is queued. If it had an offer, another session of that node
// may have a buddy with capacity.
func (q *Queue) handleRefusal(now clock.Monotonic, entry *Entry, refusal *wire.Reply) {
	model, wasProbe := entry.lane.model, entry.attempt == attemptProbe
	if entry.recordRefusal(now, refusal); wasProbe {
		model.probeCount--
	}
	if entry.offer.node == nil {
		return
	}
	if wasProbe {
		q.startAttempt(entry, attemptOffered)
		return
	}
	next := offer{entry.offer.node, entry.offer.refusalCount + 1}
	entry.offer = offer{}
	if !entry.isBound || next.refusalCount == maxOfferAttempts || !q.useOffer(now, next) {
		model.hastenProbe(now)
	}
}

func (e *Entry) recordRefusal(now clock.Monotonic, refusal *wire.Reply) {
	model := e.lane.model
	model.countEntry(e, -1)
	e.attempt, e.refusal, e.isBound = attemptNone, refusal, refusal.Record.Exists()
	e.holder = cmp.Or(refusal.Record.Owner, refusal.Holder, e.holder)
	model.countEntry(e, 1)
	if !e.isBound {
		model.shortage = shortage{resource: refusal.Resource, tier: e.demand.Tier}
	}
	if !e.isBound && refusal.Resource.DependsOnSize() {
		model.shortage.weight = e.weight
	}
	if e.isBound || refusal.Resource.DependsOnSize() {
		e.retryDelay = min(max(2*e.retryDelay, minProbeDelay), maxRetryDelay)
		e.retryAt = now.Add(e.retryDelay)
	}
}

// finishEntry removes entry if it is queued, and passes on the capacity that its attempt has found or left unused.
func (q *Queue) finishEntry(now clock.Monotonic, entry *Entry, isAdmitted bool) {
	if !entry.IsQueued() {
		return
	}
	model := entry.lane.model
	q.removeEntry(entry)
	if entry.attempt == attemptProbe {
		model.probeCount--
	}
	if entry.attempt == attemptProbe && entry.offer.node != nil && q.useOffer(now, entry.offer) {
		return
	}
	if entry.attempt == attemptProbe || (entry.attempt == attemptOffered && !isAdmitted) {
		model.hastenProbe(now)
		q.startProbe(now, model)
	}
	if entry.attempt == attemptProbe && isAdmitted {
		q.startProbe(now, model)
	}
}

func (q *Queue) startAttempt(entry *Entry, kind attemptKind) {
	var offerer wire.Offerer
	if entry.attempt = kind; kind == attemptOffered {
		offerer = wire.Offerer{Cell: entry.offer.node.Cell, Node: entry.offer.node.ID}
	} else {
		entry.lane.model.probeCount++
	}
	q.order.AddTurns(entry.demand.Tenant, 1)
	entry.handler.StartAttempt(offerer)
}

func compareLanes(a, b *lane) int {
	if order := a.rank.Compare(b.rank); order != 0 {
		return order
	}
	return cmp.Compare(a.getOldest().startedAt, b.getOldest().startedAt)
}

// listLanes iterates over the lanes in their order. Most callers need only the first, which takes no sort.
func (q *Queue) listLanes(yield func(*lane) bool) {
	if len(q.lanes) == 0 {
		return
	}
	for _, l := range q.lanes {
		l.rank = q.order.GetRank(&l.demand)
	}
	first := slices.MinFunc(q.lanes, compareLanes)
	if !yield(first) {
		return
	}
	slices.SortFunc(q.lanes, compareLanes)
	for _, l := range q.lanes {
		if l != first && !yield(l) {
			return
		}
	}
}

func (q *Queue) startDueProbe(now clock.Monotonic, model *modelQueue) {
	if now >= model.probeAt && (model.probeCount == 0 || now.Sub(model.probeAt) >= maxProbeWait) {
		model.probeAt = now.Add(model.probeDelay)
		model.probeDelay = min(2*model.probeDelay, maxProbeDelay)
		q.startProbe(now, model)
	}
}

// startProbe sends the first turn of model whose last refusal is not too recent. A turn that is too large for the free
// capacity is thus passed by smaller ones, but by no new session of a lower tier.
func (q *Queue) startProbe(now clock.Monotonic, model *modelQueue) {
	minTier := wire.TierFlex
	for l := range q.listLanes {
		if l.model != model {
			continue
		}
		for entry := range l.listWaiting {
			if now >= entry.retryAt && !entry.awaitsHolder(now) && (entry.isBound || l.demand.Tier >= minTier) {
				q.startAttempt(entry, attemptProbe)
				return
			}
			if !entry.isBound {
				minTier = max(minTier, l.demand.Tier)
			}
		}
	}
}

// offer is a wire.Offer of node, which refusalCount turns have failed to use.
type offer struct {
	node         *wire.Member
	refusalCount int
}

// HandleOffer sends the first turn that node could run, and reports whether there is one.
func (q *Queue) HandleOffer(now clock.Monotonic, node *wire.Member) (isUsed bool) {
	if isUsed = q.useOffer(now, offer{node: node}); !isUsed {
		q.demands = demandCache{}
	}
	return isUsed
}

func (q *Queue) useOffer(now clock.Monotonic, o offer) (isUsed bool) {
	for l := range q.listLanes {
		if entry := l.selectEntry(now, o); entry != nil {
			if entry.offer = o; entry.attempt == attemptNone {
				q.startAttempt(entry, attemptOffered)
			}
			return true
		}
	}
	return false
}

// selectEntry returns the entry of l for o, or nil. One whose context is on the offering node saves a copy. One
// whose probe is in progress keeps its position, and uses o if that is refused.
func (l *lane) selectEntry(now clock.Monotonic, o offer) (first *Entry) {
	isServed, depth := slices.Contains(o.node.Models, l.model.name), 0
	for entry := range l.listEntries {
		if entry.offer.node != nil || (o.refusalCount > 0 && now < entry.retryAt) {
			continue
		}
		if entry.holder == o.node.ID {
			return entry
		}
		if first == nil && isServed && !entry.isBound && !entry.awaitsHolder(now) {
			first = entry
		}
		if depth++; first != nil && (first.holder == 0 || depth >= maxAffinityDepth) {
			break
		}
	}
	return first
}

type demandCache struct {
	demands   []router.Demand
	expiresAt clock.Monotonic
}

// ListDemands returns the first waiting turn of each model, and of each node to which turns are bound, in their order.
// The caller must not modify the result.
func (q *Queue) ListDemands(now clock.Monotonic) []router.Demand {
	if len(q.lanes) == 0 {
		return nil
	}
	if now < q.demands.expiresAt {
		return q.demands.demands
	}
	q.demands = demandCache{expiresAt: now.Add(demandInterval)}
	isListed := map[router.Demand]bool{}
	for l := range q.listLanes {
		for entry := range l.listEntries {
			if entry.offer.node != nil {
				continue
			}
			demand := router.Demand{Model: entry.model}
			if entry.isBound {
				demand = router.Demand{Node: entry.holder}
			}
			if !isListed[demand] {
				isListed[demand] = true
				demand.Demand = l.demand
				q.demands.demands = append(q.demands.demands, demand)
			}
			if l.model.unboundCount == l.model.entryCount {
				break
			}
		}
	}
	return q.demands.demands
}
