package cellsim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/forward"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	fullCellNodeCount = 125
	// A fleet has gatewaysPerCell gateways for each cell, and nodeStreamCount streams on each node.
	gatewaysPerCell, nodeStreamCount = 6, 150
	tokenInterval                    = 25 * time.Millisecond
	// timeStep is the resolution of the clock, and the delay of each packet.
	timeStep = time.Millisecond
)

type packet struct {
	from, to wire.MemberID
	content  []byte
}

// stateMachine is a node or a gateway.
type stateMachine interface {
	HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error
	HandleRefused(now clock.Monotonic, peer wire.MemberID)
	Flush(now clock.Monotonic) clock.Monotonic
}

// fullCell is one cell of a fleet, with every gateway's real router.Router for it. All cells are alike, so
// its cost for a token is the fleet's.
type fullCell struct {
	t       *testing.T
	now     clock.Monotonic
	members []*cellMember // indexed by ID - 1, nodes first
	records map[string]wire.Record
	packets []packet

	packetCount, byteCount, tokenCount int
	longestGap                         time.Duration
}

// cellMember is the link.Network of one member, and the router.Environment of a gateway.
type cellMember struct {
	wire.Member
	cell    *fullCell
	machine stateMachine
	// clockOffset keeps the members' ticks and steps out of phase.
	clockOffset time.Duration
	flushAt     clock.Monotonic
	reads       []wire.DirectoryRequest
	neighbors   map[wire.MemberID]bool

	isFrozen, hasCrashed bool
}

func (m *cellMember) readClock() clock.Monotonic { return m.cell.now.Add(m.clockOffset) }

func (m *cellMember) SendFrame(to wire.MemberID, frame []byte) {
	m.neighbors[to] = true
	m.cell.packets = append(m.cell.packets, packet{m.ID, to, bytes.Clone(frame)})
}

func (*cellMember) IsSending(wire.MemberID, time.Duration) bool   { return false }
func (*cellMember) SamplePath(wire.MemberID) detector.PathSample  { return detector.PathSample{} }
func (*cellMember) Disconnect(wire.MemberID)                      {}
func (m *cellMember) CallDirectory(request wire.DirectoryRequest) { m.reads = append(m.reads, request) }
func (m *cellMember) ReportStall(key string)                      { m.cell.t.Errorf("%s stalls", key) }
func (*cellMember) ReportPause(string, uint64, time.Duration)     {}

// nodeModel speaks the real link protocol, accepts every read, and sends each reader a token in each step.
type nodeModel struct {
	records map[string]wire.Record
	network *forward.NodeNetwork
	links   *link.Table[map[uint64]*wire.Events]
	steps   link.Schedule
}

type gatewayPeer = link.Peer[map[uint64]*wire.Events]

func (n *nodeModel) HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error {
	n.links.SetTime(now)
	return n.network.HandleFrame(from, frame)
}

func (n *nodeModel) Flush(now clock.Monotonic) clock.Monotonic {
	n.links.SetTime(now)
	if n.steps.Advance(now, tokenInterval) {
		for _, peer := range n.links.ListPeers() {
			for _, events := range peer.State {
				events.FirstID++
				peer.Send(events)
			}
		}
	}
	n.links.Flush()
	n.network.Flush()
	return n.steps.Next
}

func (n *nodeModel) HandleMessage(peer *gatewayPeer, message wire.Message) error {
	if request, isRequest := message.(*wire.Request); isRequest {
		if peer.State == nil {
			peer.State = map[uint64]*wire.Events{}
		}
		peer.Send(&wire.Reply{CallID: request.CallID, Record: n.records[request.Key]})
		peer.State[request.CallID] = &wire.Events{CallID: request.CallID, Epoch: 1, FirstID: request.After, Entries: (&wire.Entry{Kind: wire.EntryToken}).Encode(nil)}
	}
	return nil
}

