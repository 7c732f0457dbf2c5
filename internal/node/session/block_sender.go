package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxQueuedRequests bounds one peer's BlockRequest messages that wait.
	maxQueuedRequests = 8192
	// blockProbeInterval is the time without progress on a block connection after
	// which a header is sent, or requested, to find out what was lost.
	blockProbeInterval = 100 * time.Millisecond
)

// transfers lists the peers with requested blocks in progress.
type transfers struct {
	// requesters take turns; sendCount alternates between input and repair.
	requesters []*peer
	sendCount  int
	sources    []*peer
	// offered lists the followed sessions that lack an offered block, in order of service.
	offered []*replica
	// nextSource is the index of the source that is first to be asked.
	nextSource int
	// missingBlocks is what the followed sessions lacked at the last tick.
	missingBlocks int
	// Counts of the requested blocks that arrived in this tick and in the last.
	receivedCount, lastReceivedCount int
}

func (t *transfers) startTick() {
	t.missingBlocks, t.receivedCount, t.lastReceivedCount = 0, 0, t.receivedCount
}

// blockSender is the sending half of the block connection to one peer.
type blockSender struct {
	requests []wire.BlockRequest
	// sequence is that of the last header. echo is the peer's BlockEcho as of the
	// run time progressAt.
	sequence, echo       uint64
	progressAt, probedAt wire.Instant
}

// isInTransit reports whether p has yet to confirm a header.
func (s *blockSender) isInTransit(p *peer) bool { return p.BlockEcho < s.sequence }

// getBlockStall returns for how long p has confirmed none of the headers in transit.
func (h *Host) getBlockStall(p *peer) time.Duration {
	if s := &p.State.outbound; s.isInTransit(p) && s.echo == p.BlockEcho {
		return h.getRunTime() - s.progressAt
	}
	return 0
}

func (h *Host) sendBlock(p *peer, r *replica, index int, ticket uint64) {
	block := r.blocks[index]
	header := wire.BlockHeader{UID: r.uid, Epoch: r.record.Epoch, Index: uint32(index), Checksum: block.Checksum, Ticket: ticket}
	h.sendBlockHeader(p, header, block.Handle)
	h.counters.BlocksSent++
}

func (h *Host) sendBlockHeader(p *peer, header wire.BlockHeader, block blockstore.Handle) {
	s := &p.State.outbound
	if !s.isInTransit(p) {
		s.echo, s.progressAt = p.BlockEcho, h.getRunTime()
	}
	s.sequence = max(s.sequence, p.BlockEcho) + 1
	header.Sequence = s.sequence
	h.chargeSent(h.getTransferSize(block))
	h.environment.SendBlock(p.ID, header, block)
}

func (h *Host) getTransferSize(block blockstore.Handle) int {
	if block == 0 {
		return wire.BlockHeaderSize
	}
	return wire.BlockHeaderSize + h.config.Engine.BlockSize
}

func (h *Host) handleBlockRequest(from *peer, request *wire.BlockRequest) {
	s := &from.State.outbound
	if len(s.requests) == 0 {
		h.transfers.requesters = append(h.transfers.requesters, from)
	} else if len(s.requests) >= maxQueuedRequests || s.requests[len(s.requests)-1].Ticket == request.Ticket {
		return
	}
	if !h.isUpToDate(from) {
		request.Count = 0 // it repeats the request if it still has room
	}
	s.requests = append(s.requests, *request)
}

// sendRequestedBlocks serves requests within the budget and returns when to
// continue. Live blocks go first. Input and repair alternate, so neither starves.
func (h *Host) sendRequestedBlocks() wire.Instant {
	t, m := &h.transfers, &h.budget.sent
	for m.isBlockWaiting = false; len(t.requesters) > 0; {
		index := slices.IndexFunc(t.requesters, h.awaitsLiveBlock)
		switch {
		case index >= 0:
			if m.isBlockWaiting = !h.canSendLiveBlock(); m.isBlockWaiting {
				return h.now + minPacingDelay
			}
			// Requests are answered in order. Those before the live block are refused if they
			// have no room themselves, or they would take its priority over logs.
			p := t.requesters[index]
			if first := &p.State.outbound.requests[0]; h.findOfferTarget(p, first) == nil && !m.hasRoomForBlocks(h.now) {
				first.Count = 0
			}
		case !m.hasRoomForBlocks(h.now):
			return h.getPacingTime(m)
		default:
			t.sendCount++
			index = max(slices.IndexFunc(t.requesters, func(p *peer) bool {
				return p.State.outbound.requests[0].Repair == (t.sendCount%2 == 0)
			}), 0)
		}
		p := t.requesters[index]
		t.requesters = slices.Delete(t.requesters, index, index+1)
		if h.serveBlockRequest(p); len(p.State.outbound.requests) > 0 {
			t.requesters = append(t.requesters, p)
		}
	}
	return never
}

// serveBlockRequest sends about minPacingDelay's worth of p's oldest request.
func (h *Host) serveBlockRequest(p *peer) {
	s := &p.State.outbound
	request := &s.requests[0]
	r := h.replicas[request.UID]
	for range max(h.budget.windowBlocks/10, 1) {
		if request.Count == 0 || r == nil || !r.hasBlock(request.First) || p.IsSuspected() || !h.isUpToDate(p) {
			h.sendBlockHeader(p, wire.BlockHeader{Ticket: request.Ticket}, 0)
			request.Count = 0
		} else {
			if f := h.findOfferTarget(p, request); f != nil && request.First >= f.pushedBlocks {
				f.pushedBlocks, f.pushedAt, f.appendQueuedUntil = request.First+1, h.getRunTime(), h.getRunTime()
			}
			request.Count--
			h.sendBlock(p, r, request.First, request.Ticket-uint64(request.Count))
			request.First++
		}
		if request.Count == 0 {
			s.requests = s.requests[1:]
			return
		}
	}
}

func (h *Host) tickBlockSender(p *peer) {
	s, runTime := &p.State.outbound, h.getRunTime()
	if p.IsSuspected() {
		p.State.suspectedAt = h.now
	}
	if s.echo != p.BlockEcho || p.IsSuspected() {
		s.echo, s.progressAt = p.BlockEcho, runTime
	}
	// A header also tells a peer whose requests wait for the budget that the
	// connection works.
	if h.getBlockStall(p) >= blockProbeInterval || len(s.requests) > 0 {
		p.Watch(h.getPolicy(true)) // its pings bring the echo
		if runTime-s.probedAt >= blockProbeInterval {
			s.probedAt = runTime
			h.sendBlockHeader(p, wire.BlockHeader{}, 0)
		}
	}
}
