package history

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TransitTokens is the end of a context whose blocks a complete copy may lack.
const TransitTokens = 256

type blockKey struct {
	memberKey
	index int
}

// ListContextBlocks returns the Blocks that are not part of a snapshot.
func (h *History) ListContextBlocks() []Block {
	type fetchKey struct {
		from   wire.MemberID
		ticket uint64
	}
	isSnapshot := map[fetchKey]bool{}
	for _, message := range h.Messages {
		if fetch, isFetch := message.Body.(*wire.Fetch); isFetch && fetch.Snapshot != 0 {
			isSnapshot[fetchKey{message.From, fetch.Ticket}] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(h.Blocks), func(block Block) bool { return isSnapshot[fetchKey{block.To, block.Header.Ticket}] })
}

// indexBlockTimes returns the time at which each block first reached each node intact.
func (h *History) indexBlockTimes() map[blockKey]time.Duration {
	times := map[blockKey]time.Duration{}
	for _, block := range slices.Backward(h.ListContextBlocks()) {
		if !block.Corrupted {
			times[blockKey{memberKey{block.Header.UID, block.To}, int(block.Header.Index)}] = block.Time
		}
	}
	return times
}

// checkBlockLag checks that at the release of event, the buddy had the blocks that the epoch
// made, except those within the longest lag that it has permitted. A buddy that has reported absent blocks gets
// those of earlier turns by repair.
func (r *logReplay) checkBlockLag(release *Message, buddy followerKey, event loggedEvent) {
	follower, log, startLength := r.followers[buddy], r.getLog(buddy.uid, buddy.follower), r.startLengths[buddy.epochKey]
	if event.content == doneContent {
		return
	}
	if buddy.epoch > 1 {
		follower.checkedBlocks = max(follower.checkedBlocks, log.countBlocksBefore(startLength))
	}
	if follower.hasReportedAbsence {
		follower.checkedBlocks = max(follower.checkedBlocks, event.earlierTokens/fake.TokensPerBlock)
	}
	for ; follower.checkedBlocks*fake.TokensPerBlock+max(follower.lagTokens, TransitTokens) < event.contextTokens; follower.checkedBlocks++ {
		if !r.hasBlock(blockKey{memberKey{buddy.uid, buddy.follower}, follower.checkedBlocks}, buddy.epoch, release.Time) {
			r.reportf(release.SessionID, "token %d of the context was released in epoch %d at %v, while %s was without block %d",
				event.contextTokens, buddy.epoch, release.Time, r.getName(buddy.follower), follower.checkedBlocks)
		}
	}
}

// hasBlock reports whether a buddy of epoch can have the block at now, from its own session
// or from another with the same prefix.
func (r *logReplay) hasBlock(block blockKey, epoch uint64, now time.Duration) bool {
	if r.wasForwarded(block, now) || r.wasOwner(block.memberKey, epoch) {
		return true
	}
	tokenCount := (block.index + 1) * fake.TokensPerBlock
	prefixHash := r.logs[block.memberKey].getPrefixHash(tokenCount)
	for other, log := range r.logs {
		isShared := other.member == block.member && other.uid != block.uid && log.getPrefixHash(tokenCount) == prefixHash
		if isShared && (r.wasForwarded(blockKey{other, block.index}, now) || r.wasOwner(other, log.epoch+1)) {
			return true
		}
	}
	return false
}

func (r *logReplay) wasForwarded(block blockKey, now time.Duration) bool {
	forwardedAt, exists := r.blockTimes[block]
	return exists && forwardedAt <= now
}

// wasOwner reports whether the node owned an epoch before endEpoch, in which it may
// have computed blocks that no proxy saw.
func (r *logReplay) wasOwner(node memberKey, endEpoch uint64) bool {
	for epoch := range endEpoch {
		if record := r.records[epochKey{node.uid, epoch}]; record != nil && record.Owner == node.member {
			return true
		}
	}
	return false
}
