// Package copier moves logs and blocks between nodes. A session lists the ranges that it
// lacks, package transfer decides when to request and to answer, and the Copier makes the
// requests, answers those of peers, and checks and stores what arrives.
package copier

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxCorruptChecksums bounds the memory of damaged blocks.
const maxCorruptChecksums = 1024

// Network sends blocks.
type Network interface {
	// SendBlock sends header and block on the block connection to peer, holding
	// its own reference to block meanwhile. A zero block sends only the header.
	SendBlock(peer wire.MemberID, header wire.BlockHeader, block blockstore.Handle)
}

// Services are the modules of the node that a Copier uses.
type Services struct {
	Settings *nodeconfig.Settings
	Now      *clock.Time
	Peers    *peers.Table
	Index    *blockindex.Index
	Counters *telemetry.Counters
	Network  Network
	// FindCopy returns the Copy of the session with uid, or nil.
	FindCopy func(uid wire.UID) *Copy
}

// Copier is not safe for concurrent use.
type Copier struct {
	services Services
	fetcher  *transfer.Fetcher
	server   *transfer.Server
	// recipients are the copies with a prefix copy in progress.
	recipients []*Copy
	// corruptChecksums are those of the last blocks that arrived damaged.
	corruptChecksums []uint64

	// These buffers keep the token path free of allocations.
	fetch  wire.Fetch
	ranges []Range
}

// New returns a Copier with the whole link budget available.
func New(services Services) *Copier {
	budget := services.Settings.Budget
	return &Copier{services: services, fetcher: transfer.NewFetcher(budget), server: transfer.NewServer(budget)}
}

// ChargeSent counts a frame or block to another node against the link budget.
func (c *Copier) ChargeSent(byteCount int) {
	c.services.Counters.BytesSent += uint64(byteCount)
	c.server.ChargeMessage(c.services.Now.Monotonic, byteCount)
}

// ChargeReceived is ChargeSent for the other direction.
func (c *Copier) ChargeReceived(byteCount int) {
	c.services.Counters.BytesReceived += uint64(byteCount)
	c.fetcher.ChargeMessage(c.services.Now.Monotonic, byteCount)
}

// IsSendCongested reports whether the node should cause fewer frames.
func (c *Copier) IsSendCongested() bool { return c.server.IsCongested(c.services.Now.Monotonic) }

// AdmitBytes is transfer.Server.AdmitBytes.
func (c *Copier) AdmitBytes(size, unechoedBytes int) int {
	return c.server.AdmitBytes(c.services.Now.Monotonic, size, unechoedBytes)
}

// DescribeReception returns the flags that tell p how its traffic arrives.
func (c *Copier) DescribeReception(p *peers.Peer) (flags wire.LoadFlags) {
	if c.fetcher.IsCongested(c.services.Now.Monotonic) {
		flags |= wire.LoadCongested
	}
	if c.fetcher.IsStalled(p.ID) && !p.IsSlow() {
		flags |= wire.LoadBlocksStalled
	}
	return flags
}

// CancelSource forgets the requests for objects to a source that is suspected, or whose frames were lost.
func (c *Copier) CancelSource(source wire.MemberID, objects ...wire.Object) {
	c.fetcher.CancelSource(source, objects...)
}

// CancelIfStalled lets other sources supply the blocks that a dead connection from source will not.
func (c *Copier) CancelIfStalled(source wire.MemberID) {
	if c.fetcher.IsStalled(source) {
		c.fetcher.CancelSource(source, wire.ObjectBlocks)
	}
}

// ExpireRequests must run at each tick.
func (c *Copier) ExpireRequests() { c.fetcher.ExpireRequests(c.services.Now.Running) }

// RunTransfers sends the requests and answers that fit into the link budget, and returns when to continue.
func (c *Copier) RunTransfers() clock.Monotonic {
	now := *c.services.Now
	return min(c.server.ServeRequests(now.Monotonic, c.answerFetch), c.fetcher.SendRequests(now, c.sendFetch))
}

// HandleChunk takes a part of a log. An error means that it was malformed.
func (c *Copier) HandleChunk(from wire.MemberID, chunk *wire.Chunk) error {
	c.fetcher.HandleAnswer(c.services.Now.Running, from, wire.ObjectLog, chunk.Ticket, len(chunk.Data), true)
	target := c.services.FindCopy(chunk.UID)
	if target == nil || target.session.GetEpoch() != chunk.Epoch || !target.session.AcceptsLog() { // rule 20
		return nil
	}
	if len(chunk.Data) == 0 || chunk.Offset > target.log.GetReceivedLength() {
		target.logRequest = logRequest{}
		return nil
	}
	return target.session.ExtendLog(chunk.Offset, chunk.Data)
}

// HandleBlock takes over the reference to a block from a peer. block.Checksum is computed
// from the received bytes; a zero handle means that only a header came.
func (c *Copier) HandleBlock(from wire.MemberID, header *wire.BlockHeader, block blockstore.Block) {
	services := &c.services
	if block.Handle == 0 {
		c.ChargeReceived(wire.BlockHeaderSize)
		c.fetcher.HandleAnswer(services.Now.Running, from, wire.ObjectBlocks, header.Ticket, 0, header.IsLast)
		return
	}
	c.ChargeReceived(wire.BlockHeaderSize + services.Settings.GetBlockSize())
	c.fetcher.HandleAnswer(services.Now.Running, from, wire.ObjectBlocks, header.Ticket, services.Settings.Budget.BlockBytes, header.IsLast)
	services.Counters.BlocksReceived++
	if block.Checksum != header.Checksum {
		c.reportCorruption(from, header, block.Checksum)
		services.Index.DiscardBlocks(block)
		return
	}
	isDonated := c.storeDonatedBlock(header, block)
	if isDonated {
		return
	}
	target := services.FindCopy(header.UID)
	list := c.findList(target, header)
	if list == nil {
		services.Index.DiscardBlocks(block)
		return
	}
	services.Index.StoreBlock(list, int(header.Index), block)
	if header.IsLast {
		target.session.ReportBlocks()
	}
}

// findList returns the blocks of target, or of the snapshot that it is receiving, to which header belongs, or nil.
func (c *Copier) findList(target *Copy, header *wire.BlockHeader) *blockindex.List {
	if target == nil {
		return nil
	}
	for _, snapshot := range [...]int{0, target.blocks.GetSnapshotTarget()} {
		if list := target.getList(snapshot); c.services.Index.HasKey(list, int(header.Index), header.Key) { // rule 21
			return list
		}
	}
	return nil
}

// reportCorruption tells the sender once a block has arrived twice with the same wrong content.
func (c *Copier) reportCorruption(from wire.MemberID, header *wire.BlockHeader, checksum uint64) {
	c.services.Counters.BlocksCorrupt++
	if slices.Contains(c.corruptChecksums, checksum) {
		message, target := &wire.CorruptBlock{UID: header.UID, Index: header.Index}, c.services.FindCopy(header.UID)
		if c.services.Settings.HasSnapshots() && (target == nil || c.findList(target, header) != target.blocks.GetList()) {
			message.SnapshotKey = header.Key
		}
		c.services.Peers.Send(from, message)
		return
	}
	c.corruptChecksums = append(c.corruptChecksums[len(c.corruptChecksums)/maxCorruptChecksums:], checksum)
}
