package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxCorruptChecksums bounds the memory of damaged blocks.
const maxCorruptChecksums = 1024

// missingRange is a part of a session that the node lacks and source has.
type missingRange struct {
	source   wire.MemberID
	object   wire.Object
	priority wire.TransferPriority
	from, to int
}

// visitMissingRanges calls visit for each range that the node should fetch, until it returns false.
func (s *session) visitMissingRanges(visit func(missingRange) bool) {
	length := s.log.GetReceivedLength()
	for _, p := range s.proposals {
		if length < p.Checkpoint.Length && !visit(missingRange{p.Next.Proposer, wire.ObjectLog, p.TransferPriority, length, p.Checkpoint.Length}) {
			return
		}
	}
	if donor := &s.donation.donor; donor.Exists() {
		visit(missingRange{donor.Owner, wire.ObjectBlocks, wire.TransferInput, s.blocks.countHeld(), s.blocks.Len()})
		return
	}
	f := s.follower
	if f == nil {
		return
	}
	if length < f.GetOwnerLength() {
		visit(missingRange{s.record.Owner, wire.ObjectLog, s.getLogPriority(), length, f.GetOwnerLength()})
		return // the owner may have replaced the blocks of the context so far
	}
	heldCount, end := s.blocks.countHeld(), min(f.ownerBlocks, s.blocks.Len())
	if heldCount >= end {
		return
	}
	newPriority, basePriority := s.getBlockPriorities()
	frontier := f.getBlockProgress().Frontier
	// Streams that are about to stop at the lag bound go before those that only catch up.
	urgentEnd := end - s.node.countBlocks(maxLagTokens*3/4)
	isUrgent := newPriority == wire.TransferLive && frontier < urgentEnd
	if isUrgent && !visit(missingRange{s.record.Owner, wire.ObjectBlocks, wire.TransferTail, frontier, urgentEnd}) {
		return
	}
	if frontier < end && !visit(missingRange{s.record.Owner, wire.ObjectBlocks, newPriority, frontier, end}) {
		return
	}
	if heldCount < f.baseBlocks {
		visit(missingRange{s.record.Owner, wire.ObjectBlocks, basePriority, heldCount, min(f.baseBlocks, end)})
	}
}

func (s *session) getLogPriority() wire.TransferPriority {
	switch {
	case s.isDependent() && s.log.IsRunning() && s.log.CountOutputTokens() > 0:
		return wire.TransferTail
	case !s.isDependent() && s.role == wire.RoleLearner && s.follower.isUrgent && s.node.config.TokenRate == 0:
		// A higher priority would stop unpaced streams, whose blocks have this one, for the whole copy.
		return wire.TransferInput
	case s.isDependent() || (s.follower.isUrgent && s.follower.priority == wire.AdmissionRepair):
		return wire.TransferLog
	}
	return wire.TransferRepair
}

// getBlockPriorities returns the priorities of a follower's blocks from baseBlocks on, and before it.
func (s *session) getBlockPriorities() (newPriority, basePriority wire.TransferPriority) {
	switch {
	case s.node.config.TokenRate == 0 && s.role != wire.RoleStandby:
		// Unpaced streams take whatever budget they get, so they cannot have priority.
		return wire.TransferInput, wire.TransferInput
	case s.isDependent() && s.log.IsRunning() && s.log.CountOutputTokens() > 0:
		return wire.TransferLive, wire.TransferRepair
	case s.isDependent() && s.log.IsRunning():
		return wire.TransferInput, wire.TransferRepair
	case s.role != wire.RoleStandby && s.follower.priority != wire.AdmissionNew:
		return wire.TransferRepair, wire.TransferRepair
	}
	return wire.TransferStandby, wire.TransferStandby
}

// requestMissingData queues the session's demands, and reports whether it has any.
func (s *session) requestMissingData() (isMissing bool) {
	n := s.node
	s.visitMissingRanges(func(missing missingRange) bool {
		if !n.peers.isSuspected(missing.source) {
			n.fetcher.AddDemand(transfer.Demand{UID: s.uid, Source: missing.source, Priority: missing.priority})
			isMissing = true
		}
		return true
	})
	return isMissing
}

