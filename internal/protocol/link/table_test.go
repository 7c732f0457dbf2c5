package link

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var testPolicy = Policy{PingInterval: 50 * time.Millisecond, Timeout: 200 * time.Millisecond}

// rejectedIndex is the Ack.Index for which a testMember returns an error.
const rejectedIndex = 99

type packet struct {
	from, to wire.MemberID
	frame    []byte
}

// testMember records what its Table reports.
type testMember struct {
	*Table[struct{}]
	cluster                   *testCluster
	epochs, ackIndices        []uint64
	lossCount, suspicionCount int
	disconnected              []wire.MemberID
	// receivesBytes is the result of IsSending.
	receivesBytes bool
}

func (m *testMember) SendFrame(to wire.MemberID, frame []byte) {
	m.cluster.packets = append(m.cluster.packets, packet{m.self, to, bytes.Clone(frame)})
}

func (m *testMember) HandleMessage(_ *Peer[struct{}], message wire.Message) error {
	switch ack, isAck := message.(*wire.Ack); {
	case !isAck:
		m.epochs = append(m.epochs, message.(*wire.Reject).Epoch)
	case ack.Index == rejectedIndex:
		return wire.ErrMalformed
	default:
		m.ackIndices = append(m.ackIndices, ack.Index)
	}
	return nil
}
func (m *testMember) Disconnect(id wire.MemberID)                 { m.disconnected = append(m.disconnected, id) }
func (m *testMember) IsSending(wire.MemberID, time.Duration) bool { return m.receivesBytes }
func (m *testMember) HandleLoss(*Peer[struct{}])                  { m.lossCount++ }
func (m *testMember) HandleSuspicion(*Peer[struct{}])             { m.suspicionCount++ }
func (m *testMember) DescribeSelf(*Peer[struct{}]) wire.Load      { return wire.Load{} }

func (m *testMember) sendEpochs(to *testMember, epochs ...uint64) {
	for _, epoch := range epochs {
		m.GetPeer(to.self).Send(&wire.Reject{Epoch: epoch})
	}
	m.Flush()
}

type testCluster struct {
	t       *testing.T
	now     clock.Monotonic
	members []*testMember
	packets []packet
	isCut   func(packet) bool
}

func newTestCluster(t *testing.T) (c *testCluster, first, second, third *testMember) {
	c = &testCluster{t: t, now: clock.Monotonic(time.Hour), isCut: func(packet) bool { return false }}
	for id := range wire.MemberID(3) {
		member := &testMember{cluster: c}
		member.Table = NewTable[struct{}](id+1, member, member)
		member.SetTime(c.now)
		c.members = append(c.members, member)
	}
	return c, c.members[0], c.members[1], c.members[2]
}

func (c *testCluster) deliverPackets() {
	for count := 0; len(c.packets) > 0; count++ {
		next, receiver := c.packets[0], c.members[c.packets[0].to-1]
		if c.packets = c.packets[1:]; c.isCut(next) {
			continue
		}
		if err := receiver.HandleFrame(next.from, next.frame); err != nil || count > 100 {
			c.t.Fatalf("frame %d gave error %v", count, err)
		}
		receiver.Flush()
	}
}

// runFor calls beforeTick and ticks every member until duration has passed.
func (c *testCluster) runFor(duration time.Duration, beforeTick func()) {
	for range duration / TickInterval {
		c.now = c.now.Add(TickInterval)
		beforeTick()
		for _, member := range c.members {
			member.SetTime(c.now)
			member.Tick()
			member.Flush()
		}
		c.deliverPackets()
	}
}

func TestMessagesArriveInOrderOrAreReportedLost(t *testing.T) {
	c, sender, receiver, _ := newTestCluster(t)
	sender.sendEpochs(receiver, 1, 2)
	sender.sendEpochs(receiver, 3)
	sender.sendEpochs(receiver, 4)
	c.packets = []packet{c.packets[0], c.packets[0], c.packets[2], c.packets[1]}
	c.deliverPackets()
	if !slices.Equal(receiver.epochs, []uint64{1, 2, 4}) || sender.lossCount != 1 || receiver.lossCount != 1 {
		t.Fatalf("received %v, with %d and %d reported losses", receiver.epochs, sender.lossCount, receiver.lossCount)
	}
}

func TestCutInEitherDirectionIsSuspected(t *testing.T) {
	for _, cutSender := range []wire.MemberID{1, 2} {
		c, watcher, watched, _ := newTestCluster(t)
		peer := watcher.GetPeer(watched.self)
		requireSuspicion := func(duration time.Duration, expected bool) {
			t.Helper()
			c.runFor(duration, func() {
				peer.Watch(testPolicy)
				watched.GetPeer(watcher.self).ScheduleFrame()
			})
			if peer.IsSuspected() != expected {
				t.Fatalf("with frames of member %d cut, suspicion is %t", cutSender, !expected)
			}
		}
		requireSuspicion(time.Second, false)
		c.isCut = func(p packet) bool { return p.from == cutSender }
		requireSuspicion(testPolicy.Timeout/2, false)
		requireSuspicion(testPolicy.Timeout/2+TickInterval, true)
		c.isCut = func(packet) bool { return false }
		requireSuspicion(testPolicy.Timeout, false)
	}
}

