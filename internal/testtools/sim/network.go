package sim

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// redialInterval is the transport's least time between two dials of one peer.
const redialInterval = 50 * time.Millisecond

// retransmissionTimeout is that of a connection before TCP doubles it.
const retransmissionTimeout = 45 * time.Millisecond

// channel is one of the two connections between two members.
type channel int

const (
	controlChannel channel = iota
	blockChannel
	channelCount
)

// connection is the sending side of the connections to one peer.
type connection struct {
	peer *process
	// lastArrivals keeps each channel in order.
	lastArrivals [channelCount]time.Duration
	dialAt       time.Duration
	// receivedAt is when the last packet from peer arrived.
	receivedAt time.Duration
}

// networkFault disturbs the packets that it matches until its end.
type networkFault struct {
	matches func(from, to *wire.Member, kind channel) bool
	end     time.Duration
	// isStalled delays packets until after end, as TCP retransmission does.
	isStalled bool
	// isRefusing resets the connections and refuses new ones, as a firewall can.
	isRefusing bool
	// Each packet is delayed by fixedDelay, and by a random duration of up to maxDelay.
	fixedDelay, maxDelay time.Duration
	// The remaining fields are probabilities for each packet. A retransmission is a loss that TCP repairs.
	loss, retransmission, duplication, reordering, corruption float64
}

type network struct {
	faults []networkFault
	reader wire.FrameReader
	// Fuzz tests set alterFrame and alterHeader.
	alterFrame  func(frame []byte) []byte
	alterHeader func(header *wire.BlockHeader)
}

// isTampered reports whether members receive what no member has sent. They must
// then keep their local invariants, but cannot keep the promises.
func (w *world) isTampered() bool { return w.network.alterFrame != nil }

// transmission is the outcome of sending one packet.
type transmission struct {
	delay                                        time.Duration
	isLost, isDuplicated, isReordered, isCorrupt bool
}

func (w *world) drawTransmission(from, to *process, kind channel) transmission {
	t := transmission{delay: w.networkDelay + w.drawOffset(w.networkDelay)}
	for index := range w.network.faults {
		fault := &w.network.faults[index]
		if w.now >= fault.end || !fault.matches(&from.member, &to.member, kind) {
			continue
		}
		if t.delay += fault.fixedDelay + w.drawOffset(fault.maxDelay+1); fault.isStalled {
			t.delay = max(t.delay, fault.end-w.now+w.drawOffset(200*time.Millisecond))
		}
		for timeout := retransmissionTimeout; fault.retransmission > 0 && timeout < time.Minute && w.drawBool(fault.retransmission); timeout *= 2 {
			t.delay += timeout
		}
		t.isLost = t.isLost || w.drawBool(fault.loss)
		t.isDuplicated = t.isDuplicated || w.drawBool(fault.duplication)
		t.isReordered = t.isReordered || w.drawBool(fault.reordering)
		t.isCorrupt = t.isCorrupt || w.drawBool(fault.corruption)
	}
	return t
}

func (w *world) isRefusing(from, to *process) bool {
	return slices.ContainsFunc(w.network.faults, func(fault networkFault) bool {
		return fault.isRefusing && w.now < fault.end && fault.matches(&from.member, &to.member, controlChannel)
	})
}

// connectPeer returns the connection to a peer, which it adds if necessary.
func (p *process) connectPeer(id wire.MemberID) *connection {
	if p.connections[id] == nil {
		p.connections[id] = &connection{peer: p.world.processes[id]}
	}
	return p.connections[id]
}

// sendPacket calls receive as an input of the peer with id, unless the packet is lost.
func (p *process) sendPacket(id wire.MemberID, kind channel, size int, receive func(now clock.Monotonic, peer *process, isCorrupt bool)) {
	if member, _ := p.members.FindMember(id); p.connections[id] == nil && member == nil {
		return // the address is unknown
	}
	w, c := p.world, p.connectPeer(id)
	if c.peer.isDead || w.isRefusing(p, c.peer) {
		if kind == controlChannel {
			p.redial(c)
		}
		return
	}
	t := w.drawTransmission(p, c.peer, kind)
	if w.checkLinkBudget(p, c.peer, size, t.isLost); t.isLost {
		w.writeTrace("%s>%s packet lost on channel %d", p.member.Name, c.peer.member.Name, kind)
		return
	}
	t.delay = c.peer.passHostQueue(p.passHostQueue(0, size), size) + t.delay
	if !t.isReordered {
		t.delay = max(t.delay, c.lastArrivals[kind]-w.now)
		c.lastArrivals[kind] = w.now + t.delay
	}
	source, isCorrupt := uint64(p.member.ID)*uint64(channelCount)+uint64(kind), t.isCorrupt
	deliver := func(now clock.Monotonic) {
		c.peer.connectPeer(p.member.ID).receivedAt = w.now
		receive(now, c.peer, isCorrupt)
	}
	c.peer.scheduleInput(t.delay, source, deliver)
	if t.isDuplicated {
		c.peer.scheduleInput(t.delay+w.drawDuration(time.Microsecond, time.Second), source, deliver)
	}
}

