package replica

import (
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GrantVote lets standby take over if all members fail (rule 23). It does nothing unless the
// session is idle and its whole log is committed. It reports whether the grant, or its
// confirmation, has to wait for another Append. scratch is overwritten.
func (l *Leader) GrantVote(now clock.Running, standby *Progress, scratch *wire.Append) (needsAppend bool) {
	if standby.MayHoldVote() || l.config.Log.IsRunning() || l.HasUncommitted() || l.lastIndex == 0 ||
		l.committed.Checkpoint.Length != l.config.Log.GetLength() {
		return false
	}
	if l.statelessIndex == l.lastIndex {
		return true // A follower keeps the first checkpoint of each index.
	}
	l.renewsVote = true
	standby.voteIndex = l.lastIndex
	standby.grantIndex = l.lastIndex
	l.sendPosition(now, standby, &l.committed, scratch)
	if standby.Role == wire.RoleStandby {
		return false
	}
	standby.grantIndex++ // A learner has acknowledged that index before the grant.
	return true
}

// RevokeVote makes the next Append end the standby's vote, and reports whether one is needed for that.
func (l *Leader) RevokeVote() (needsAppend bool) {
	needsAppend = l.renewsVote
	l.renewsVote = false
	return needsAppend
}

// sendToVoteHolder renews or ends a vote. An Append that only ends it carries no entries, so
// that a turn does not wait for the standby to fetch its input.
func (l *Leader) sendToVoteHolder(now clock.Running, holder *Progress, position *Position, scratch *wire.Append) {
	if l.renewsVote {
		holder.voteIndex = position.Index
	} else if holder.Role == wire.RoleStandby {
		l.statelessIndex = position.Index
		position = &Position{Index: position.Index, Checkpoint: wire.Checkpoint{Length: holder.sentLength}, heldBlocks: holder.sentBlocks}
	}
	l.sendPosition(now, holder, position, scratch)
}
