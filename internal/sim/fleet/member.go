package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/blockstore"
	"github.com/caldera-inference/tandem/internal/pacer"
	"github.com/caldera-inference/tandem/internal/router"
	"github.com/caldera-inference/tandem/internal/session"
	"github.com/caldera-inference/tandem/internal/sim"
	"github.com/caldera-inference/tandem/internal/wire"
)

// packet is a frame, or else a block with its header.
type packet struct {
	from   wire.MemberID
	frame  []byte
	header *wire.BlockHeader
	block  blockstore.Handle
}

// counters are a member's observations since the start of a measurement.
type counters struct {
	frameCount, eventCount, peakBytes, failoverCount, rebuildCount, errorCount int
	longestPause                                                               time.Duration
	moveCauses                                                                 []session.Cause
}

// member is the environment of a node or gateway, and the gateway's clients.
type member struct {
	wire.Member
	fleet   *fleet
	machine sim.StateMachine
	host    *session.Host
	router  *router.Router
	random  *rand.Rand
	// phases holds the next prompts' positions within a block.
	phases []int

	isDead, isReplaced, refusesConnections, isDraining bool
	flushAt                                            wire.Instant
	completions                                        []func(wire.Instant)
	directoryRequests                                  []directoryRequest

	// Steps alternate between the two inboxes and the two buffers of sent frames.
	// mutex guards the next step's inbox and receivedBytes.
	mutex                    sync.Mutex
	inboxes                  [2][]packet
	buffers                  [2][]byte
	sentBytes, receivedBytes pacer.Window
	counters
	stats session.Stats
}

func (m *member) isLeaving() bool { return m.isDead || m.isDraining }

func (m *member) completeLater(complete func(wire.Instant)) {
	m.completions = append(m.completions, complete)
}

func (m *member) runStep() {
	now, parity := m.fleet.now, m.fleet.step%2
	inbox, completions := m.inboxes[parity], m.completions
	if len(inbox)+len(completions) == 0 && now < m.flushAt {
		return
	}
	m.inboxes[parity], m.buffers[parity], m.completions = inbox[:0], m.buffers[parity][:0], nil
	slices.SortStableFunc(inbox, func(a, b packet) int { return cmp.Compare(a.from, b.from) })
	for _, p := range inbox {
		if p.header != nil {
			m.host.HandleBlock(now, p.from, *p.header, blockstore.Block{Handle: p.block, Checksum: virtualBlock.Checksum})
		} else if err := m.machine.HandleFrame(now, p.from, p.frame); err != nil {
			panic(err)
		}
	}
	for _, complete := range completions {
		complete(now)
	}
	m.flushAt = m.machine.Flush(now)
}

func (m *member) sendPacket(id wire.MemberID, p packet, size int) {
	f, to := m.fleet, m.fleet.getMember(id)
	if to.isDead {
		if to.refusesConnections {
			m.completeLater(func(now wire.Instant) { m.machine.HandleRefused(now, id) })
		}
		return
	}
	to.mutex.Lock()
	defer to.mutex.Unlock()
	to.inboxes[(f.step+1)%2] = append(to.inboxes[(f.step+1)%2], p)
	if m.host != nil && to.host != nil {
		m.sentBytes.Add(f.now, size+sim.PacketOverhead)
		to.receivedBytes.Add(f.now, size+sim.PacketOverhead)
		m.peakBytes = max(m.peakBytes, m.sentBytes.GetTotal(f.now), to.receivedBytes.GetTotal(f.now))
	}
}

func (m *member) SendFrame(id wire.MemberID, frame []byte) {
	buffer := &m.buffers[m.fleet.step%2]
	*buffer = append(*buffer, frame...)
	m.frameCount++
	m.sendPacket(id, packet{from: m.ID, frame: (*buffer)[len(*buffer)-len(frame):]}, len(frame))
}

func (m *member) SendBlock(id wire.MemberID, header wire.BlockHeader, block blockstore.Handle) {
	size := wire.BlockHeaderSize
	if block != 0 {
		size += m.fleet.config.Engine.BlockSize
	}
	m.sendPacket(id, packet{from: m.ID, header: &header, block: block}, size)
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
