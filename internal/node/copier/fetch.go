package copier

import (
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Range is a part of a session that the node lacks and Source has.
type Range struct {
	Source   wire.MemberID
	Object   wire.Object
	Priority wire.TransferPriority
	From, To int
	// Snapshot is that of wire.Fetch.
	Snapshot int
}

func (r Range) toDemand(uid wire.UID) transfer.Demand {
	return transfer.Demand{UID: uid, Source: r.Source, Priority: r.Priority, IsLogCopy: r.Object == wire.ObjectLog && r.Priority == wire.TransferRepair}
}

// Session is what a Copier needs of a session.
type Session interface {
	// GetEpoch returns the latest epoch that the node knows.
	GetEpoch() uint64
	// AppendMissingRanges appends what the node should fetch, most urgent first.
	AppendMissingRanges(ranges []Range) []Range
	// AcceptsLog reports whether ExtendLog may be called, with bytes of the same epoch.
	AcceptsLog() bool
	ExtendLog(offset int, data []byte) error
	// ReportBlocks follows the last block of an answer.
	ReportBlocks()
	// QueueReconcile follows any other change of the session's blocks.
	QueueReconcile()
}

// Copy is one session's part of a Copier.
type Copy struct {
	session    Session
	uid        wire.UID
	log        *sessionlog.Log
	blocks     *memory.Context
	logRequest logRequest
	prefixCopy *prefixCopy
}

// NewCopy returns the Copy of session. It retains log and blocks.
func NewCopy(session Session, uid wire.UID, log *sessionlog.Log, blocks *memory.Context) Copy {
	return Copy{session: session, uid: uid, log: log, blocks: blocks}
}

// getList returns the blocks that a wire.Fetch with snapshot selects.
func (c *Copy) getList(snapshot int) *blockindex.List {
	if snapshot != 0 {
		return c.blocks.GetSnapshotList(snapshot)
	}
	return c.blocks.GetList()
}

// listMissingRanges returns a slice that is valid until the next call.
func (c *Copier) listMissingRanges(target *Copy) []Range {
	c.ranges = target.session.AppendMissingRanges(c.ranges[:0])
	if target.prefixCopy != nil {
		c.ranges = c.appendDonatedRanges(c.ranges, target)
	}
	return c.ranges
}

// RequestMissingData queues the demands of target, and reports whether it has any. The caller
// repeats it while it has, because a failed request ends its demand.
func (c *Copier) RequestMissingData(target *Copy) (isMissing bool) {
	for _, missing := range c.listMissingRanges(target) {
		if !c.services.Peers.IsSuspected(missing.Source) {
			c.fetcher.AddDemand(missing.toDemand(target.uid))
			isMissing = true
		}
	}
	return isMissing
}

// sendFetch is a transfer.RequestFunc.
func (c *Copier) sendFetch(demand transfer.Demand, ticket uint64, maxBytes int) (wire.Object, int) {
	target := c.services.FindCopy(demand.UID)
	if target == nil || c.services.Peers.IsSuspected(demand.Source) {
		return wire.ObjectLog, 0
	}
	for _, missing := range c.listMissingRanges(target) {
		if missing.toDemand(target.uid) != demand {
			continue
		}
		c.fetch = wire.Fetch{UID: target.uid, Epoch: target.session.GetEpoch(), Ticket: ticket, Object: missing.Object, Priority: missing.Priority, Snapshot: missing.Snapshot}
		byteCount := c.claimRange(target, missing, maxBytes, &c.fetch)
		if byteCount > 0 {
			c.services.Peers.Send(demand.Source, &c.fetch)
			return missing.Object, byteCount
		}
	}
	return wire.ObjectLog, 0
}

// claimRange completes fetch with the first part of missing that is not requested yet, and
// returns the size of the answer.
func (c *Copier) claimRange(target *Copy, missing Range, maxBytes int, fetch *wire.Fetch) int {
	if missing.Object == wire.ObjectLog {
		fetch.First, fetch.Count = target.logRequest.claimRange(missing, fetch.Epoch, maxBytes, fetch.Ticket, c.fetcher)
		return fetch.Count
	}
	if d := target.prefixCopy; d != nil {
		fetch.UID = d.donor.UID
		fetch.Epoch = d.donor.Epoch
	}
	loadEnd, blockBytes := target.blocks.FindLoadEnd(), c.services.Settings.Budget.BlockBytes
	if missing.Snapshot != 0 {
		loadEnd = target.blocks.FindSnapshotLoadEnd()
	}
	fetch.First, fetch.Count = c.services.Index.ClaimRange(target.getList(missing.Snapshot), max(missing.From, loadEnd), missing.To, maxBytes/blockBytes, fetch.Ticket, c.fetcher.IsPending)
	return fetch.Count * blockBytes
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
func (r *logRequest) claimRange(missing Range, epoch uint64, maxBytes int, ticket uint64, fetcher *transfer.Fetcher) (first, count int) {
	first = missing.From
	if r.source == missing.Source && r.priority == missing.Priority && r.epoch == epoch && fetcher.IsPending(r.ticket) {
		first = max(first, r.end)
	}
	if first >= missing.To {
		return first, 0
	}
	*r = logRequest{ticket, epoch, missing.Source, missing.Priority, min(missing.To, first+maxBytes)}
	return first, r.end - first
}
