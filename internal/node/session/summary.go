package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxLogCopyDuration is the part of a failover's 3 s in which a node can send the logs that its
// standbys lack. It may need as long again for the sessions that it takes over.
const maxLogCopyDuration = time.Second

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

// GetKey returns the session's key.
func (s *Session) GetKey() string { return s.key }

// Summarize describes a session of which the node is a member.
func (s *Session) Summarize() Summary {
	settings, usage := s.node.Settings, s.blocks.GetUsage()
	summary := Summary{
		Key: s.key, IsOwner: s.owner != nil, Epoch: s.record.Epoch,
		Owner: s.formatName(s.record.Owner), Standby: s.formatName(s.getStandby()),
		Generating: s.log.IsRunning(), IsCache: !s.log.HasVisibleTurn(), LastEventID: s.log.CountEvents(), ContextTokens: len(s.log.GetTokens()),
		ReservedBytes: settings.GetBlockBytes(settings.CountBlocks(len(s.log.GetTokens()))) + usage.LogBytes + usage.GrowthBytes,
	}
	for _, buddy := range s.record.Buddies {
		summary.Buddies = append(summary.Buddies, s.formatName(buddy))
	}
	if s.owner == nil {
		summary.Repairing = s.follower.GetBlockProgress().Missing > 0 && s.log.IsRunning()
		return summary
	}
	// No gateway can connect to a buddy that is not registered.
	isUnregistered := func(id wire.MemberID) bool { return !s.node.Peers.GetPeer(id).Registered }
	summary.Repairing = s.owner.lacksFullProtection() || slices.ContainsFunc(s.record.Buddies, isUnregistered)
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
	counts.StandbyCount = countIf(s.role == wire.RoleStandby)
	counts.Transient = countIf(s.role == wire.RoleNone || s.role == wire.RoleLearner)
	counts.Sealed = countIf(s.IsMember() && s.isSealed())
	counts.AwaitingMemory = countIf(s.blocks.IsSuspended())
	counts.Dependents = countIf(s.isAuthoritative())
	counts.BackgroundJobs = countIf(s.hasBackgroundJob())
	if s.follower != nil {
		counts.Repairing = countIf(s.isNextOwner())
		counts.Ownerless = counts.Repairing
	}
	if s.follower != nil && s.role != wire.RoleStandby {
		counts.MissingBlocks = s.follower.CountMissingBlocks()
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
	if s.hasVote() {
		return !slices.ContainsFunc(s.record.ListMembers(), s.isWorkingPeer)
	}
	return s.record.Buddies[0] == s.node.Settings.Self.ID && s.findFailedMember() != 0
}

func (s *Session) isWorkingPeer(id wire.MemberID) bool {
	return id != s.node.Settings.Self.ID && !s.node.Peers.IsSuspected(id)
}

// hasSuccessor reports whether the session would survive the loss of this node too. A standby
// without a vote has the log, but cannot take over. Only the owner knows of the vote, so a buddy
// relies on the record.
func (s *Session) hasSuccessor() bool {
	if s.owner == nil {
		return slices.ContainsFunc(s.record.ListReplicas()[1:], s.isWorkingPeer)
	}
	followers := &s.owner.followers
	return slices.ContainsFunc(followers.ListFollowers(), func(follower *replica.Progress) bool {
		return (follower.Role == wire.RoleBuddy || follower.MayHoldVote()) && followers.HasLog(follower) && !followers.HasFailed(follower)
	})
}

// isStandbyIncomplete is false if no node can be the standby, and true while the search waits in
// the background queue.
func (o *owner) isStandbyIncomplete() bool {
	standby := o.followers.FindFollower(o.mover.GetStandby())
	if standby == nil {
		return o.session.node.Now.Monotonic >= o.mover.GetSearchTime()
	}
	return !o.followers.IsComplete(standby) || o.followers.HasFailed(standby)
}

// countStandbyLogBytes implements sessionstats.Counts.StandbyLogBytes. It is 0 if no node can be the standby.
func (o *owner) countStandbyLogBytes() int {
	log, standby := &o.session.log, o.followers.FindFollower(o.mover.GetStandby())
	switch {
	case !log.IsRunning() || !o.isStandbyIncomplete():
		return 0
	case standby == nil || o.followers.HasFailed(standby):
		return log.GetLength()
	case o.followers.HasLog(standby):
		return 0
	}
	return log.GetLength() - standby.Ack.Length
}

// lacksFullProtection extends tracker.Tracker.IsRepairing by a turn whose failover would wait too long
// for the copy of its log, behind those of the node's other turns.
func (o *owner) lacksFullProtection() bool {
	n := o.session.node
	isCopySlow := float64(n.Stats.GetTotals().StandbyLogBytes) > n.Settings.Budget.Rate*maxLogCopyDuration.Seconds()
	return o.followers.IsRepairing() || (isCopySlow && o.countStandbyLogBytes() > 0)
}

func (o *owner) addCounts(counts *sessionstats.Entry) {
	log := &o.session.log
	counts.Owned = countIf(log.HasVisibleTurn())
	counts.Cached = 1 - counts.Owned
	counts.Generating = countIf(log.IsRunning())
	counts.Repairing = countIf(o.lacksFullProtection())
	counts.StandbyLogBytes = o.countStandbyLogBytes()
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
