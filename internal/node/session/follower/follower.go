// Package follower is the role of a buddy, learner or standby in one epoch. It applies the
// owner's appends, lists what the node has to fetch, and acknowledges what it has.
package follower

import (
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Services are the modules of the node that its followers use.
type Services struct {
	Settings *nodeconfig.Settings
	Sender   wire.Sender
	// IsLinkSaturated reports that the node's streams are together faster than the link budget.
	IsLinkSaturated bool

	scratch wire.Ack // keeps the token path free of allocations
}

// Assignment is what the owner has asked of a follower.
type Assignment struct {
	Role wire.Role
	// Priority is that with which a learner is admitted.
	Priority wire.AdmissionPriority
	// IsUrgent reports that a turn was running or waiting at the time.
	IsUrgent bool
	// IsLogOnly and IsRequired are those of wire.Follow.
	IsLogOnly, IsRequired bool
}

// Follower extends a replica.Follower by the session's blocks.
type Follower struct {
	replica.Follower
	services   *Services
	log        *sessionlog.Log
	blocks     *memory.Context
	uid        wire.UID
	epoch      uint64
	owner      wire.MemberID
	assignment Assignment
	// ownerBlocks is the number of leading blocks that the owner can send.
	ownerBlocks int
	// Tokens do not wait for the first baseBlocks, which repair copies. That number was
	// set when the log had turnCount turns.
	baseBlocks, turnCount int
	// acknowledged and acknowledgedLag are those of the last Ack.
	acknowledged    wire.BlockProgress
	acknowledgedLag int
	snapshots       snapshotState
}

// New returns a Follower that starts the epoch of record at start. SetAssignment must follow.
func New(services *Services, record *wire.Record, log *sessionlog.Log, blocks *memory.Context, start wire.Checkpoint) Follower {
	return Follower{Follower: replica.NewFollower(log, start), services: services, log: log, blocks: blocks, uid: record.UID, epoch: record.Epoch, owner: record.Owner}
}

// GetAssignment returns the argument of the last SetAssignment.
func (f *Follower) GetAssignment() Assignment { return f.assignment }

// SetAssignment starts a role, which the session must already report to its blocks.
func (f *Follower) SetAssignment(assignment Assignment) {
	f.assignment, f.acknowledgedLag = assignment, 0
	f.blocks.RestoreBlocks()
	f.ResetBase()
}

// RaiseUrgency takes the IsUrgent and IsRequired of a repeated assignment.
func (f *Follower) RaiseUrgency(isUrgent, isRequired bool) {
	f.assignment.IsRequired = f.assignment.IsRequired || isRequired
	f.assignment.IsUrgent = f.assignment.IsUrgent || isUrgent
}

// CountOwnerBlocks returns the number of leading blocks that the owner can send.
func (f *Follower) CountOwnerBlocks() int { return f.ownerBlocks }

// CountMissingBlocks returns the number of blocks that the node has yet to copy.
func (f *Follower) CountMissingBlocks() int {
	return max(min(f.ownerBlocks, f.blocks.CountListed())-f.blocks.CountHeld(), 0) + f.countMissingSnapshotBlocks()
}

// ApplyAppend takes an Append of the follower's epoch. FollowLog and SendAck must follow.
func (f *Follower) ApplyAppend(message *wire.Append) error {
	f.ownerBlocks, f.snapshots.offers = message.HeldBlocks, message.Snapshots
	return f.HandleAppend(message)
}

// HasNewTurn reports whether the log has gained a turn since the last FollowLog.
func (f *Follower) HasNewTurn() bool { return f.turnCount != f.log.CountTurns() }

// IsLogComplete reports whether the node has all of the log that the owner has announced.
func (f *Follower) IsLogComplete() bool { return f.GetOwnerLength() <= f.log.GetLength() }

// FollowLog must follow each extension of the log.
func (f *Follower) FollowLog() {
	f.ApplyPending()
	f.blocks.FollowLog()
	if f.IsLogComplete() {
		f.blocks.NoteLatestSnapshot(f.snapshots.offers.GetLatest())
	}
	if f.HasNewTurn() {
		f.ResetBase()
	}
	if f.blocks.IsSuspended() {
		f.ExtendBase()
	}
	f.selectSnapshot()
}

// ResetBase leaves the absent blocks of earlier output to repair, unless they are within the lag.
func (f *Follower) ResetBase() {
	f.turnCount = f.log.CountTurns()
	f.baseBlocks = 0
	stopsStream := f.assignment.Role == wire.RoleBuddy && f.log.IsStreaming() && f.blocks.GetPermittedLag() > 0 &&
		f.blocks.CountHeld()+f.services.Settings.CountBlocks(f.getLag()) < f.log.CountSettledBlocks()
	if stopsStream || f.blocks.NeedsRebuild() {
		f.baseBlocks = f.log.CountSettledBlocks()
		// A turn's first token waits for a new snapshot anyway, unless older blocks have to precede that.
		isStarting := f.log.IsRunning() && !f.log.IsStreaming()
		f.snapshots.isRepairing = !isStarting || f.blocks.CountHeld() < f.baseBlocks
	}
}

// ExtendBase follows the promotion of a node for which generation has not waited so far. It leaves
// the absent blocks to repair if they take over half of the least lag, or the next token would wait for them.
func (f *Follower) ExtendBase() {
	settledCount, tolerance := f.log.CountSettledBlocks(), f.services.Settings.CountBlocks(f.getLag()/2)
	if f.blocks.CountHeld()+tolerance < settledCount {
		f.baseBlocks = settledCount
	}
	f.snapshots.isRepairing = f.snapshots.isRepairing || f.blocks.GetLatestSnapshot()+tolerance < settledCount
}

// GetBlockProgress returns what the next Ack will report.
func (f *Follower) GetBlockProgress() wire.BlockProgress {
	if f.blocks.IsSuspended() { // All blocks are left to repair, so no token waits for the node's memory.
		blockCount := f.services.Settings.CountBlocks(len(f.log.GetTokens()))
		progress := wire.BlockProgress{Missing: blockCount - f.blocks.CountHeld(), Frontier: blockCount}
		f.addSnapshotProgress(&progress)
		return progress
	}
	base := min(f.baseBlocks, f.log.CountSettledBlocks())
	if f.ownerBlocks+f.services.Settings.CountTransitBlocks() >= base {
		base = min(base, f.ownerBlocks) // an idle successor does not recompute its own lag
	}
	progress := wire.BlockProgress{Missing: max(base-f.blocks.CountHeld(), 0), Frontier: f.blocks.FindFrontier(base), IsEvicted: f.blocks.IsEvicted()}
	f.addSnapshotProgress(&progress)
	return progress
}

// CountLagTokens returns the tokens after the node's last restore point, apart from those of a repair.
func (f *Follower) CountLagTokens() int { return f.countLagTokens(new(f.GetBlockProgress())) }

func (f *Follower) countLagTokens(progress *wire.BlockProgress) int {
	blockCount := progress.Frontier
	if f.services.Settings.HasSnapshots() {
		blockCount = min(blockCount, progress.Snapshot)
	}
	return max(len(f.log.GetTokens())-f.services.Settings.CountTokens(blockCount), 0)
}

// getLag returns the lag that the next Ack will permit.
func (f *Follower) getLag() int {
	return max(f.blocks.GetPermittedLag(), f.services.Settings.Restore.MinLagTokens)
}

// countMarginTokens returns half of the lag, or of the tokens in transit if those are fewer.
func (f *Follower) countMarginTokens() int {
	return min(f.getLag(), f.services.Settings.CountTokens(f.services.Settings.CountTransitBlocks())) / 2
}

// SendAck stays silent while the node is sealed, which the owner takes as a failure.
func (f *Follower) SendAck() {
	f.acknowledgedLag = 0
	f.AnswerAppend()
}

// AnswerAppend is SendAck without the repetition of an unchanged lag.
func (f *Follower) AnswerAppend() {
	if f.IsSealed() {
		return // rule 1
	}
	f.acknowledged = f.GetBlockProgress()
	ack := &f.services.scratch
	*ack = wire.Ack{UID: f.uid, Epoch: f.epoch, Index: f.GetAckIndex(), Length: f.log.GetLength(), Blocks: f.acknowledged}
	if lag := f.getLag(); lag != f.acknowledgedLag {
		ack.LagTokens, f.acknowledgedLag = lag, lag
	}
	f.services.Sender.Send(f.owner, ack)
}

// ReportBlocks acknowledges new blocks, unless the last Ack was so close to complete that
// the owner cannot be waiting for this one. The last block of an idle session is always acknowledged.
func (f *Follower) ReportBlocks() {
	if f.GetOwnerLength() == 0 {
		return // the first Append may change the context, and gets an Ack anyway
	}
	f.selectSnapshot()
	progress, last := f.GetBlockProgress(), f.acknowledged
	settings := f.services.Settings
	unreportedTokens := min(f.acknowledgedLag/2, f.countMarginTokens())
	mayWait := last.Frontier+settings.CountBlocks(unreportedTokens) < settings.CountBlocks(len(f.log.GetTokens()))
	hasRegressed := progress.Frontier < last.Frontier || progress.Missing > last.Missing || progress.IsEvicted != last.IsEvicted
	isFinal := !f.log.IsRunning() && progress.Frontier >= f.ownerBlocks
	permitsMore := f.log.IsRunning() && f.getLag() > f.acknowledgedLag && f.countLagTokens(&last) >= f.acknowledgedLag
	hasNewSnapshot := f.isSnapshotAckDue(&last, &progress)
	if hasRegressed || hasNewSnapshot || permitsMore || (progress != last && (last.Missing > 0 || mayWait || isFinal)) {
		f.SendAck()
	}
}
