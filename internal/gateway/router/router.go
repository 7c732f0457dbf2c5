// Package router is a gateway's protocol state machine. It finds each session's
// owner, places new sessions, repeats requests across failovers and rejects the
// output of fenced owners. It performs no I/O and reads no clock.
package router

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/forward"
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
	// probe is used if the peer is a gateway.
	probe forwarderProbe
}

type (
	node      = link.Peer[nodeState]
	linkTable = link.Table[nodeState]
)

// isFailing reports whether other nodes are about to take over the work of peer.
func isFailing(peer *node) bool { return peer.IsSuspected() || peer.IsDegraded() }

// idSequence orders calls, permits and directory requests.
type idSequence struct{ lastID uint64 }

func (s *idSequence) allocateID() uint64 {
	s.lastID++
	return s.lastID
}

// Router is not safe for concurrent use. Call Flush after each batch of other
// calls, and again by the time that it returns.
type Router struct {
	links                 *linkTable
	network               *forward.GatewayNetwork
	forwarders            *forwarderSelector
	demands               demandPublisher
	ticks, contendedTicks link.Schedule
	// models lists what the nodes serve.
	models []string

	// These five do not use each other, and end no call.
	routes    *routeTable
	directory *directoryClient
	permits   *permitTable
	placer    *placer
	prefixes  *prefixFinder
	// Each of these three uses only the parts above it.
	calls    *dispatcher
	locator  *locator
	receiver *receiver
}

// New returns a Router for the gateway self. seed initializes its random choices.
func New(self wire.MemberID, seed uint64, environment Environment) *Router {
	r := &Router{}
	ids := &idSequence{}
	r.network = forward.NewGatewayNetwork(self, environment)
	links := link.NewTable[nodeState](self, r.network, (*linkHandler)(r))
	r.network.SetReceiver(links)
	r.links = links
	r.demands.links = links
	r.routes = &routeTable{links: links, byKey: map[string]*route{}}
	r.directory = &directoryClient{environment: environment, links: links, ids: ids, pending: map[uint64]directoryCall{}}
	r.permits = &permitTable{environment: environment, ids: ids}
	r.placer = &placer{self: self, links: links, random: rand.New(rand.NewPCG(seed, uint64(self)))}
	r.forwarders = &forwarderSelector{self: self, links: links, network: r.network, placer: r.placer}
	r.prefixes = &prefixFinder{links: links, ids: ids, lookups: map[uint64]*Call{}}
	r.calls = &dispatcher{
		environment: environment, links: links, ids: ids, routes: r.routes, directory: r.directory, permits: r.permits, placer: r.placer, prefixes: r.prefixes,
		maxInlinePayloadSize: wire.MaxInlinePayloadSize, byID: map[uint64]*Call{}, closedDeadlines: map[uint64]clock.Running{},
		abandoned: map[wire.UID]abandonedRequests{},
	}
	r.locator = &locator{self: self, links: links, routes: r.routes, directory: r.directory, permits: r.permits, placer: r.placer, calls: r.calls}
	r.receiver = &receiver{environment: environment, links: links, prefixes: r.prefixes, calls: r.calls}
	return r
}

// AddDeparted names the nodes that lost their registration before the first SetMembers. Their
// sessions are not lost while they are only silent (rule 13). It retains nodes.
func (r *Router) AddDeparted(now clock.Monotonic, nodes []*wire.Member) {
	r.links.SetTime(now)
	r.links.AddDeparted(nodes)
}

// SetMembers replaces the membership. It retains members.
func (r *Router) SetMembers(now clock.Monotonic, members []*wire.Member) {
	r.links.SetTime(now)
	r.links.SetMembers(members)
	r.prefixes.setMembers(members)
	r.placer.setMembers(members)
	r.models = listModels(members)
}

// SetRegistration records the gateway's current registration, or 0 once the
// previous one has ended.
func (r *Router) SetRegistration(registration wire.Registration) {
	r.permits.registration = registration
}

// Start begins a call. It retains request's slices until handler has a reply.
func (r *Router) Start(now clock.Monotonic, request wire.Request, handler Handler) *Call {
	return r.StartAfterSearch(now, request, new(prefix.NewSearch(request.Key, request.Signature)), handler)
}

func (r *Router) startCall(now clock.Monotonic, call *Call, search prefix.Search) *Call {
	r.links.SetTime(now)
	call.request.lookup.Search = search
	r.calls.addCall(call)
	r.prefixes.askIndexNodes(call)
	r.calls.dispatchCall(call)
	return call
}

// Pause stops the delivery of events until Resume, apart from those in transit.
func (r *Router) Pause(now clock.Monotonic, call *Call) {
	r.links.SetTime(now)
	if !call.paused {
		call.paused = true
		call.sendFlow(wire.FlowPause)
	}
}

