// Package tracker is an owner's view of its followers in one epoch. It sends them the log,
// and judges from their acknowledgements which have failed, which are complete, and how far
// generation may run ahead of them.
package tracker

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A turn stops generating while a voter's log lags by maxUncommittedTokens, or on a small link by as few as
// minUncommittedTokens. Their Appends cannot be withheld, so those of all turns must fit the budget's margin.
const minUncommittedTokens, maxUncommittedTokens = 8, 32

// Services are the modules of the node that its trackers use.
type Services struct {
	Settings *nodeconfig.Settings
	Now      *clock.Time
	Peers    *peers.Table
	Planner  *planner.Planner
	Pacer    *background.Pacer
	Ledger   *admission.Ledger
	// ProtectionDelay counts each committed event.
	ProtectionDelay *telemetry.DelayHistogram

	scratch wire.Append // keeps the token path free of allocations
}

// Tracker extends a replica.Leader by the session's blocks and the state of the peers.
type Tracker struct {
	replica.Leader
	services *Services
	log      *sessionlog.Log
	blocks   *memory.Context
	// announcedLength and announcedBlocks are those of the last Append.
	announcedLength, announcedBlocks int
	announcedSnapshots               wire.SnapshotOffers
	awaitedSnapshot                  int
	// repairingSince is 0 while protection is full.
	repairingSince clock.Monotonic
}

// New returns the Tracker for the epoch of record. Earlier epochs have committed log up to
// committedLength.
func New(services *Services, record wire.Record, log *sessionlog.Log, blocks *memory.Context, committedLength int) Tracker {
	config := replica.LeaderConfig{
		Record: record, BuddyCount: record.CountBuddies(services.Settings.BuddyCount),
		Log: log, Sender: services.Peers, CommittedLength: committedLength, MaxPushSize: services.Settings.Budget.PushBytes,
	}
	return Tracker{Leader: replica.NewLeader(config), services: services, log: log, blocks: blocks}
}

// IsAppendDue reports whether the log or the blocks have changed since the last AnnounceCheckpoint.
func (t *Tracker) IsAppendDue() bool {
	return t.announcedLength != t.log.GetLength() || t.announcedBlocks != t.blocks.CountHeld() || t.announcedSnapshots != t.blocks.ListSnapshotOffers()
}

// IsWindowFull reports whether new output should wait for a commit, and share the next Append. Nodes that lack
// CPU then handle fewer messages, so that no queue between them outgrows wire.OwnerLease. See journal/overload.md.
func (t *Tracker) IsWindowFull() bool {
	const maxContendedAppends = 2
	if t.GetLatest().Index-t.GetCommitted().Index < maxContendedAppends {
		return false
	}
	return t.services.Peers.IsContended() || slices.ContainsFunc(t.ListFollowers(), func(follower *replica.Progress) bool {
		return t.services.Peers.GetPeer(follower.ID).IsContended()
	})
}

// AnnounceCheckpoint sends the log up to checkpoint, its end, to the followers.
func (t *Tracker) AnnounceCheckpoint(checkpoint *wire.Checkpoint) {
	t.announcedLength = checkpoint.Length
	t.announcedBlocks = t.blocks.CountHeld()
	t.announcedSnapshots = t.blocks.ListSnapshotOffers()
	t.SendAppend(*t.services.Now, checkpoint, t.announcedBlocks, t.announcedSnapshots, &t.services.scratch)
}

// RecordAck takes an acknowledgement of follower. CommitAppends must follow.
func (t *Tracker) RecordAck(follower *replica.Progress, ack *wire.Ack) {
	ack.LagTokens = cmp.Or(ack.LagTokens, follower.Ack.LagTokens)
	t.HandleAck(t.services.Now.Running, follower, ack, &t.services.scratch)
	t.keepRequestedSnapshots()
}

// CommitAppends commits all that every voter has acknowledged, and returns the position after that.
func (t *Tracker) CommitAppends() *replica.Position {
	committed := t.GetCommitted()
	for eventCount := committed.EventCount; t.AdvanceCommit(); eventCount = committed.EventCount {
		if committed.Index > 1 && committed.EventCount > eventCount {
			delay := t.services.Now.Monotonic.Sub(committed.SentAt)
			t.services.ProtectionDelay.AddEvents(delay, committed.EventCount-eventCount)
			t.services.Pacer.RecordDelay(background.SignalCommit, delay)
		}
	}
	return committed
}