func TestSendingPeerIsSuspectedLater(t *testing.T) {
	for name, test := range map[string]struct {
		keepsSending bool
		lag          time.Duration
	}{"still sending": {true, maxInputLag}, "stops sending": {false, maxInputLag / 2}} {
		c, watcher, watched, _ := newTestCluster(t)
		watchPeer := func() { watcher.GetPeer(watched.self).Watch(testPolicy) }
		c.runFor(time.Second, watchPeer)
		c.isCut, watcher.receivesBytes = func(packet) bool { return true }, true
		if c.runFor(testPolicy.Timeout+test.lag-testPolicy.PingInterval, watchPeer); watcher.suspicionCount != 0 {
			t.Errorf("%s: suspected after a lag of less than %v", name, test.lag)
		}
		watcher.receivesBytes = test.keepsSending
		if c.runFor(testPolicy.PingInterval, watchPeer); watcher.suspicionCount != 1 {
			t.Errorf("%s: %d suspicions after a lag of %v, expected 1", name, watcher.suspicionCount, test.lag)
		}
	}
}

func TestOwnPauseCausesNoSuspicion(t *testing.T) {
	c, watcher, watched, _ := newTestCluster(t)
	watchPeer := func() { watcher.GetPeer(watched.self).Watch(testPolicy) }
	c.runFor(time.Second, watchPeer)
	c.now = c.now.Add(time.Minute)
	if c.runFor(time.Second, watchPeer); watcher.suspicionCount != 0 {
		t.Fatalf("%d suspicions after a pause", watcher.suspicionCount)
	}
}

func TestRefusedPeerIsSuspectedAndLaterForgotten(t *testing.T) {
	c, member, dead, _ := newTestCluster(t)
	peer := member.GetPeer(dead.self)
	if member.HandleRefused(dead.self); !peer.IsRefused() || member.suspicionCount != 1 {
		t.Fatalf("refusal caused %d suspicions", member.suspicionCount)
	}
	c.runFor(unusedTimeout+time.Second, func() {})
	if len(member.ListPeers()) != 0 || !slices.Equal(member.disconnected, []wire.MemberID{dead.self}) {
		t.Fatalf("%d peers remain, and %v were disconnected", len(member.ListPeers()), member.disconnected)
	}
}

func TestRelayCarriesBothDirections(t *testing.T) {
	c, first, relay, second := newTestCluster(t)
	c.isCut = func(p packet) bool { return p.from != relay.self && p.to != relay.self }
	first.GetPeer(second.self).RelayThrough(first.GetPeer(relay.self))
	first.sendEpochs(second, 1)
	c.deliverPackets()
	second.sendEpochs(first, 2)
	c.deliverPackets()
	if !slices.Equal(second.epochs, []uint64{1}) || !slices.Equal(first.epochs, []uint64{2}) {
		t.Fatalf("received %v and %v", second.epochs, first.epochs)
	}
}

func TestMutualRelaysDoNotLoop(t *testing.T) {
	c, first, second, destination := newTestCluster(t)
	first.GetPeer(destination.self).RelayThrough(first.GetPeer(second.self))
	second.GetPeer(destination.self).RelayThrough(second.GetPeer(first.self))
	first.sendEpochs(destination, 1)
	if c.deliverPackets(); !slices.Equal(destination.epochs, []uint64{1}) {
		t.Fatalf("received %v", destination.epochs)
	}
}

func TestOnlyShortSilencesExtendTimeout(t *testing.T) {
	idlePolicy := Policy{PingInterval: 750 * time.Millisecond, Timeout: time.Second}
	for silence, expected := range map[time.Duration]bool{300 * time.Millisecond: true, 2 * time.Second: false} {
		c, watcher, watched, _ := newTestCluster(t)
		peer := watcher.GetPeer(watched.self)
		watchPeer := func() {
			if peer.Watch(idlePolicy); !peer.IsSuspected() {
				peer.Watch(testPolicy)
			}
		}
		for range 2 {
			c.isCut = func(packet) bool { return true }
			c.runFor(silence, watchPeer)
			c.isCut = func(packet) bool { return false }
			c.runFor(time.Second, watchPeer)
		}
		if peer.IsFlapping() != expected {
			t.Errorf("IsFlapping is %t after two silences of %v", !expected, silence)
		}
	}
}

func TestLossIsReportedToBothSides(t *testing.T) {
	for _, cause := range []string{"lost frame", "rejected message"} {
		c, sender, receiver, _ := newTestCluster(t)
		sendAcks := func(indices ...uint64) {
			for _, index := range indices {
				sender.GetPeer(receiver.self).Send(&wire.Ack{UID: 1, Index: index})
			}
			sender.Flush()
		}
		sendAcks(1, 2)
		c.deliverPackets()
		sendAcks(rejectedIndex, 3)
		if cause == "rejected message" && receiver.HandleFrame(sender.self, c.packets[0].frame) == nil {
			t.Fatal("HandleFrame did not return the handler's error")
		}
		c.packets = nil
		sendAcks(4)
		c.deliverPackets()
		sendAcks(5, 6)
		c.deliverPackets()
		if !slices.Equal(receiver.ackIndices, []uint64{1, 2, 4, 5, 6}) || sender.lossCount != 1 || receiver.lossCount != 1 {
			t.Errorf("%s: received %v, with %d and %d reported losses", cause, receiver.ackIndices, sender.lossCount, receiver.lossCount)
		}
	}
}