// passHostQueue returns the delay of a packet of size bytes that has already been delayed by delay.
func (p *process) passHostQueue(delay time.Duration, size int) time.Duration {
	if p.byteRate == 0 {
		return delay
	}
	now := p.world.now
	p.queueEnd = max(p.queueEnd, now) + time.Duration(float64(size)/p.byteRate*float64(time.Second))
	return max(delay, p.queueEnd-now)
}

// redial reports a refusal by the peer, if its machine is reachable.
func (p *process) redial(c *connection) {
	w := p.world
	if c.dialAt > w.now || c.peer.isPoweredOff {
		return
	}
	c.dialAt = max(w.now, c.dialAt+redialInterval)
	request, response := w.drawTransmission(p, c.peer, controlChannel), w.drawTransmission(c.peer, p, controlChannel)
	if !request.isLost && !response.isLost {
		p.scheduleInput(c.dialAt-w.now+max(request.delay, response.delay), localSource, func(now clock.Monotonic) {
			p.machine.HandleRefused(now, c.peer.member.ID)
		})
	}
}

// SendFrame implements link.Network.
func (p *process) SendFrame(id wire.MemberID, frame []byte) {
	w := p.world
	frame = bytes.Clone(frame)
	if w.isTampered() {
		frame = w.network.alterFrame(frame)
	} else {
		for envelope := range listEnvelopes(p.member.ID, id, frame) {
			if envelope.Source == p.member.ID {
				w.visitMessages(&w.network.reader, envelope.Frame, func(message wire.Message) { w.observeMessage(p, w.processes[envelope.Destination], message) })
			}
		}
	}
	if w.observer != nil {
		w.observer.recordFrame(p.member.ID, id, frame)
	}
	p.sendPacket(id, controlChannel, len(frame), func(now clock.Monotonic, peer *process, _ bool) {
		handleFrame := func(now clock.Monotonic) {
			if err := peer.machine.HandleFrame(now, p.member.ID, frame); err != nil {
				w.failCheck("malformed frame", "%s to %s: %v", p.member.Name, peer.member.Name, err)
			}
		}
		if peer.messageDuration == 0 {
			handleFrame(now)
			return
		}
		peer.busyUntil = max(peer.busyUntil, w.now) + peer.messageDuration
		for envelope := range listEnvelopes(p.member.ID, id, frame) {
			w.visitMessages(&w.network.reader, envelope.Frame, func(wire.Message) { peer.busyUntil += peer.messageDuration })
		}
		delay := peer.busyUntil - w.now
		peer.scheduleInput(delay, localSource, func(now clock.Monotonic) {
			peer.machine.RecordSchedulingDelay(delay)
			handleFrame(now)
		})
	})
}

// IsSending implements link.Network. It ignores a cut of the outgoing direction,
// as the transport must if a proxy makes that cut.
func (p *process) IsSending(id wire.MemberID, period time.Duration) bool {
	c := p.connections[id]
	return c != nil && c.receivedAt > 0 && p.world.now-c.receivedAt < period
}

// SamplePath implements link.Network. It reports the mean delay and loss that faults add.
func (p *process) SamplePath(id wire.MemberID) (sample detector.PathSample) {
	c := p.connections[id]
	if c == nil || c.peer == nil {
		return sample
	}
	sample.SentPackets = 100
	for _, fault := range p.world.network.faults {
		if p.world.now >= fault.end {
			continue
		}
		isOutgoing := fault.matches(&p.member, &c.peer.member, controlChannel)
		if isOutgoing {
			sample.LostPackets += int(100 * fault.retransmission)
		}
		if isOutgoing || fault.matches(&c.peer.member, &p.member, controlChannel) {
			sample.Delay += fault.fixedDelay + fault.maxDelay/2
		}
	}
	return sample
}

// Disconnect implements link.Network.
func (p *process) Disconnect(id wire.MemberID) { delete(p.connections, id) }

// listEnvelopes yields the envelopes of a bundle, or one that holds any other frame.
func listEnvelopes(sender, receiver wire.MemberID, frame []byte) iter.Seq[wire.Envelope] {
	return func(yield func(wire.Envelope) bool) {
		envelope := wire.Envelope{Source: sender, Destination: receiver, Frame: frame}
		if !wire.IsBundle(frame) {
			yield(envelope)
			return
		}
		for reader := wire.NewBundleReader(frame, sender, receiver); reader.ReadEnvelope(&envelope); {
			if !yield(envelope) {
				return
			}
		}
	}
}

// visitMessages ignores the empty frame of a refusal.
func (w *world) visitMessages(reader *wire.FrameReader, frame []byte, visit func(wire.Message)) {
	if len(frame) == 0 {
		return
	}
	_, err := reader.ReadHeader(frame)
	for err == nil {
		var message wire.Message
		if message, err = reader.ReadMessage(); message == nil {
			break
		}
		visit(message)
	}
	if err != nil {
		w.failCheck("malformed frame", "%v", err)
	}
}
