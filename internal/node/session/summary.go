package session

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Summary describes one session of which a node is a member.
type Summary struct {
	Key        string
	IsOwner    bool
	Epoch      uint64
	Owner      string
	Buddies    []string
	Standby    string
	Generating bool
	Repairing  bool
	IsLogOnly  bool
	// IsCache reports that the session remains only as a cache of its context.
	IsCache bool
	// SameRack, IsKeptInStore and CompleteCopies are set by the owner. The second reports that the store has the end of every turn.
	IsKeptInStore  bool
	SameRack       bool
	CompleteCopies int
	LastEventID    uint64
	ContextTokens  int
	// ReservedBytes is the memory of one copy: blocks, log and a running turn's next tokens.
	ReservedBytes int64
}

// GetKey returns the session's key.
func (s *Session) GetKey() string { return s.key }

// Summarize describes a session of which the node is a member.
func (s *Session) Summarize() Summary {
	settings, usage := s.node.Settings, s.blocks.GetUsage()
	summary := Summary{
		Key: s.key, IsOwner: s.owner != nil, Epoch: s.record.Epoch,
		Owner:      s.formatName(s.record.Owner),
		Generating: s.log.IsRunning(), IsCache: !s.log.HasVisibleTurn(), IsLogOnly: s.log.IsLogOnly(), LastEventID: s.log.CountEvents(), ContextTokens: len(s.log.GetTokens()),
		ReservedBytes: settings.GetBlockBytes(settings.CountBlocks(len(s.log.GetTokens()))) + usage.LogBytes + usage.GrowthBytes,
	}
	for index, id := range s.record.Buddies {
		if index < s.countBuddies(&s.record) {
			summary.Buddies = append(summary.Buddies, s.formatName(id))
		} else {
			summary.Standby = s.formatName(id)
		}
	}
	if s.owner == nil {
		summary.Repairing = s.role == wire.RoleBuddy && s.follower.GetBlockProgress().Missing > 0 && s.log.IsRunning() && !s.log.IsLogOnly()
		return summary
	}
	// No gateway can connect to a follower that is not registered.
	isUnregistered := func(id wire.MemberID) bool { return !s.node.Peers.GetPeer(id).Registered }
	summary.Repairing = s.owner.lacksFullProtection() || slices.ContainsFunc(s.record.Buddies, isUnregistered)
	summary.IsKeptInStore = s.owner.isKeptInStore()
	summary.SameRack = s.owner.followers.IsOnOneRack()
	summary.CompleteCopies = s.owner.followers.CountCompleteCopies()
	return summary
}

// formatName returns the name of the node id, or "" for 0. The name of a node that left the
// membership may be unknown.
func (s *Session) formatName(id wire.MemberID) string {
	name := s.node.Peers.GetName(id)
	if name == "" && id != 0 {
		return fmt.Sprint("unregistered-", id)
	}
	return name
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

func (s *Session) computeCounts() (counts sessionstats.Entry) {
	counts.BuddyCount = countIf(s.role == wire.RoleBuddy)
	counts.StandbyCount = countIf(s.role < wire.RoleBuddy && s.IsMember())
	counts.Transient = countIf(!s.IsMember())
	counts.Sealed = countIf(s.IsMember() && s.isSealed())
	counts.AwaitingMemory = countIf(s.blocks.IsSuspended())
	counts.Dependents = countIf(s.isDependent())
	counts.BackgroundJobs = countIf(s.hasBackgroundJob())
	if s.follower != nil {
		counts.Repairing = countIf(s.isNextOwner())
		counts.Ownerless = counts.Repairing
	}
	if s.follower != nil && s.role != wire.RoleStandby {
		counts.MissingBlocks = s.follower.CountMissingBlocks()
		isDrained := s.log.IsRunning() && s.node.Peers.GetPeer(s.record.Owner).Load.IsShuttingDown()
		counts.DrainedTurns = countIf(isDrained && counts.MissingBlocks > s.node.Settings.CountTransitBlocks())
	}
	if s.owner != nil {
		s.owner.addCounts(&counts)
	}
	counts.Deferred = countIf(counts.Repairing > 0 && !s.log.IsRunning() && s.hasSuccessor())
	return counts
}

// isNextOwner reports whether a follower is the first that can take over from a failed owner. An
// idle session may wait for that owner's return instead.
func (s *Session) isNextOwner() bool {
	if s.findFailedMember() == 0 {
		return false
	}
	first := s.record.Buddies[0]
	return first == s.node.Settings.Self.ID || s.node.Peers.IsSuspected(first)
}

// hasSuccessor reports whether the session would survive the loss of this node too.
func (s *Session) hasSuccessor() bool {
	if s.owner == nil {
		other := s.getOtherVoter()
		return other != 0 && !s.node.Peers.IsSuspected(other)
	}
	followers := &s.owner.followers
	return slices.ContainsFunc(followers.ListMembers(), func(follower *replica.Progress) bool { return !followers.HasFailed(follower) })
}

// isStandbyIncomplete is false if no node can be the standby.
func (o *owner) isStandbyIncomplete() bool {
	if standby := o.mover.FindStandby(); standby != nil {
		return !o.followers.IsComplete(standby) || o.followers.HasFailed(standby)
	}
	return o.session.node.Settings.BuddyCount == 1 && o.followers.LacksVoter()
}

func (o *owner) lacksFullProtection() bool {
	return o.followers.IsRepairing() || o.mover.IsFailoverSlow()
}

func (o *owner) addCounts(counts *sessionstats.Entry) {
	log := &o.session.log
	counts.Owned = countIf(log.HasVisibleTurn())
	counts.Cached = 1 - counts.Owned
	counts.Generating = countIf(log.IsRunning())
	counts.Paused = countIf(o.runner.IsPaused())
	counts.Repairing = countIf(o.lacksFullProtection())
	counts.TurnsWithoutStandby = countIf(log.IsRunning() && o.followers.LacksVoter() && !o.followers.HasIncompleteMember())
	counts.ExposedLogBytes = o.mover.CountExposedLogBytes()
	counts.StandbyIncomplete = countIf(o.isStandbyIncomplete())
	counts.SameRack = countIf(o.followers.IsOnOneRack())
	counts.Moves = countIf(o.mover.IsMoving())
	counts.Handovers = countIf(o.mover.GetMove().IsHandover && log.IsRunning())
	counts.Copies = countIf(o.mover.GetLearner() != 0)
	for _, buddy := range o.followers.ListBuddies() {
		counts.UnrepairedBlocks += counts.Repairing * buddy.Ack.Blocks.Missing
	}
	if counts.Owned > 0 {
		charge := call.ComputeCharge(o.session.node.Settings, log)
		counts.TenantUsage = tenant.Usage{Streams: int64(counts.Generating), ContextBytes: charge.SessionBytes}
		if log.IsRunning() {
			counts.TurnUsage, counts.TurnGateway = tenant.GetTurnUsage(charge), o.claim.GetGateway()
		}
	}
}
