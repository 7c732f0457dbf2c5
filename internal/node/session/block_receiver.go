package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// repairDelay keeps repair off the links until all failovers have resumed.
	repairDelay = 75 * time.Millisecond
	// minWindowBytes is too little to delay frames, on any link.
	minWindowBytes = 512 << 10
	// minWindowBlocks hides the round trip of a request on a slow link, whose
	// budget.windowBlocks would have each source stop after every block.
	// They take at most maxWindowDuration of the budget, because a partition can hold
	// them back until the second is full again.
	minWindowBlocks   = 8
	maxWindowDuration = 70 * time.Millisecond
)

// blockReceiver is the receiving half of the block connection from one peer.
// Followers request the blocks that they lack. That lets a node pace what it
// receives from many owners, and covers lost, corrupted and retained blocks alike.
type blockReceiver struct {
	// sequence is the highest BlockHeader.Sequence received.
	sequence uint64
	// pulling lists the followed sessions of this peer that lack blocks.
	pulling []*replica
	// The blocks with tickets in (receivedTicket, issuedTicket] are outstanding.
	issuedTicket, receivedTicket uint64
	// Since the first of them was requested, a header last arrived at heardAt, and
	// a block arrived or was asked about at progressAt.
	heardAt, progressAt wire.Instant
	requestCount        int
	// The peer may push pushCount blocks until it has heard the frame that first
	// reported congestion, at congestedSince.
	pushCount      int
	congestedSince wire.Instant
}

// pullState is one follower's position in its requests.
type pullState struct {
	// The blocks before these indices, below and from following.baseBlocks, have
	// been requested, the last one with lastTicket.
	repairCursor, inputCursor int
	lastTicket                uint64
	repairAt                  wire.Instant
	// offeredBlocks is the index after the last live block that the owner has offered.
	offeredBlocks int
	// corruptChecksum is that of the last block that failed its check.
	corruptChecksum uint64
}

// countMissingInput returns an upper bound of a follower's absent blocks from
// its own epoch.
func (r *replica) countMissingInput() int { return max(r.countKnownBlocks()-r.following.frontier, 0) }

func (r *replica) countKnownBlocks() int {
	return max(len(r.log.checksums), r.following.pull.offeredBlocks)
}

func (r *replica) lacksBlocksFrom(p *peer) bool {
	return r.following != nil && r.following.owner == p && r.following.missingBlocks+r.countMissingInput() > 0
}

func (h *Host) schedulePull(r *replica) {
	owner := r.following.owner
	receiver := &owner.State.inbound
	if !r.lacksBlocksFrom(owner) || slices.Contains(receiver.pulling, r) {
		return
	}
	if len(receiver.pulling) == 0 {
		h.transfers.sources, receiver.heardAt = append(h.transfers.sources, owner), h.getRunTime()
	}
	receiver.pulling = append(receiver.pulling, r)
}

// requestBlocks keeps each source's share of the window full while the budget
// allows, and returns when to continue.
func (h *Host) requestBlocks() wire.Instant {
	if !h.requestLiveBlocks() {
		return h.now + minPacingDelay
	}
	sources := h.transfers.sources
	if len(sources) == 0 {
		return never
	}
	if !h.budget.received.hasRoomForBlocks(h.now) {
		return h.getPacingTime(&h.budget.received)
	}
	// No more is outstanding than arrived during the last tick. A link or a CPU that
	// is slower than the budget then queues blocks, and so frames, only that long.
	maxWindow := max(h.budget.windowBlocks, min(minWindowBlocks, h.countBudgetBlocks(maxWindowDuration)))
	totalWindow := min(max(h.transfers.lastReceivedCount, minWindowBytes/h.config.Engine.BlockSize), maxWindow)
	window := max(totalWindow/len(sources), 1)
	outstandingCount := h.countOutstandingBlocks()
	for offset := range sources {
		index := (h.transfers.nextSource + offset) % len(sources)
		source, receiver := sources[index], &sources[index].State.inbound
		if receiver.countOutstanding() > window/2 {
			continue
		}
		room := h.countRequestRoom(outstandingCount)
		if room <= 0 {
			h.transfers.nextSource = index
			return h.now + minPacingDelay
		}
		limit := min(window, receiver.countOutstanding()+room)
		outstandingCount -= receiver.countOutstanding()
		for receiver.countOutstanding() < limit {
			r, isRepair := receiver.selectPull(source, h.now, h.budget.optional.GetDelay(h.now) == 0)
			if r == nil {
				break
			}
			h.requestBlockRange(r, isRepair, limit-receiver.countOutstanding())
		}
		outstandingCount += receiver.countOutstanding()
	}
	return never
}

