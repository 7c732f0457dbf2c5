package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// gateway implements router.Environment.
type gateway struct {
	*process
	*router.Router
	// queue is nil without scenario.queueTimeout.
	queue *queue.Queue
	index int
	// calls maps the call IDs seen in the gateway's requests to their clients.
	calls map[uint64]*clientCall
	// fencedEpochs holds the highest epoch that the gateway has acknowledged.
	fencedEpochs map[wire.UID]uint64
	// earlierEpochs holds the frameEpoch values that the current frame has replaced.
	earlierEpochs map[*clientCall]uint64
	reader        wire.FrameReader
}

func (w *world) startGateway(index int) {
	if previous := w.gateways[index]; previous != nil {
		previous.isPoweredOff = false
	}
	g := &gateway{index: index, calls: map[uint64]*clientCall{}, fencedEpochs: map[wire.UID]uint64{}, earlierEpochs: map[*clientCall]uint64{}}
	g.process = w.newProcess(wire.Member{Kind: wire.KindGateway, Name: fmt.Sprint("gateway-", index)})
	g.Router = router.New(g.member.ID, w.random.Uint64(), g)
	if index%2 == 1 {
		g.SetMaxInlinePayloadSize(0)
	}
	if w.queueTimeout > 0 {
		g.enableQueue(w.queueTimeout)
	}
	g.machine, w.gateways[index] = g, g
}

// SetMembers also offers the Router the registered forwarders, in an order that depends on the gateway.
func (g *gateway) SetMembers(now clock.Monotonic, members []*wire.Member) {
	g.Router.SetMembers(now, members)
	var candidates []wire.MemberID
	forwarders := g.world.gateways[g.world.gatewayCount:]
	for offset := range forwarders {
		name := forwarders[(g.index+offset)%len(forwarders)].member.Name
		if index := slices.IndexFunc(members, func(member *wire.Member) bool { return member.Name == name }); index >= 0 {
			candidates = append(candidates, members[index].ID)
		}
	}
	g.SetForwarders(0, candidates)
}

// HandleFrame passes each envelope of a bundle on by itself, so that handleFrame sees one frame at a time.
func (g *gateway) HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) (err error) {
	if !wire.IsBundle(frame) || g.world.isTampered() {
		return g.handleFrame(now, from, frame)
	}
	for envelope := range listEnvelopes(from, g.member.ID, frame) {
		err = cmp.Or(g.handleFrame(now, from, envelope.Encode(wire.BeginBundle(nil, 0), from, g.member.ID)), err)
	}
	return err
}

// handleFrame notes the epoch of the events in frame, which router.Handler does
// not receive, and passes frame to the Router.
func (g *gateway) handleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error {
	for envelope := range listEnvelopes(from, g.member.ID, frame) {
		if !g.world.isTampered() && envelope.Destination == g.member.ID {
			g.world.visitMessages(&g.reader, envelope.Frame, g.noteEpoch)
		}
	}
	err := g.Router.HandleFrame(now, from, frame)
	// A done event that the Router has deferred does not belong to an older epoch's later frame.
	for call, epoch := range g.earlierEpochs {
		call.frameEpoch = max(call.frameEpoch, epoch)
	}
	clear(g.earlierEpochs)
	return err
}

func (g *gateway) noteEpoch(message wire.Message) {
	switch message := message.(type) {
	case *wire.Relay:
		g.world.visitMessages(new(wire.FrameReader), message.Frame, g.noteEpoch)
	case *wire.Events:
		if call := g.calls[message.CallID]; call != nil {
			g.earlierEpochs[call] = max(g.earlierEpochs[call], call.frameEpoch)
			call.frameEpoch = message.Epoch
		}
	}
}

// ReportStall implements router.Environment.
func (g *gateway) ReportStall(key string) {
	g.world.writeTrace("%s reports a stall of %s", g.member.Name, key)
}

// ReportPause implements router.Environment.
func (g *gateway) ReportPause(key string, epoch uint64, pause time.Duration) {
	g.world.writeTrace("%s reports a pause of %v before epoch %d of %s", g.member.Name, pause, epoch, key)
}

// crashGateway ends the gateway, whose clients resume elsewhere, and restarts it.
func (g *gateway) crashGateway(isPoweredOff bool, downtime time.Duration) {
	if g.isDead {
		return
	}
	w := g.world
	g.terminate(isPoweredOff)
	for _, call := range w.listOpenCalls() {
		if call.gateway == g {
			call.retryCall()
		}
	}
	w.scheduleEvent(downtime, func() { w.startGateway(g.index) })
}