// runTransfers sends the requests and answers that fit into the link budget, and returns when to continue.
func runTransfers(n *node) clock.Monotonic {
	return min(
		n.server.ServeRequests(n.now.Monotonic, func(request *transfer.Request) { answerFetch(n, request) }),
		n.fetcher.SendRequests(n.now, func(demand transfer.Demand, ticket uint64, maxBytes int) (wire.Object, int) {
			return sendFetch(n, demand, ticket, maxBytes)
		}),
	)
}

// sendFetch is a transfer.RequestFunc.
func sendFetch(n *node, demand transfer.Demand, ticket uint64, maxBytes int) (_ wire.Object, byteCount int) {
	s, fetch := n.sessions.byUID[demand.UID], &n.scratch.fetch
	if s == nil || n.peers.isSuspected(demand.Source) {
		return wire.ObjectLog, 0
	}
	s.visitMissingRanges(func(missing missingRange) bool {
		if missing.source != demand.Source || missing.priority != demand.Priority {
			return true
		}
		*fetch = wire.Fetch{UID: s.uid, Epoch: s.record.Epoch, Ticket: ticket, Object: missing.object, Priority: missing.priority}
		if missing.object == wire.ObjectBlocks {
			s.donation.redirectFetch(fetch)
			from := max(missing.from, s.blocks.findLoadEnd())
			fetch.First, fetch.Count = n.blocks.ClaimRange(&s.blocks.List, from, missing.to, maxBytes/n.budget.BlockBytes, ticket, n.fetcher.IsPending)
			byteCount = fetch.Count * n.budget.BlockBytes
		} else {
			fetch.First, fetch.Count = s.logRequest.claimRange(missing, s.record.Epoch, maxBytes, ticket, n.fetcher)
			byteCount = fetch.Count
		}
		return byteCount == 0
	})
	if byteCount > 0 {
		n.peers.Send(demand.Source, fetch)
	}
	return fetch.Object, byteCount
}

// logRequest is the latest request for a part of a session's log, which ends at end.
type logRequest struct {
	ticket, epoch uint64
	source        wire.MemberID
	priority      wire.TransferPriority
	end           int
}

// claimRange returns the next part of missing. It follows a pending request only if the
// answers are certain to arrive in order.
func (r *logRequest) claimRange(missing missingRange, epoch uint64, maxBytes int, ticket uint64, fetcher *transfer.Fetcher) (first, count int) {
	first = missing.from
	if r.source == missing.source && r.priority == missing.priority && r.epoch == epoch && fetcher.IsPending(r.ticket) {
		first = max(first, r.end)
	}
	if first >= missing.to {
		return first, 0
	}
	*r = logRequest{ticket, epoch, missing.source, missing.priority, min(missing.to, first+maxBytes)}
	return first, r.end - first
}

func answerFetch(n *node, request *transfer.Request) {
	s, target := n.sessions.byUID[request.UID], n.peers.GetPeer(request.From)
	if s == nil || s.record.Epoch != request.Epoch { // rule 20
		request.Count = 0
	}
	if request.Object == wire.ObjectLog {
		chunk := wire.Chunk{UID: request.UID, Epoch: request.Epoch, Ticket: request.Ticket, Offset: request.First}
		if end := request.First + request.Count; request.Count > 0 {
			// The tokens since the request follow too, or a follower might never catch up.
			if s.log.GetLength()-end <= n.budget.PushBytes {
				end = s.log.GetLength()
			}
			chunk.Data = s.log.ReadRange(request.First, end)
		}
		target.Send(&chunk)
		return
	}
	end := request.First
	for end < request.First+request.Count && n.blocks.GetBlock(&s.blocks.List, end).Handle != 0 {
		end++
	}
	if end == request.First {
		if request.Count > 0 {
			n.sessions.queueReview(s) // another session may have dropped a shared block
		}
		sendBlock(n, target.ID, wire.BlockHeader{Ticket: request.Ticket, IsLast: true}, 0)
		target.ScheduleFrame() // its echo shows that the next request is recent
	}
	for index := request.First; index < end; index++ {
		block := n.blocks.GetBlock(&s.blocks.List, index)
		sendBlock(n, target.ID, wire.BlockHeader{
			UID: s.uid, Key: n.blocks.GetKey(&s.blocks.List, index), Checksum: block.Checksum,
			Ticket: request.Ticket, Index: uint32(index), IsLast: index == end-1,
		}, block.Handle)
	}
}

