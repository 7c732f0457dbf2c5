// Package router is a gateway's protocol state machine. It finds each session's
// owner, places new sessions, repeats requests across failovers and rejects the
// output of fenced owners. It performs no I/O and reads no clock.
package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var (
	// activePolicy applies to nodes that serve a call. Its pings also renew
	// wire.GatewayLease.
	activePolicy = link.Policy{PingInterval: 150 * time.Millisecond, Timeout: 400 * time.Millisecond}
	// idlePolicy keeps the preferred nodes connected and their load known.
	idlePolicy = link.Policy{PingInterval: 500 * time.Millisecond, Timeout: 1500 * time.Millisecond}
)

type nodeState struct {
	// permits holds the numbers of the unanswered creates sent to the node, in order.
	permits []uint64
	// createTimes holds the times at which the latest creates were sent, in order.
	createTimes []clock.Monotonic
}

type node = link.Peer[nodeState]

// Router is not safe for concurrent use. Call Flush after each batch of other
// calls, and again by the time that it returns.
type Router struct {
	self        wire.MemberID
	environment Environment
	links       *link.Table[nodeState]
	random      *rand.Rand

	now    clock.Monotonic
	ticks  link.Schedule
	lastID uint64 // orders calls, permits and directory requests

	nodes     []*wire.Member // the preferred ones first
	preferred []*node

	calls             map[uint64]*Call
	routes            map[string]*route
	routeList         []*route
	cache             recordCache
	directoryCalls    map[uint64]directoryCall
	directoryFailedAt clock.Running
	permits           permitState

	// ring is empty unless the gateway speaks wire.PrefixVersion.
	ring                prefix.Ring
	speaksPrefixVersion bool
	// lookups holds the calls that wait for index nodes, by wire.Lookup.ID.
	lookups map[uint64]*Call

	entry wire.Entry
	stats Stats
}

// New returns a Router for the gateway self. seed initializes its random choices.
func New(self wire.MemberID, seed uint64, environment Environment) *Router {
	r := &Router{
		self:           self,
		environment:    environment,
		random:         rand.New(rand.NewPCG(seed, uint64(self))),
		calls:          map[uint64]*Call{},
		lookups:        map[uint64]*Call{},
		routes:         map[string]*route{},
		directoryCalls: map[uint64]directoryCall{},
	}
	r.speaksPrefixVersion = true
	r.links = link.NewTable[nodeState](self, environment, (*linkHandler)(r))
	return r
}

func (r *Router) setTime(now clock.Monotonic) {
	r.now = now
	r.links.SetTime(now)
}

func (r *Router) allocateID() uint64 {
	r.lastID++
	return r.lastID
}

// SetMembers replaces the membership. It retains members.
func (r *Router) SetMembers(now clock.Monotonic, members []*wire.Member) {
	r.setTime(now)
	r.links.SetMembers(members)
	r.updateRing(members)
	nodes, preferredCount := placement.SelectPreferredNodes(r.self, members)
	r.nodes, r.preferred = nodes, nil
	for _, member := range nodes[:preferredCount] {
		r.preferred = append(r.preferred, r.links.GetPeer(member.ID))
	}
}

// HandleFrame processes a frame from a node. An error means that it was malformed.
func (r *Router) HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error {
	r.setTime(now)
	return r.links.HandleFrame(from, frame)
}

// HandleRefused reports that peer's address refused a connection, or that
// another incarnation answered there.
func (r *Router) HandleRefused(now clock.Monotonic, peer wire.MemberID) {
	r.setTime(now)
	r.links.HandleRefused(peer)
}

// Flush runs timers and sends frames. It returns the time of the next timer.
func (r *Router) Flush(now clock.Monotonic) clock.Monotonic {
	r.setTime(now)
	if r.ticks.Advance(now, link.TickInterval) {
		r.tickPermits()
		for _, rt := range r.routeList {
			if len(rt.calls) > 0 {
				r.tickRoute(rt)
			}
		}
		r.routeList = slices.DeleteFunc(r.routeList, r.removeUnusedRoute)
		for _, peer := range r.preferred {
			if peer.Load.Has(wire.LoadReady) {
				peer.Watch(idlePolicy)
			} else {
				peer.Watch(activePolicy)
			}
		}
		r.links.Tick()
	}
	r.links.Flush()
	return r.ticks.Next
}

// GetStats returns a summary of the Router's state.
func (r *Router) GetStats() Stats {
	stats := r.stats
	stats.Calls, stats.Routes = len(r.calls), len(r.routes)
	stats.Peers, stats.PreferredNodes = len(r.links.ListPeers()), len(r.preferred)
	stats.IsRegistered = r.permits.registration != 0
	for _, peer := range r.preferred {
		if peer.IsReachable() && peer.Load.Has(wire.LoadReady) {
			stats.ReadyNodes++
		}
	}
	return stats
}

// linkHandler keeps the link.Handler methods out of the Router's API.
type linkHandler Router

func (l *linkHandler) HandleMessage(from *node, message wire.Message) error {
	r := (*Router)(l)
	switch message := message.(type) {
	case *wire.Events:
		return r.handleEvents(from, message)
	case *wire.Reply:
		r.handleReply(from, message)
	case *wire.Fence:
		r.handleFence(from, message)
	case *wire.LookupReply:
		r.handleLookupReply(from, message)
	case *wire.Absent:
		r.handleAbsent(from, message)
	default:
		return fmt.Errorf("%T sent to a gateway: %w", message, wire.ErrMalformed)
	}
	return nil
}

// HandleLoss repeats every request to peer, which forgets this gateway's readers
// when it learns of a loss.
func (l *linkHandler) HandleLoss(peer *node) {
	r := (*Router)(l)
	r.withdrawPermits(peer)
	for _, rt := range r.routeList {
		for _, call := range rt.calls {
			if call.target == peer {
				r.scheduleRetry(call)
			}
		}
	}
}

func (l *linkHandler) HandleSuspicion(*node) { l.ticks.Next = l.now }

func (*linkHandler) DescribeSelf(*node) wire.Load { return wire.Load{} }

func (*linkHandler) AdmitsRelay(*node, int) bool { return true }
