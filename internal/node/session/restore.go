package session

import (
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// omitsBlocks reports whether the node keeps only the log of a session with wire.ProtectionLog.
func (s *Session) omitsBlocks() bool {
	if !s.log.IsLogOnly() {
		return false
	}
	owner := s.record.Owner
	if record := s.findClaimingRecord(); record != nil {
		owner = record.Owner
	}
	return owner != 0 && owner != s.node.Settings.Self.ID
}

// describeRestore returns the running or announced turn of a buddy, which will reach turnBlocks.
func (s *Session) describeRestore(turnBlocks int) restorelimit.Turn {
	lagTokens := len(s.log.GetTokens())
	if s.follower != nil {
		lagTokens = s.follower.CountLagTokens()
	}
	return restorelimit.Turn{
		Rates: s.node.Scheduler.GetRates(len(s.log.GetTokens())), ContextTokens: max(s.node.Settings.CountTurnTokens(turnBlocks), len(s.log.GetTokens())),
		LagTokens: lagTokens, PermittedTokens: s.blocks.GetPermittedLag(), IsStarting: !s.log.IsStreaming(),
		InputTokens: len(s.log.GetTokens()) - s.node.Settings.CountTokens(s.log.CountSettledBlocks()),
		LinkRate:    s.node.Settings.Budget.Rate, LinkTurnCount: max(s.node.Ledger.GetTotals().BuddyCount.CountCopiedStreams()-1, 0),
	}
}

// permitLag sets the lag that a follower's acknowledgements permit its owner (rule 22).
func (s *Session) permitLag() {
	n, owner := s.node, s.node.Peers.GetPeer(s.record.Owner)
	s.blocks.SetRepairing(s.follower.GetBlockProgress().Missing > 0)
	switch {
	case s.role < wire.RoleLearner || s.omitsBlocks():
		s.blocks.SetPermittedLag(0)
	default:
		turn := s.describeRestore(s.computeUsage().TurnBlocks)
		if !s.hasTurn() {
			turn.Rates = restorelimit.Rates{} // It keeps only the lag of its last turn.
		}
		lagTokens := n.Ledger.ComputeLag(s.blocks.GetUsage(), n.Peers.GetDomain(owner), &turn)
		if n.Settings.HoldUntilCopied && !n.Settings.HasSnapshots() { // No token may precede more blocks than are in transit.
			lagTokens = min(lagTokens, n.Settings.CountTokens(n.Settings.CountTransitBlocks()))
		}
		s.blocks.SetPermittedLag(lagTokens)
	}
}

// addRestoreUsage completes the usage of an owner or a buddy.
func (s *Session) addRestoreUsage(usage *admission.Usage) {
	n := s.node
	if usage.Streams == 0 || usage.IsLogOnly {
		return
	}
	if usage.Role == wire.RoleBuddy {
		turn := s.describeRestore(usage.TurnBlocks)
		usage.Restore = n.Settings.Restore.ComputeCost(&turn)
	}
	if tokenCount := s.countUncopiedInput(); tokenCount > 0 {
		usage.CopyDelay = n.Settings.GetCopyDelay(tokenCount, usage.Role, n.Scheduler.GetRates(tokenCount))
	}
}

// countUncopiedInput returns the tokens for whose blocks a turn's first token has yet to wait.
func (s *Session) countUncopiedInput() int {
	switch {
	case s.owner != nil && s.owner.pending != nil:
		return s.owner.pending.call.CountNewTokens()
	case !s.log.IsRunning() || s.log.IsStreaming():
		return 0
	case s.owner != nil:
		return s.owner.followers.CountUncopiedTokens()
	}
	return len(s.log.GetTokens()) - s.node.Settings.CountTokens(s.blocks.CountHeld())
}