func (*nodeModel) DescribeSelf(*gatewayPeer) wire.Load {
	return wire.Load{Flags: wire.LoadReady, FreeSlots: 1}
}
func (*nodeModel) HandleRefused(clock.Monotonic, wire.MemberID) {}
func (*nodeModel) HandleLoss(*gatewayPeer)                      {}
func (*nodeModel) HandleSuspicion(*gatewayPeer)                 {}
func (*nodeModel) AdmitRelay(*gatewayPeer, int, int) int        { return 0 }

// stream is the router.Handler of one client.
type stream struct {
	gateway     *cellMember
	lastID      uint64
	deliveredAt clock.Monotonic
}

func (s *stream) HandleEvent(id uint64, _ *wire.Entry) {
	c := s.gateway.cell
	if id != s.lastID+1 {
		c.t.Errorf("event %d follows event %d", id, s.lastID)
	}
	if s.lastID > 0 {
		c.longestGap = max(c.longestGap, c.now.Sub(s.deliveredAt))
	}
	s.lastID, s.deliveredAt = id, c.now
	c.tokenCount++
}

func (s *stream) HandleError(code wire.Code, _ string) {
	s.gateway.cell.t.Errorf("a stream ends with %s", code)
}
func (*stream) HandleReply(*wire.Reply)      {}
func (*stream) HandleBacklog(router.Backlog) {}

// startFullCell spreads the streams over all gateways, as a round-robin balancer does.
func startFullCell(t *testing.T, cellCount int, isForwarded bool) *fullCell {
	c, random := &fullCell{t: t, now: clock.Monotonic(time.Hour), records: map[string]wire.Record{}}, rand.New(rand.NewPCG(1, 0))
	var members []*wire.Member
	for index := range fullCellNodeCount + gatewaysPerCell*cellCount {
		m := &cellMember{cell: c, clockOffset: time.Duration(random.IntN(100)) * timeStep, neighbors: map[wire.MemberID]bool{}}
		m.Member = wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindGateway, Name: fmt.Sprint("member-", index)}
		if index < fullCellNodeCount {
			m.Kind = wire.KindNode
		}
		c.members, members = append(c.members, m), append(members, &m.Member)
	}
	var cells []wire.CellID
	for id := range wire.CellID(cellCount) {
		cells = append(cells, id)
	}
	for _, m := range c.members {
		if m.Kind == wire.KindNode {
			node := &nodeModel{records: c.records, network: forward.NewNodeNetwork(m.ID, m)}
			node.links = link.NewTable(m.ID, node.network, node)
			node.network.SetReceiver(node.links)
			node.links.SetTime(m.readClock())
			node.links.SetMembers(members)
			m.machine = node
			continue
		}
		gateway := router.New(m.ID, 1, m)
		gateway.SetMembers(m.readClock(), members)
		if m.machine = gateway; isForwarded {
			gateway.SetForwarders(0, forward.ListCandidates(&m.Member, 0, cells, members))
		}
	}
	c.runOneSecond()
	for index := range fullCellNodeCount * nodeStreamCount {
		key, owner := fmt.Sprint("t/", index), index%fullCellNodeCount
		record := wire.Record{UID: wire.UID(index + 1), Epoch: 1, Owner: wire.MemberID(owner + 1)}
		for _, offset := range random.Perm(16)[:2] {
			record.Buddies = append(record.Buddies, wire.MemberID((owner+1+offset)%fullCellNodeCount+1))
		}
		c.records[key] = record
		gateway := c.members[fullCellNodeCount+random.IntN(gatewaysPerCell*cellCount)]
		gateway.machine.(*router.Router).Start(gateway.readClock(), wire.Request{Operation: wire.OperationRead, Key: key}, &stream{gateway: gateway})
	}
	c.runOneSecond()
	return c
}