func (b *blockReceiver) countOutstanding() int { return int(b.issuedTicket - b.receivedTicket) }

func (h *Host) countOutstandingBlocks() (count int) {
	for _, source := range h.transfers.sources {
		count += source.State.inbound.countOutstanding()
	}
	return count
}

// countRequestRoom returns how many more blocks may be requested. Those beyond
// budget.windowBlocks must fit into the last second, or many new sources could add
// theirs to a full one.
func (h *Host) countRequestRoom(outstandingCount int) int {
	byteCount := h.getRoom(&h.budget.received)
	return max(byteCount/h.config.Engine.BlockSize, h.budget.windowBlocks+1) - outstandingCount
}

// getPullRange returns the follower's cursor, moved to the next block to request,
// and the end of its range.
func (r *replica) getPullRange(isRepair bool) (cursor *int, end int) {
	f := r.following
	f.pull.inputCursor = max(f.pull.inputCursor, f.frontier)
	cursor, end = &f.pull.inputCursor, r.countKnownBlocks()
	if isRepair {
		cursor, end = &f.pull.repairCursor, f.baseBlocks
	}
	*cursor = r.findMissingBlock(*cursor, end)
	return cursor, end
}

// selectPull alternates between repair and input. Repair takes running sessions
// first; input takes turns between the oldest and the shortest.
func (b *blockReceiver) selectPull(source *peer, now wire.Instant, allowsOptional bool) (selected *replica, isRepair bool) {
	var input, repair *replica
	for _, r := range b.pulling {
		if !r.lacksBlocksFrom(source) || r.following.ownerRebuilding || r.following.isOptional() && !allowsOptional {
			continue
		}
		if cursor, end := r.getPullRange(true); *cursor < end && now >= r.following.pull.repairAt &&
			(repair == nil || !repair.log.isRunning() && r.log.isRunning()) {
			repair = r
		}
		if cursor, end := r.getPullRange(false); *cursor < end &&
			(input == nil || b.requestCount%4 < 2 && r.countMissingInput() < input.countMissingInput()) {
			input = r
		}
	}
	if input == nil || repair != nil && b.requestCount%2 == 0 {
		return repair, true
	}
	return input, false
}

func (h *Host) requestBlockRange(r *replica, isRepair bool, limit int) {
	f := r.following
	receiver := &f.owner.State.inbound
	cursor, end := r.getPullRange(isRepair)
	request := wire.BlockRequest{UID: r.uid, First: *cursor, Repair: isRepair}
	for ; *cursor < end && request.Count < limit && !r.hasBlock(*cursor); *cursor++ {
		request.Count++
	}
	if receiver.issuedTicket == receiver.receivedTicket {
		receiver.heardAt, receiver.progressAt = h.getRunTime(), h.getRunTime()
	}
	if receiver.requestCount++; f.isOptional() {
		h.budget.optional.Charge(h.now, request.Count*h.config.Engine.BlockSize)
	}
	receiver.issuedTicket += uint64(request.Count)
	request.Ticket, f.pull.lastTicket = receiver.issuedTicket, receiver.issuedTicket
	f.owner.Send(&request)
}

