package forward_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/forward"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const nodeID, gatewayID, forwarderID, secondForwarderID wire.MemberID = 1, 11, 12, 13

// world delivers packets at once. Its log has a line for each packet, and each call of a receiver.
type world struct {
	t       *testing.T
	now     clock.Monotonic
	members map[wire.MemberID]*member
	log     []string
}

// member is the link.Network below a network under test, and the forward.Receiver above it.
type member struct {
	link.Network
	wire.Member
	world   *world
	gateway *forward.GatewayNetwork
	network interface {
		link.Network
		HandleFrame(from wire.MemberID, frame []byte) error
	}
	flush func()
}

func (m *member) SendFrame(to wire.MemberID, frame []byte) {
	m.world.log = append(m.world.log, fmt.Sprintf("%d>%d", m.ID, to))
	if err := m.world.members[to].network.HandleFrame(m.ID, bytes.Clone(frame)); err != nil {
		m.world.t.Error(err)
	}
}

func (m *member) record(action string, peer wire.MemberID) {
	m.world.log = append(m.world.log, fmt.Sprintf("%d %s %d", m.ID, action, peer))
}

func (m *member) HandleFrame(source wire.MemberID, _ []byte) error {
	m.record("hears", source)
	return nil
}

func (m *member) HandleRefused(peer wire.MemberID)         { m.record("is refused by", peer) }
func (m *member) Disconnect(peer wire.MemberID)            { m.record("disconnects", peer) }
func (m *member) FindMember(id wire.MemberID) *wire.Member { return &m.world.members[id].Member }
func (m *member) GetTime() clock.Monotonic                 { return m.world.now }

func newWorld(t *testing.T) *world {
	w := &world{t: t, now: clock.Monotonic(time.Hour), members: map[wire.MemberID]*member{}}
	for _, id := range []wire.MemberID{nodeID, gatewayID, forwarderID, secondForwarderID} {
		m := &member{Member: wire.Member{ID: id, Kind: wire.KindNode}, world: w}
		if w.members[id] = m; id < gatewayID {
			network := forward.NewNodeNetwork(id, m)
			network.SetReceiver(m)
			m.network, m.flush = network, network.Flush
			continue
		}
		m.gateway = forward.NewGatewayNetwork(id, m)
		m.gateway.SetReceiver(m)
		m.Kind, m.network, m.flush = wire.KindGateway, m.gateway, func() { m.gateway.Flush() }
	}
	w.members[gatewayID].gateway.SetForwarder(forwarderID)
	return w
}

func (w *world) sendFrame(from, to wire.MemberID, messages ...wire.Message) {
	w.now++
	frame := (&wire.Header{SentAt: w.now}).Encode(nil)
	for _, message := range messages {
		frame = wire.EncodeMessage(frame, message)
	}
	w.members[from].network.SendFrame(to, frame)
}

// expectAfter advances the clock by duration, flushes all members, and compares and clears the log.
func (w *world) expectAfter(duration time.Duration, expected ...string) {
	w.t.Helper()
	w.now = w.now.Add(duration)
	for range 2 {
		for _, id := range slices.Sorted(maps.Keys(w.members)) {
			w.members[id].flush()
		}
	}
	if !slices.Equal(w.log, expected) {
		w.t.Fatalf("the log is %q, expected %q", w.log, expected)
	}
	w.log = nil
}

func (w *world) openRoute() {
	w.t.Helper()
	w.sendFrame(gatewayID, nodeID, &wire.Request{})
	w.expectAfter(0, "11>12", "12>1", "1 hears 11")
	w.sendFrame(nodeID, gatewayID, &wire.Events{})
	w.expectAfter(0, "1>12", "12>11", "11 hears 1") // An answer does not wait.
}

func TestEventsAndPingsShareBundles(t *testing.T) {
	w := newWorld(t)
	w.openRoute()
	w.sendFrame(nodeID, gatewayID)
	w.expectAfter(0)
	w.sendFrame(nodeID, gatewayID, &wire.Events{})
	w.expectAfter(0, "1>12")
	w.sendFrame(nodeID, gatewayID, &wire.Events{})
	w.expectAfter(0, "1>12")
	w.expectAfter(forward.Interval, "12>11", "11 hears 1", "11 hears 1", "11 hears 1")

	w.sendFrame(nodeID, gatewayID)
	w.expectAfter(link.TickInterval, "1>12")
	w.sendFrame(nodeID, gatewayID, &wire.Fence{})
	w.expectAfter(0, "1>12", "12>11", "11 hears 1", "11 hears 1")
}

