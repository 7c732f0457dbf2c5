package main

import (
	"math/rand/v2"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/sim"
)

// packet is a frame, or else a block with its header.
type packet struct {
	from, to wire.MemberID
	frame    []byte
	header   *wire.BlockHeader
	block    blockstore.Handle
	// size is the packet's part of the link budget, which is 0 to or from a gateway.
	size int
}

// counters are a member's observations since the start of a measurement.
type counters struct {
	frameCount, eventCount, peakBytes, failoverCount, rebuildCount, errorCount int
	longestPause                                                               time.Duration
	moveCauses                                                                 []session.Cause
}

// member is the environment of a node or gateway, and the gateway's clients.
type member struct {
	// Member is read by all cores, so it shares no cache line with the other fields.
	*wire.Member
	shard   *shard
	fleet   *fleet
	machine sim.StateMachine
	host    *session.Host
	router  *router.Router
	random  *rand.Rand
	// phases holds the next prompts' positions within a block.
	phases []int

	isDead, isReplaced, isDraining bool
	flushAt                        wire.Instant
	completions                    []func(wire.Instant)
	directoryRequests              []directoryRequest

	inbox                    []packet
	sentBytes, receivedBytes pacer.Window
	counters
	stats session.Stats
}

func (m *member) isLeaving() bool { return m.isDead || m.isDraining }

func (m *member) completeLater(complete func(wire.Instant)) {
	m.completions = append(m.completions, complete)
}

func (m *member) runStep() {
	now, inbox, completions := m.fleet.now, m.inbox, m.completions
	if len(inbox)+len(completions) == 0 && now < m.flushAt {
		return
	}
	m.inbox, m.completions = inbox[:0], nil
	receivedSize := 0
	for _, p := range inbox {
		if receivedSize += p.size; p.header != nil {
			m.host.HandleBlock(now, p.from, *p.header, blockstore.Block{Handle: p.block, Checksum: virtualBlock.Checksum})
		} else if err := m.machine.HandleFrame(now, p.from, p.frame); err != nil {
			panic(err)
		}
	}
	for _, complete := range completions {
		complete(now)
	}
	m.flushAt = m.machine.Flush(now)
	m.receivedBytes.Add(now, receivedSize)
	m.peakBytes = max(m.peakBytes, m.sentBytes.GetTotal(now), m.receivedBytes.GetTotal(now))
}

func (m *member) sendPacket(p packet) {
	to := m.fleet.endpoints[p.to-1]
	if to.refusesConnections {
		id := p.to
		m.completeLater(func(now wire.Instant) { m.machine.HandleRefused(now, id) })
		return
	}
	if p.size += sim.PacketOverhead; m.host == nil || !to.isNode {
		p.size = 0
	}
	m.sentBytes.Add(m.fleet.now, p.size)
	outbox := &m.shard.outboxes[m.fleet.step%2][p.to%shardCount]
	*outbox = append(*outbox, p)
}

func (m *member) SendFrame(id wire.MemberID, frame []byte) {
	buffer := &m.shard.buffers[m.fleet.step%2]
	*buffer = append(*buffer, frame...)
	m.frameCount++
	m.sendPacket(packet{from: m.ID, to: id, frame: (*buffer)[len(*buffer)-len(frame):], size: len(frame)})
}

func (m *member) SendBlock(id wire.MemberID, header wire.BlockHeader, block blockstore.Handle) {
	size := wire.BlockHeaderSize
	if block != 0 {
		size += m.fleet.config.Engine.BlockSize
	}
	m.sendPacket(packet{from: m.ID, to: id, header: &header, block: block, size: size})
}

// IsSending is false, because a simulated member has no backlog of input.
func (*member) IsSending(wire.MemberID, time.Duration) bool { return false }

func (*member) Disconnect(wire.MemberID) {}

func (m *member) CallDirectory(request wire.DirectoryRequest) {
	m.directoryRequests = append(m.directoryRequests, directoryRequest{request, m})
}

func (m *member) Report(event session.Event) {
	switch {
	case event.Kind != session.EventReconfigured:
	case event.Peer != "":
		m.failoverCount++
	default:
		m.moveCauses = append(m.moveCauses, event.Cause)
	}
}

// ReportPause counts from the failure, because the gap between two simulated
// tokens is longer than any failover.
func (m *member) ReportPause(key string, epoch uint64, _ time.Duration) {
	if failedAt, hasFailed := m.fleet.measurement.failedAt[sessionEpoch{key, epoch - 1}]; hasFailed {
		m.longestPause = max(m.longestPause, m.fleet.now-failedAt)
	}
}

func (m *member) HandleError(wire.Code, string)   { m.errorCount++ }
func (*member) HandleReply(*wire.Reply)           {}
func (m *member) HandleEvent(uint64, *wire.Entry) { m.eventCount++ }
func (*member) HandleBacklog()                    {}
