package session

import (
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/census"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Summary describes one session of which a node is owner or buddy.
type Summary struct {
	Key        string
	IsOwner    bool
	Epoch      uint64
	Owner      string
	Buddies    []string
	Standby    string
	Generating bool
	Repairing  bool
	// IsCache reports that the session remains only as a cache of its context.
	IsCache bool
	// SameRack and CompleteCopies are set by the owner.
	SameRack       bool
	CompleteCopies int
	LastEventID    uint64
	ContextTokens  int
	// ReservedBytes is the memory of one copy: blocks, log and a running turn's next tokens.
	ReservedBytes int64
}

// Summarize describes a session of which the node is a member.
func (s *Session) Summarize() Summary {
	names, settings, usage := s.node.Peers, s.node.Settings, s.blocks.GetUsage()
	summary := Summary{
		Key: s.key, IsOwner: s.owner != nil, Epoch: s.record.Epoch,
		Owner: names.GetName(s.record.Owner), Buddies: names.ListNames(s.record.Buddies), Standby: names.GetName(s.getStandby()),
		Generating: s.log.IsRunning(), IsCache: !s.log.HasVisibleTurn(), LastEventID: s.log.CountEvents(), ContextTokens: len(s.log.GetTokens()),
		ReservedBytes: settings.GetBlockBytes(settings.CountBlocks(len(s.log.GetTokens()))) + usage.LogBytes + usage.GrowthBytes,
	}
	if s.owner == nil {
		summary.Repairing = s.follower.GetBlockProgress().Missing > 0 && s.log.IsRunning()
		return summary
	}
	summary.Repairing = s.owner.followers.IsRepairing()
	summary.SameRack = s.owner.followers.IsOnOneRack()
	summary.CompleteCopies = s.owner.followers.CountCompleteCopies()
	return summary
}

// DescribeHint describes the last whole input. A turn that only appends to the context has
// no signature, and leaves the first turn's input in place.
func (s *Session) DescribeHint() *wire.Hint {
	turn := s.log.GetLastTurn()
	signature := s.log.ReadRequest(turn).Signature
	if signature.IsZero() {
		signature = s.log.ReadRequest(s.log.GetTurn(0)).Signature
	}
	return &wire.Hint{Key: s.key, Record: s.record, After: turn.After, Signature: signature}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (s *Session) computeCounts() (counts census.Entry) {
	counts.Backed = countIf(s.role == wire.RoleBuddy)
	counts.Standing = countIf(s.role == wire.RoleStandby)
	counts.Transient = countIf(s.role == wire.RoleNone || s.role == wire.RoleLearner)
	counts.Sealed = countIf(s.IsMember() && s.isSealed())
	counts.Dependents = countIf(s.isDependent())
	counts.BackgroundChanges = countIf(!s.isUrgent() && (s.directoryCall != 0 || (s.change != nil && s.change.GetPhase() != reconfig.PhaseSelecting)))
	if s.follower != nil {
		counts.MissingBlocks = s.follower.CountMissingBlocks()
		counts.Repairing = countIf(s.record.Buddies[0] == s.node.Settings.Self.ID && s.findFailedMember() != 0)
	}
	if s.owner != nil {
		s.owner.addCounts(&counts)
	}
	return counts
}

func (o *owner) addCounts(counts *census.Entry) {
	log, standby := &o.session.log, o.followers.FindFollower(o.mover.GetStandby())
	counts.Owned = countIf(log.HasVisibleTurn())
	counts.Cached = 1 - counts.Owned
	counts.Generating = countIf(log.IsRunning())
	counts.Repairing = countIf(o.followers.IsRepairing())
	counts.StandbyIncomplete = countIf(standby != nil && !o.followers.IsComplete(standby))
	counts.EmptyStandbys = countIf(standby != nil && standby.Ack.Length == 0)
	counts.SameRack = countIf(o.followers.IsOnOneRack())
	counts.Moves = countIf(o.mover.IsMoving())
	counts.Handovers = countIf(o.mover.GetMove().IsHandover && log.IsRunning())
	counts.Copies = countIf(o.mover.GetLearner() != 0)
	for _, buddy := range o.followers.ListBuddies() {
		counts.UnrepairedBlocks += counts.Repairing * buddy.Ack.Blocks.Missing
	}
	if counts.Owned > 0 {
		counts.TenantUsage = tenant.Usage{Streams: int64(counts.Generating), ContextBytes: call.ComputeCharge(o.session.node.Settings, log).SessionBytes}
	}
}
