package router

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A lookup waits firstAnswerTimeout for one of an anchor's index nodes, and then
	// secondAnswerTimeout for the other, which matters if the first has just started.
	firstAnswerTimeout  = 250 * time.Millisecond
	secondAnswerTimeout = link.TickInterval
	// The first round also waits for as long as a miss would cost at typicalPrefillRate, in bytes
	// a second, up to maxExtraWait.
	typicalPrefillRate = 32 << 10
	maxExtraWait       = 750 * time.Millisecond
)

// prefixFinder owns the exchange with index nodes: the lookups before a create, and the hints after it.
type prefixFinder struct {
	links *linkTable
	ids   *idSequence

	ring prefix.Ring
	// lookups holds the calls that wait for index nodes, by wire.Lookup.ID.
	lookups      map[uint64]*Call
	timeoutCount uint64
}

// lookup is a create's search for the sessions that hold a prefix of its input.
type lookup struct {
	prefix.Search
	// unanswered lists the index nodes for which the call waits, until deadline.
	unanswered []*node
	deadline   clock.Running
	// extraWait is the part of the round's time that depends on the input's length. It also applies to
	// an index node that has just become suspected, because both may only lack CPU.
	extraWait time.Duration
	// id is that of the latest wire.Lookup.
	id uint64
}

func (l *lookup) isWaiting() bool { return len(l.unanswered) > 0 }

func (l *lookup) mayAnswer(peer *node) bool {
	return !peer.IsSuspected() || (!peer.IsRefused() && peer.GetSuspicionAge() < l.extraWait)
}

func (c *Call) awaitsLookup() bool { return !c.isAccepted() && c.request.lookup.isWaiting() }

func (f *prefixFinder) setMembers(members []*wire.Member) { f.ring = prefix.NewRing(members) }

func (f *prefixFinder) cancelLookup(call *Call) {
	if call.awaitsLookup() {
		delete(f.lookups, call.request.lookup.id)
	}
}

// askIndexNodes ends the current round of the call's lookup, and starts the next, if any.
func (f *prefixFinder) askIndexNodes(call *Call) {
	l := &call.request.lookup
	delete(f.lookups, l.id)
	l.unanswered = nil
	for anchor := l.TakeAnchor(); anchor != 0; anchor = l.TakeAnchor() {
		if l.extraWait = 0; l.id == 0 {
			l.extraWait = min(time.Duration(l.GetInputSize())*time.Second/typicalPrefillRate, maxExtraWait)
		}
		l.id = f.ids.allocateID()
		l.deadline = f.links.GetRunTime().Add(firstAnswerTimeout + l.extraWait)
		for _, id := range f.ring.ListIndexNodes(anchor) {
			peer := f.links.GetPeer(id)
			peer.Send(l.NewLookup(l.id)) // the answer of a suspected node ends the suspicion
			if l.mayAnswer(peer) {
				l.unanswered = append(l.unanswered, peer)
			}
		}
		if l.isWaiting() {
			f.lookups[l.id] = call
			return
		}
	}
}

// handleReply returns the call whose round of lookups reply has ended, or nil.
func (f *prefixFinder) handleReply(from *node, reply *wire.LookupReply) *Call {
	call := f.lookups[reply.ID]
	if call == nil {
		return nil
	}
	l := &call.request.lookup
	l.AddMatches(reply.Matches)
	l.unanswered = slices.DeleteFunc(l.unanswered, func(peer *node) bool { return peer == from })
	l.deadline = min(l.deadline, f.links.GetRunTime().Add(secondAnswerTimeout))
	if l.isWaiting() && !l.HasContinuation() {
		return nil
	}
	f.askIndexNodes(call)
	return call
}

// tickLookup gives up on the index nodes that have failed or are late.
func (f *prefixFinder) tickLookup(call *Call) {
	if !call.awaitsLookup() {
		return
	}
	l := &call.request.lookup
	l.unanswered = slices.DeleteFunc(l.unanswered, func(peer *node) bool { return !l.mayAnswer(peer) })
	if !l.isWaiting() || f.links.GetRunTime() >= l.deadline {
		f.timeoutCount++
		f.askIndexNodes(call)
	}
	for _, peer := range l.unanswered {
		peer.Watch(activePolicy)
	}
}
