package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// retentionDuration is how long a node keeps a session's blocks after it has lost
// its role, in case the new owner selects it as buddy again.
const retentionDuration = 10 * time.Second

// replica is everything that a node holds of one session. At most one of owner
// and following is set, and log is set with either, or during creation.
type replica struct {
	key string
	uid wire.UID
	// record is the newest that the node knows. It may not name the node.
	record wire.Record
	log    *sessionLog
	// blocks is indexed by block number; an absent block has a zero handle. It is
	// independent of log, so that blocks outlive a change of the log.
	blocks []blockstore.Block

	owner     *ownership
	following *following
	// change is the node's own attempt to start the next epoch.
	change *reconfiguration
	// proposals are the logs that other nodes have prepared here.
	proposals []*proposal
	// standbys are those that a member last knew of. They outlast an epoch.
	standbys []wire.Standby
	// sharedLength is a length of the log that each member knows all others to have.
	sharedLength int

	// directoryCall is the ID of the awaited directory request, or 0.
	directoryCall uint64
	// needsRead reports that the node may have missed a change of the record.
	needsRead bool
	// requested marks an idle session for which a client is waiting.
	requested bool
	// idleSince is the last time at which a turn was running.
	idleSince wire.Instant
	// usedAt is the last run time at which the replica had a log.
	usedAt  wire.Instant
	usage   usage
	removed bool
}

func (h *Host) addReplica(key string, uid wire.UID) *replica {
	r := &replica{key: key, uid: uid, idleSince: h.now, usedAt: h.getRunTime()}
	h.replicas[uid] = r
	h.replicaList = append(h.replicaList, r)
	return r
}

// removeReplica frees a replica that has no role and no reconfiguration.
func (h *Host) removeReplica(r *replica) {
	r.log, r.proposals, r.removed = nil, nil, true
	h.truncateBlocks(r, 0)
	h.updateUsage(r)
	delete(h.replicas, r.uid)
}

// isRetained reports whether only blocks are left, which may be evicted.
func (r *replica) isRetained() bool { return r.log == nil && len(r.proposals) == 0 }

func (r *replica) isBuddy() bool { return r.following != nil && r.following.learnerAttempt == 0 }

func (r *replica) isMember() bool { return r.owner != nil || r.isBuddy() }

// getSavedLength returns a length of a member's log that is known to be saved.
func (r *replica) getSavedLength() int {
	if r.owner != nil {
		return r.owner.savedLength
	}
	if delivered := r.log.checkpoint.Delivered; delivered > 0 {
		return max(int(r.log.eventOffsets[delivered-1]), r.sharedLength)
	}
	return r.sharedLength
}

// isSealed reports whether the node has stopped acknowledging and releasing in
// the current epoch (rules 1 and 2). A deletion prepares no log, so the session
// continues until the directory is known to answer.
func (r *replica) isSealed() bool {
	return r.change != nil && (r.change.swapSent || !r.change.isDeletion())
}

// isUrgent reports whether a client is waiting for a replica that has a log.
func (r *replica) isUrgent() bool {
	return r.requested || r.log.isRunning() || r.owner != nil && len(r.owner.replies)+len(r.owner.readers) > 0
}

func (r *replica) newEvent(kind EventKind, cause Cause) Event {
	return Event{Kind: kind, Cause: cause, Key: r.key, Epoch: r.record.Epoch}
}

func (h *Host) tickReplica(r *replica) {
	if r.isRetained() {
		if h.getRunTime()-r.usedAt >= retentionDuration {
			h.removeReplica(r)
		}
		return
	}
	r.usedAt, h.usedAt = h.getRunTime(), h.getRunTime()
	if r.log != nil && r.log.isRunning() {
		r.idleSince = h.now
		h.countPhase(r)
	}
	h.tickProposals(r)
	if r.owner != nil {
		h.tickOwner(r)
	} else if r.following != nil {
		h.tickFollowing(r)
	}
	if r.change != nil {
		h.tickReconfiguration(r)
	} else if r.needsRead && h.activity.admitBackgroundChange() {
		h.readRecord(r)
	}
}

func (r *replica) hasBlock(index int) bool {
	return index < len(r.blocks) && r.blocks[index].Handle != 0
}

// findMissingBlock returns the first index in [from, to) without a block, or
// else max(from, to).
func (r *replica) findMissingBlock(from, to int) int {
	for from < to && r.hasBlock(from) {
		from++
	}
	return from
}

// storeBlock takes over the reference to block.
func (h *Host) storeBlock(r *replica, index int, block blockstore.Block) {
	h.dropBlock(r, index)
	if index >= len(r.blocks) {
		r.blocks = append(r.blocks, make([]blockstore.Block, index+1-len(r.blocks))...)
	}
	r.blocks[index] = block
	h.totals.heldBlocks++
}

func (h *Host) dropBlock(r *replica, index int) {
	if r.hasBlock(index) {
		h.environment.ReleaseBlock(r.blocks[index].Handle)
		r.blocks[index] = blockstore.Block{}
		h.totals.heldBlocks--
	}
}

func (h *Host) truncateBlocks(r *replica, count int) {
	for index := count; index < len(r.blocks); index++ {
		h.dropBlock(r, index)
	}
	r.blocks = r.blocks[:min(count, len(r.blocks))]
}

// dropMismatchedBlocks drops the blocks from index first on that the log
// contradicts, such as the forked tail of a former owner.
func (h *Host) dropMismatchedBlocks(r *replica, first int) {
	for index := first; index < min(len(r.blocks), len(r.log.checksums)); index++ {
		if r.blocks[index].Checksum != r.log.checksums[index] {
			h.dropBlock(r, index)
		}
	}
}
