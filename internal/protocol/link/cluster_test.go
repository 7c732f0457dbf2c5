package link

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// rejectedEpoch is the wire.Reject.Epoch for which a testMember returns an error.
const rejectedEpoch = 99

type testPeer = Peer[struct{}]

type direction struct{ from, to wire.MemberID }

type packet struct {
	direction
	frame     []byte
	arrivesAt clock.Monotonic
}

// testCluster connects Tables by a network without delay, and logs what they report.
type testCluster struct {
	now, commandStart clock.Monotonic
	members           []*testMember
	packets           []packet
	log               strings.Builder

	policies   map[direction]Policy
	findsRelay map[direction]bool
	isCut      map[direction]bool
	isSending  map[direction]bool
	delays     map[direction]time.Duration
	samples    map[direction]detector.PathSample
}

type testMember struct {
	*Table[struct{}]
	cluster               *testCluster
	isFrozen, wasDegraded bool
	// Unless stallPeriod is 0, the member is frozen for stallDuration in each.
	stallDuration, stallPeriod time.Duration
	relayBudget                int
}

// newTestCluster returns members with the IDs 1 to len(racks). Those in the rack "gateway" are gateways.
func newTestCluster(racks []string) *testCluster {
	c := &testCluster{
		now:      clock.Monotonic(time.Hour),
		policies: map[direction]Policy{}, samples: map[direction]detector.PathSample{}, delays: map[direction]time.Duration{},
		findsRelay: map[direction]bool{}, isCut: map[direction]bool{}, isSending: map[direction]bool{},
	}
	var membership []*wire.Member
	for index, rack := range racks {
		kind := wire.KindNode
		if rack == "gateway" {
			kind = wire.KindGateway
		}
		membership = append(membership, &wire.Member{ID: wire.MemberID(index + 1), Kind: kind, Rack: rack})
	}
	for _, entry := range membership {
		member := &testMember{cluster: c, relayBudget: math.MaxInt}
		member.Table = NewTable[struct{}](entry.ID, member, member)
		member.SetTime(c.now)
		member.SetMembers(membership)
		c.members = append(c.members, member)
	}
	return c
}

func (m *testMember) writeLog(format string, arguments ...any) {
	c := m.cluster
	fmt.Fprintf(&c.log, "%v: %d %s\n", c.now.Sub(c.commandStart), m.self, fmt.Sprintf(format, arguments...))
}

func (m *testMember) SendFrame(to wire.MemberID, frame []byte) {
	c, path := m.cluster, direction{m.self, to}
	c.packets = append(c.packets, packet{path, bytes.Clone(frame), c.now.Add(c.delays[path])})
}

func (m *testMember) IsSending(peer wire.MemberID, _ time.Duration) bool {
	return m.cluster.isSending[direction{peer, m.self}]
}

func (m *testMember) SamplePath(peer wire.MemberID) detector.PathSample {
	return m.cluster.samples[direction{m.self, peer}]
}

func (m *testMember) HandleMessage(peer *testPeer, message wire.Message) error {
	epoch := message.(*wire.Reject).Epoch
	if epoch == rejectedEpoch {
		return wire.ErrMalformed
	}
	m.writeLog("receives epoch %d from %d", epoch, peer.ID)
	return nil
}

func (m *testMember) Disconnect(peer wire.MemberID)  { m.writeLog("disconnects from %d", peer) }
func (m *testMember) HandleLoss(peer *testPeer)      { m.writeLog("reports a loss with %d", peer.ID) }
func (m *testMember) HandleSuspicion(peer *testPeer) { m.writeLog("suspects %d", peer.ID) }

func (m *testMember) AdmitRelay(_ *testPeer, size, _ int) int {
	size = min(size, m.relayBudget)
	m.relayBudget -= size
	return size
}

func (m *testMember) DescribeSelf(*testPeer) wire.Load { return wire.Load{} }

func (m *testMember) runTick() {
	c := m.cluster
	m.SetTime(c.now)
	for _, other := range c.members {
		path := direction{m.self, other.self}
		if c.policies[path].Timeout == 0 {
			continue
		}
		peer := m.GetPeer(other.self)
		peer.Watch(c.policies[path])
		if c.findsRelay[path] && peer.IsSuspected() {
			peer.FindRelay(m.listOtherIDs)
		}
	}
	m.Tick()
	m.Flush()
	if m.IsDegraded() != m.wasDegraded {
		m.wasDegraded = m.IsDegraded()
		m.writeLog("degraded=%t", m.wasDegraded)
	}
}

func (m *testMember) listOtherIDs() (ids []wire.MemberID) {
	for _, other := range m.cluster.members {
		if other != m {
			ids = append(ids, other.self)
		}
	}
	return ids
}

func (c *testCluster) runFor(t *testing.T, duration time.Duration) {
	for range duration / TickInterval {
		c.now = c.now.Add(TickInterval)
		for _, member := range c.members {
			if member.stallPeriod != 0 {
				member.isFrozen = time.Duration(c.now)%member.stallPeriod < member.stallDuration
			}
			if !member.isFrozen {
				member.runTick()
			}
		}
		c.deliverPackets(t)
	}
}

// deliverPackets leaves only delayed packets, and those to frozen members, in transit.
func (c *testCluster) deliverPackets(t *testing.T) {
	var unread []packet
	for count := 0; len(c.packets) > 0; count++ {
		if count > 10000 {
			t.Fatal("frames circulate without end")
		}
		next := c.packets[0]
		c.packets = c.packets[1:]
		receiver := c.members[next.to-1]
		if c.isCut[next.direction] {
			continue
		}
		if receiver.isFrozen || next.arrivesAt > c.now {
			unread = append(unread, next)
			continue
		}
		if err := receiver.HandleFrame(next.from, next.frame); err != nil {
			receiver.writeLog("rejects a frame from %d", next.from)
		}
		receiver.Flush()
	}
	c.packets = unread
}