// Resume continues after the last delivered event. isBulk is that of wire.Flow.
func (r *Router) Resume(now clock.Monotonic, call *Call, isBulk bool) {
	r.links.SetTime(now)
	if call.paused {
		call.paused, call.isBulk = false, isBulk
		call.deliveredAt = now
		call.sendFlow(wire.FlowResume)
	}
}

// Close ends call without a further use of its handler.
func (r *Router) Close(now clock.Monotonic, call *Call) {
	r.links.SetTime(now)
	if call.route != nil {
		r.calls.recordClosedCall(call)
		r.prefixes.publishDetachedHint(call)
	}
	r.calls.closeCall(call)
}

// HandleFrame processes a frame from a node or another gateway. An error means that it was malformed.
func (r *Router) HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error {
	r.links.SetTime(now)
	return r.network.HandleFrame(from, frame)
}

// HandleRefused reports that peer's address refused a connection, or that
// another incarnation answered there.
func (r *Router) HandleRefused(now clock.Monotonic, peer wire.MemberID) {
	r.links.SetTime(now)
	r.network.HandleRefused(peer)
}

// HandleDirectoryResult completes a call of Environment.CallDirectory.
func (r *Router) HandleDirectoryResult(now clock.Monotonic, result wire.DirectoryResult) {
	r.links.SetTime(now)
	if result.ID == r.permits.requestID {
		r.locator.handleRevocation(result.Err)
	} else {
		r.locator.handleResult(&result)
	}
}

// Flush runs timers and sends frames. It returns the time of the next timer.
func (r *Router) Flush(now clock.Monotonic) clock.Monotonic {
	r.links.SetTime(now)
	if r.isTickDue(now) {
		r.calls.tickOverload()
		r.calls.tickPermits()
		r.calls.expireClosedCalls()
		for _, rt := range r.routes.list {
			r.locator.tickRoute(rt)
			r.receiver.reportStalls(rt)
		}
		r.routes.removeUnusedRoutes()
		r.placer.watchPreferredNodes()
		r.demands.publishDemands()
		r.forwarders.updateForwarder(len(r.calls.byID) > 0)
		r.links.Tick()
	}
	r.receiver.releaseDoneEvents()
	r.calls.releaseWithheldCalls()
	r.links.Flush()
	return min(r.ticks.Next, r.network.Flush())
}

// GetStats returns a summary of the Router's state.
func (r *Router) GetStats() Stats {
	stats := r.receiver.stats
	stats.LookupTimeouts = r.prefixes.timeoutCount
	stats.FramesForwarded, stats.ForwarderChanges = r.network.CountForwardedFrames(), r.forwarders.changeCount
	if r.network.GetForwarder() != 0 {
		stats.ForwardedCells = 1
	}
	stats.Calls = len(r.calls.byID)
	stats.Routes = len(r.routes.list)
	stats.Peers = len(r.links.ListPeers())
	stats.Nodes = len(r.placer.nodes)
	stats.ReadyNodes = r.placer.countReadyNodes(wire.LoadReady)
	stats.NodesWithoutDirectory = r.placer.countReadyNodes(wire.LoadLacksDirectory)
	stats.PreferredNodes = len(r.placer.preferred)
	stats.IsRegistered = r.permits.registration != 0
	return stats
}

// linkHandler keeps the link.Handler methods out of the Router's API.
type linkHandler Router

func (l *linkHandler) HandleMessage(from *node, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Events:
		return l.receiver.handleEvents(from, from.GetEcho(), message)
	case *wire.Reply:
		l.receiver.handleReply(from, message)
	case *wire.RenderFailure:
		l.calls.handleRenderFailure(from, message)
	case *wire.RenderProgress:
		l.calls.handleRenderProgress(from, message)
	case *wire.PayloadFetch:
		l.calls.sendPayload(from, message)
	case *wire.Fence:
		l.locator.handleFence(from, message)
	case *wire.LookupReply:
		call := l.prefixes.handleReply(from, message)
		if call != nil {
			l.calls.dispatchCall(call)
		}
	case *wire.Offer:
		l.demands.handleOffer(from)
	case *wire.Absent:
		l.locator.handleAbsent(from, message)
	default:
		return fmt.Errorf("%T sent to a gateway: %w", message, wire.ErrMalformed)
	}
	return nil
}

// HandleLoss repeats every request to peer, which forgets this gateway's readers
// when it learns of a loss.
func (l *linkHandler) HandleLoss(peer *node) {
	l.calls.withdrawPermits(peer)
	for call := range l.routes.listCallsTo(peer) {
		l.calls.scheduleRetry(call)
	}
}

func (l *linkHandler) HandleSuspicion(*node) { l.ticks.Next = l.links.GetTime() }

func (l *linkHandler) DescribeSelf(peer *node) wire.Load {
	if peer.Member.Kind == wire.KindNode {
		return wire.Load{}
	}
	return l.forwarders.describeForwarding()
}

func (*linkHandler) AdmitRelay(_ *node, size, _ int) int { return size }