// HandleBlock takes over the reference to a block from a peer. block.Checksum
// is computed from the received bytes; a zero handle means only a header came.
func (h *Host) HandleBlock(now wire.Instant, from wire.MemberID, header wire.BlockHeader, block blockstore.Block) {
	h.setTime(now)
	source := h.links.GetPeer(from)
	receiver := &source.State.inbound
	receiver.sequence, receiver.heardAt = max(receiver.sequence, header.Sequence), h.getRunTime()
	if header.Ticket > receiver.receivedTicket {
		receiver.receivedTicket, receiver.progressAt = min(header.Ticket, receiver.issuedTicket), h.getRunTime()
	}
	h.chargeReceived(h.getTransferSize(block.Handle))
	if block.Handle == 0 {
		return
	}
	r, index := h.replicas[header.UID], int(header.Index)
	if h.counters.BlocksReceived++; header.Ticket == 0 || r != nil && r.following != nil && index == r.following.pull.offeredBlocks-1 {
		h.chargeLiveBlock()
	} else {
		h.transfers.receivedCount++
	}
	if r == nil || r.following == nil || r.following.owner != source || r.hasBlock(index) || !h.verifyBlock(r, &header, block) {
		h.environment.ReleaseBlock(block.Handle)
		return
	}
	f := r.following
	h.storeBlock(r, index, block)
	f.frontier = r.findMissingBlock(f.frontier, len(r.blocks))
	isLast := header.Ticket != 0 && r.countMissingInput() == 0
	if index < f.baseBlocks {
		f.missingBlocks--
		isLast = f.missingBlocks == 0
	}
	if h.applyPendingAppends(r) || isLast {
		h.sendAck(r)
	}
}

// verifyBlock reports whether block belongs in the follower's log. A block that
// overtook its Append is checked against the log when that is applied.
func (h *Host) verifyBlock(r *replica, header *wire.BlockHeader, block blockstore.Block) bool {
	f, index := r.following, int(header.Index)
	if block.Checksum != header.Checksum {
		h.counters.BlocksCorrupt++
		if block.Checksum == f.pull.corruptChecksum {
			f.owner.Send(&wire.CorruptBlock{UID: r.uid, Index: header.Index})
		}
		// Only one block is tracked, or two would displace each other forever: that
		// for which an Append waits, or else the first missing one.
		if len(f.pending) > 0 && index == f.frontier || len(f.pending) == 0 && index == r.findMissingBlock(0, index) {
			f.pull.corruptChecksum = block.Checksum
		}
		return false
	}
	if index < len(r.log.checksums) {
		return block.Checksum == r.log.checksums[index]
	}
	return header.Epoch == r.record.Epoch && index <= len(r.log.checksums)+maxUnsavedAppends
}

// tickBlockReceiver repeats the requests that were lost or could not be served.
func (h *Host) tickBlockReceiver(source *peer) {
	receiver, t := &source.State.inbound, &h.transfers
	if len(receiver.pulling) == 0 {
		h.expireRequests(source)
		return
	}
	receiver.pulling = slices.DeleteFunc(receiver.pulling, func(r *replica) bool { return !r.lacksBlocksFrom(source) })
	if len(receiver.pulling) == 0 {
		t.sources = slices.DeleteFunc(t.sources, func(other *peer) bool { return other == source })
	}
	for _, r := range receiver.pulling {
		f := r.following
		t.missingBlocks += f.missingBlocks + r.countMissingInput()
		if receiver.receivedTicket >= f.pull.lastTicket {
			f.pull.repairCursor, f.pull.inputCursor = 0, 0
		}
	}
	if receiver.receivedTicket < receiver.issuedTicket && h.getRunTime()-receiver.progressAt >= blockProbeInterval {
		receiver.progressAt = h.getRunTime()
		source.Send(&wire.BlockRequest{Ticket: receiver.issuedTicket})
	}
}

// expireRequests forgets the lost requests for blocks that no session lacks any more,
// which would keep their room from other peers' live blocks. A source that has a
// request sends a header every blockProbeInterval.
func (h *Host) expireRequests(source *peer) {
	switch receiver := &source.State.inbound; {
	case receiver.countOutstanding() == 0:
	case source.IsSuspected():
		receiver.heardAt = h.getRunTime() // it may still serve them when it returns
	case h.getRunTime()-receiver.heardAt >= progressFactor*blockProbeInterval:
		receiver.receivedTicket = receiver.issuedTicket
	}
}