func sendBlock(n *node, to wire.MemberID, header wire.BlockHeader, block blockstore.Handle) {
	size := wire.BlockHeaderSize
	if block != 0 {
		size += n.config.Engine.BlockSize
		n.counters.BlocksSent++
	}
	n.chargeSent(size)
	n.environment.SendBlock(to, header, block)
}

func receiveChunk(n *node, from wire.MemberID, chunk *wire.Chunk) error {
	n.fetcher.HandleAnswer(n.now.Running, from, wire.ObjectLog, chunk.Ticket, len(chunk.Data), true)
	s := n.sessions.byUID[chunk.UID]
	if s == nil || s.record.Epoch != chunk.Epoch || (s.follower == nil && len(s.proposals) == 0) || s.owner != nil { // rule 20
		return nil
	}
	if len(chunk.Data) == 0 || chunk.Offset > s.log.GetReceivedLength() {
		s.logRequest = logRequest{}
		return nil
	}
	n.sessions.queueReview(s)
	s.log.Reserve(min(s.getAnnouncedLength(), wire.MaxLogSize))
	err := s.log.WriteAt(chunk.Offset, chunk.Data)
	if f := s.follower; f != nil {
		f.followLog()
		if !s.isDependent() {
			f.resetBase()
		}
		f.sendAck()
	}
	return err
}

func receiveBlock(n *node, from wire.MemberID, header *wire.BlockHeader, block blockstore.Block) {
	if block.Handle == 0 {
		n.chargeReceived(wire.BlockHeaderSize)
		n.fetcher.HandleAnswer(n.now.Running, from, wire.ObjectBlocks, header.Ticket, 0, header.IsLast)
		return
	}
	n.chargeReceived(wire.BlockHeaderSize + n.config.Engine.BlockSize)
	n.fetcher.HandleAnswer(n.now.Running, from, wire.ObjectBlocks, header.Ticket, n.budget.BlockBytes, header.IsLast)
	n.counters.BlocksReceived++
	s, index := n.sessions.byUID[header.UID], int(header.Index)
	if block.Checksum != header.Checksum {
		reportCorruption(n, from, header, block.Checksum)
		n.environment.ReleaseBlock(block.Handle)
		return
	}
	isDonated := storeDonatedBlock(n, header, block)
	if isDonated {
		return
	}
	if s == nil || index >= s.blocks.Len() || n.blocks.GetKey(&s.blocks.List, index) != header.Key { // rule 21
		n.environment.ReleaseBlock(block.Handle)
		return
	}
	n.blocks.StoreBlock(&s.blocks.List, index, block)
	if header.IsLast && s.follower != nil {
		s.follower.reportBlocks()
	}
}

// reportCorruption tells the sender once a block has arrived twice with the same wrong content.
func reportCorruption(n *node, from wire.MemberID, header *wire.BlockHeader, checksum uint64) {
	n.counters.BlocksCorrupt++
	if slices.Contains(n.corruptChecksums, checksum) {
		n.peers.Send(from, &wire.CorruptBlock{UID: header.UID, Index: header.Index})
		return
	}
	n.corruptChecksums = append(n.corruptChecksums[len(n.corruptChecksums)/maxCorruptChecksums:], checksum)
}

func releaseBlocks(n *node, blocks []blockstore.Block) {
	for _, block := range blocks {
		n.environment.ReleaseBlock(block.Handle)
	}
}