// runOneSecond resets the counters, and then advances the clock.
func (c *fullCell) runOneSecond() {
	c.packetCount, c.byteCount, c.tokenCount, c.longestGap = 0, 0, 0, 0
	for _, m := range c.members {
		clear(m.neighbors)
	}
	for end := c.now.Add(time.Second); c.now < end; {
		c.now = c.now.Add(timeStep)
		packets := c.packets
		c.packets = nil
		for _, next := range packets {
			c.deliverPacket(next)
		}
		for _, m := range c.members {
			if now := m.readClock(); !m.isFrozen && (now >= m.flushAt || len(m.reads) > 0) {
				for _, read := range m.reads {
					m.machine.(*router.Router).HandleDirectoryResult(now, wire.DirectoryResult{ID: read.ID, Record: c.records[read.Key]})
				}
				m.reads = nil
				m.flushAt = m.machine.Flush(now)
			}
		}
	}
}

func (c *fullCell) deliverPacket(next packet) {
	c.packetCount++
	c.byteCount += len(next.content)
	sender, receiver := c.members[next.from-1], c.members[next.to-1]
	if receiver.hasCrashed {
		sender.machine.HandleRefused(sender.readClock(), next.to)
		sender.flushAt = 0
	} else if !receiver.isFrozen {
		if err := receiver.machine.HandleFrame(receiver.readClock(), next.from, next.content); err != nil {
			c.t.Fatal(err)
		}
		receiver.flushAt = 0
	}
}

func (c *fullCell) getPacketsPerToken() float64 {
	return float64(c.packetCount) / float64(c.tokenCount)
}

// The log has the figures of journal/fan-in.md. Its packets exclude TCP's own, and those to clients and between nodes.
func TestFanInDoesNotGrow(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, cellCount := range []int{3, 16, 80} {
		for _, isForwarded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d cells, forwarded %t", cellCount, isForwarded), func(t *testing.T) {
				if !isForwarded && !testing.Verbose() {
					t.Skip("only for the log")
				}
				t.Parallel()
				c := startFullCell(t, cellCount, isForwarded)
				c.runOneSecond()
				t.Logf("%.3f packets and %d bytes a token, %d gateways for a node, longest gap %v",
					c.getPacketsPerToken(), c.byteCount/c.tokenCount, len(c.members[0].neighbors), c.longestGap)
				expectedCount := fullCellNodeCount * nodeStreamCount * int(time.Second/tokenInterval)
				if c.tokenCount < expectedCount*99/100 || c.longestGap > tokenInterval+forward.Interval {
					t.Errorf("%d tokens are delivered with gaps of up to %v, expected %d", c.tokenCount, c.longestGap, expectedCount)
				}
				// Three cells without forwarders need 0.16.
				if isForwarded && (c.getPacketsPerToken() > 0.16 || len(c.members[0].neighbors) > gatewaysPerCell) {
					t.Error("the fan-in has grown")
				}
			})
		}
	}
}

func TestFleetLosesForwarders(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startFullCell(t, 16, true)
	var forwarders []*cellMember
	for _, m := range c.members[fullCellNodeCount:] {
		if m.machine.(*router.Router).GetStats().FramesForwarded > 0 {
			forwarders = append(forwarders, m)
		}
	}
	for index, maxGap := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond} {
		forwarders[index].isFrozen, forwarders[index].hasCrashed = true, index == 0
		c.runOneSecond()
		longestGap := c.longestGap
		c.runOneSecond()
		t.Logf("longest gap %v, then %.3f packets a token", longestGap, c.getPacketsPerToken())
		// The victims' own clients are a 96th each.
		expectedCount := fullCellNodeCount * nodeStreamCount * int(time.Second/tokenInterval) * (94 - index) / 96
		if longestGap > maxGap || c.tokenCount < expectedCount || c.getPacketsPerToken() > 0.16 {
			t.Errorf("%d tokens flow after fault %d, expected %d, and a gap of at most %v", c.tokenCount, index, expectedCount, maxGap)
		}
	}
}