func TestNodeFollowsLatestPath(t *testing.T) {
	w := newWorld(t)
	w.expectAfter(0)
	w.sendFrame(gatewayID, nodeID) // The first forwarder holds this frame.
	w.members[gatewayID].gateway.SetForwarder(secondForwarderID)
	w.sendFrame(gatewayID, nodeID, &wire.Request{})
	w.expectAfter(0, "11>12", "11>13", "13>1", "1 hears 11")
	w.expectAfter(forward.Interval, "12>1", "1 hears 11")
	w.sendFrame(nodeID, gatewayID, &wire.Reply{})
	w.expectAfter(0, "1>13", "13>11", "11 hears 1")

	w.expectAfter(2 * time.Second)
	w.sendFrame(nodeID, gatewayID, &wire.Fence{})
	w.expectAfter(0, "1>11", "11 hears 1")
}

func TestRefusalsPassForwarder(t *testing.T) {
	w := newWorld(t)
	w.openRoute()
	w.members[forwarderID].gateway.HandleRefused(gatewayID)
	w.expectAfter(forward.Interval, "12 is refused by 11", "12>1", "1 is refused by 11")
	w.members[forwarderID].gateway.HandleRefused(nodeID)
	w.expectAfter(forward.Interval, "12 is refused by 1")

	w.openRoute()
	w.members[forwarderID].gateway.HandleRefused(nodeID)
	w.expectAfter(forward.Interval, "12 is refused by 1", "12>11", "11 is refused by 1")
}

func TestConnectionLastsWhileItCarriesBundles(t *testing.T) {
	w := newWorld(t)
	w.openRoute()
	w.members[forwarderID].network.Disconnect(nodeID)
	w.expectAfter(time.Second)
	w.expectAfter(10*time.Second, "1 disconnects 12", "11 disconnects 12", "12 disconnects 11", "12 disconnects 1")
}

func TestTruncatedBundleIsMalformed(t *testing.T) {
	envelope := wire.Envelope{Source: gatewayID, Destination: nodeID, Frame: []byte("frame")}
	start := wire.BeginBundle(nil, 0)
	bundle := envelope.Encode(start, forwarderID, secondForwarderID)
	for size := 1; size < len(bundle); size++ {
		for _, id := range []wire.MemberID{nodeID, secondForwarderID} {
			if err := newWorld(t).members[id].network.HandleFrame(forwarderID, bundle[:size]); size != len(start) && !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("member %d returns %v for %d bytes", id, err, size)
			}
		}
	}
}

// listForwarders returns the gateways that forward for each cell, and each gateway's candidates.
func listForwarders(gatewayCount, cellCount int) (forwarders map[[2]int]bool, candidates [][]wire.MemberID) {
	var members []*wire.Member
	for index := range gatewayCount {
		members = append(members, &wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindGateway, Name: fmt.Sprint("gateway-", index)})
	}
	var cells []wire.CellID
	for id := range wire.CellID(cellCount) {
		cells = append(cells, id)
	}
	forwarders = map[[2]int]bool{}
	for _, cell := range cells {
		for _, member := range members {
			ids := forward.ListCandidates(member, cell, cells, members)
			for _, id := range ids {
				forwarders[[2]int{int(cell), int(id)}] = true
			}
			if !slices.Contains(ids, member.ID) {
				candidates = append(candidates, ids)
			}
		}
	}
	return forwarders, candidates
}

func TestForwardersAreEvenAndStable(t *testing.T) {
	before, _ := listForwarders(96, 16)
	after, _ := listForwarders(97, 16)
	cellCounts, gateways, movedCount := map[int]int{}, map[int]bool{}, 0
	for pair := range before {
		cellCounts[pair[0]]++
		gateways[pair[1]] = true
		if !after[pair] {
			movedCount++
		}
	}
	if slices.Max(slices.Collect(maps.Values(cellCounts))) != 6 || len(gateways) != 96 || movedCount > 8 {
		t.Errorf("%d gateways forward for the cells in shares of %v, and another moves %d of them", len(gateways), cellCounts, movedCount)
	}
}

func TestEachGatewayHasReplacementForItsForwarder(t *testing.T) {
	for gatewayCount := 1; gatewayCount <= 20; gatewayCount++ {
		for _, cellCount := range []int{1, 2, 3, 7, 16} {
			_, candidates := listForwarders(gatewayCount, cellCount)
			isForwarded := gatewayCount > forward.MaxDirectGatewayCount && cellCount > 1
			if slices.ContainsFunc(candidates, func(ids []wire.MemberID) bool { return len(ids) == 1 || isForwarded != (len(ids) > 0) }) {
				t.Errorf("%d gateways in %d cells have the candidates %v", gatewayCount, cellCount, candidates)
			}
		}
	}
}