// IsBuddy reports whether follower is a buddy of this epoch, or of the next one during its move.
func (t *Tracker) IsBuddy(follower *replica.Progress) bool {
	return follower.Role == wire.RoleBuddy || (follower.Role == wire.RoleLearner && t.IsJoint())
}

// GetBlockPolicy returns the blocks that the owner expects of follower.
func (t *Tracker) GetBlockPolicy(follower *replica.Progress) wire.BlockPolicy {
	switch {
	case t.log.IsLogOnly():
		return wire.BlocksNone
	case !t.IsBuddy(follower):
		return wire.BlocksBestEffort
	case t.hasOtherEngine(follower):
		return wire.BlocksNone
	}
	return wire.BlocksWithinLag
}

// ComputeCeiling returns the length up to which the running turn may extend the context. It is
// ahead of the voters by getUncommittedLimit in the log, or by the lag that they permit in
// the blocks of those with wire.BlocksWithinLag. isKnown is false while a buddy has not acknowledged the turn.
func (t *Tracker) ComputeCeiling() (ceiling int, isKnown bool) {
	uncommittedCount := int(t.log.CountEvents() - t.GetCommitted().EventCount)
	ceiling = len(t.log.GetTokens()) + min(t.log.CountRemainingTokens(), t.getUncommittedLimit()-uncommittedCount)
	for _, follower := range t.ListFollowers() {
		if !t.IsBuddy(follower) {
			continue
		}
		if follower.Ack.Length < t.log.GetLastTurn().End {
			return 0, false // its blocks are those of an earlier context
		}
		if t.GetBlockPolicy(follower) != wire.BlocksWithinLag {
			continue
		}
		ceiling = min(ceiling, t.paceBound(follower, t.getLagBound(follower))) // rule 22
	}
	return ceiling, true
}

func (t *Tracker) getUncommittedLimit() int {
	settings := t.services.Settings
	tokenCount := settings.CountMarginTokens() / max(t.services.Ledger.CountOwnedStreams(), 1)
	return min(max(tokenCount, minUncommittedTokens), maxUncommittedTokens)
}

// HasCongestedVoter reports whether frames exceed the link budget of a voter.
func (t *Tracker) HasCongestedVoter() bool {
	return slices.ContainsFunc(t.ListFollowers(), func(follower *replica.Progress) bool {
		return follower.IsVoter && t.services.Peers.GetPeer(follower.ID).Load.Has(wire.LoadCongested)
	})
}

// KeepsLagBound reports whether the tokens up to ceiling, which are already granted, would leave
// follower within rule 22.
func (t *Tracker) KeepsLagBound(follower *replica.Progress, ceiling int) bool {
	return t.log.IsLogOnly() || ceiling <= t.getLagBound(follower)
}

// getLag returns the lag that follower permits.
func (t *Tracker) getLag(follower *replica.Progress) int {
	return max(follower.Ack.LagTokens, t.services.Settings.Restore.MinLagTokens)
}

// getLagBound returns the length of the longest context that follower could restore within the limit.
func (t *Tracker) getLagBound(follower *replica.Progress) int {
	return t.services.Settings.CountTokens(t.GetFrontier(follower)) + t.getLag(follower)
}

// CountUncopiedTokens returns the most tokens whose blocks a buddy lacks, apart from those of a repair.
func (t *Tracker) CountUncopiedTokens() (count int) {
	for _, buddy := range t.ListBuddies() {
		frontier := buddy.Ack.Blocks.Frontier
		if buddy.Ack.Epoch == 0 {
			frontier = t.blocks.CountHeld()
		}
		if t.GetBlockPolicy(buddy) == wire.BlocksWithinLag {
			count = max(count, len(t.log.GetTokens())-t.services.Settings.CountTokens(frontier))
		}
	}
	return count
}

// GetSnapshotSpacing returns the tokens between two snapshots that keep every buddy within its lag.
func (t *Tracker) GetSnapshotSpacing() int {
	lagTokens := 0
	for _, follower := range t.ListFollowers() {
		if t.GetBlockPolicy(follower) == wire.BlocksWithinLag {
			lagTokens = min(cmp.Or(lagTokens, t.getLag(follower)), t.getLag(follower))
		}
	}
	// Without a copy, snapshots only shorten the next turn's prefill.
	return t.services.Settings.Restore.GetSnapshotSpacing(cmp.Or(lagTokens, nodeconfig.GrowthHorizon))
}
