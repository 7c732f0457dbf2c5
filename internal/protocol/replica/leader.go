// Package replica replicates one session's log within one epoch. A Leader runs on the
// owner and decides what is committed; a Follower runs on each other node with a role.
//
// The owner only appends, so every follower's log is a prefix of the owner's. Small
// additions are pushed in an Append. A follower fetches everything else itself, which
// covers large inputs, a new follower's whole log and lost frames alike.
package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefetch"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// NoIndexLimit reverts SetIndexLimit.
const NoIndexLimit = math.MaxUint64

// Progress is a Leader's view of one follower.
type Progress struct {
	ID   wire.MemberID
	Role wire.Role
	// Ack is the latest; its Epoch is 0 until the first.
	Ack wire.Ack
	// IsVoter reports that commits wait for the follower as a member, of this epoch or the next.
	IsVoter bool
	// HasRejected reports that the node does not follow this epoch.
	HasRejected bool

	// roleIndex is that of the last Append before Role changed.
	roleIndex uint64
	// sentLength is that of the last Append.
	sentLength int
	// unansweredSince is the time of the first Append after the latest Ack, or 0.
	unansweredSince clock.Running
}

// HasAckedInRole reports whether Ack answers an Append that was sent after the last change of Role.
func (p *Progress) HasAckedInRole() bool { return p.Ack.Index > p.roleIndex }

// GetAckDelay returns for how long an Append has had no answer.
func (p *Progress) GetAckDelay(now clock.Running) time.Duration {
	if p.unansweredSince == 0 {
		return 0
	}
	return now.Sub(p.unansweredSince)
}

// Position is the state of the log at one Append.
type Position struct {
	Index      uint64
	EventCount uint64
	Checkpoint wire.Checkpoint
	SentAt     clock.Monotonic
	heldBlocks int
	snapshots  wire.SnapshotOffers
}

// LeaderConfig holds the settings of a Leader.
type LeaderConfig struct {
	Record wire.Record
	Log    *sessionlog.Log
	Sender wire.Sender
	// BuddyCount of Record.Buddies have wire.RoleBuddy. A further one is the standby.
	BuddyCount int
	// CommittedLength is a length of Log that earlier epochs have committed.
	CommittedLength int
	// MaxPushSize is the most that an Append carries.
	MaxPushSize int
}

// Leader is the owner's side of replication.
type Leader struct {
	config    LeaderConfig
	followers []*Progress
	lastIndex uint64
	// uncommitted lists the appends after committed. Its spare capacity holds buffers for reuse.
	uncommitted []Position
	committed   Position
	isSealed    bool
	indexLimit  uint64

	// jointIndex is that of the first Append of a planned move, or 0. successor is the
	// next owner, if the move is a handover.
	jointIndex uint64
	successor  *Progress
}

// NewLeader returns a Leader whose followers are those that the record names.
func NewLeader(config LeaderConfig) Leader {
	l := Leader{config: config, indexLimit: NoIndexLimit}
	l.committed.Checkpoint.Length = config.CommittedLength
	for _, id := range config.Record.Buddies {
		l.SetRole(id, wire.RoleStandby)
	}
	for _, buddy := range l.ListBuddies() {
		buddy.Role = wire.RoleBuddy
	}
	return l
}

// ListFollowers returns the members, in the record's order, and then the others.
func (l *Leader) ListFollowers() []*Progress { return l.followers }

// ListMembers returns the followers that the record names.
func (l *Leader) ListMembers() []*Progress { return l.followers[:len(l.config.Record.Buddies)] }

// ListBuddies returns the members without the standby.
func (l *Leader) ListBuddies() []*Progress { return l.followers[:l.config.BuddyCount] }

// FindFollower returns the follower with id, or nil.
func (l *Leader) FindFollower(id wire.MemberID) *Progress {
	for _, follower := range l.followers {
		if follower.ID == id {
			return follower
		}
	}
	return nil
}

// SetRole adds a follower, changes its role, or with wire.RoleNone dismisses it.
func (l *Leader) SetRole(id wire.MemberID, role wire.Role) {
	follower := l.FindFollower(id)
	if follower == nil {
		follower = &Progress{ID: id, IsVoter: l.config.Record.HasMember(id), sentLength: l.committed.Checkpoint.Length}
		l.followers = append(l.followers, follower)
	}
	if follower.Role == wire.RoleBuddy || (follower.IsVoter && role == wire.RoleNone) {
		panic(fmt.Sprintf("voter %x changes from role %d to role %d", id, follower.Role, role))
	}
	if follower.Role != role {
		follower.roleIndex = l.lastIndex
	}
	follower.Role = role
	if role == wire.RoleNone {
		l.config.Sender.Send(id, &wire.Reject{UID: l.config.Record.UID, Epoch: l.config.Record.Epoch})
		l.followers = slices.DeleteFunc(slices.Clone(l.followers), func(other *Progress) bool { return other == follower })
	}
}

// GetCommitted returns the latest position that every voter has acknowledged.
func (l *Leader) GetCommitted() *Position { return &l.committed }

// GetLatest returns the position of the last Append.
func (l *Leader) GetLatest() *Position {
	if len(l.uncommitted) == 0 {
		return &l.committed
	}
	return &l.uncommitted[len(l.uncommitted)-1]
}

// GetNextIndex returns the index that the next Append will have.
func (l *Leader) GetNextIndex() uint64 { return l.lastIndex + 1 }

// HasUncommitted reports whether an Append waits for a voter.
func (l *Leader) HasUncommitted() bool { return len(l.uncommitted) > 0 }

// HasLease reports whether no successor can be delivering events at now.
func (l *Leader) HasLease(now clock.Monotonic) bool {
	return l.committed.Index > 0 && now.Sub(l.committed.SentAt) < wire.OwnerLease
}

// IsCurrent reports whether follower has acknowledged all that it was sent.
func (l *Leader) IsCurrent(follower *Progress) bool {
	hasLog := follower.Ack.Epoch != 0 && follower.Ack.Length >= follower.sentLength && follower.unansweredSince == 0
	return hasLog && follower.Ack.Index == l.lastIndex
}

// SetSealed stops or resumes commits (rule 2).
func (l *Leader) SetSealed(isSealed bool) { l.isSealed = isSealed }

// SetIndexLimit stops commits after the Append with index (rule 26).
func (l *Leader) SetIndexLimit(index uint64) { l.indexLimit = index }

// SendAppend sends the log up to checkpoint, its end, to the followers. scratch is overwritten.
func (l *Leader) SendAppend(now clock.Time, checkpoint *wire.Checkpoint, heldBlocks int, snapshots wire.SnapshotOffers, scratch *wire.Append) {
	l.lastIndex++
	l.uncommitted = slices.Grow(l.uncommitted, 1)[:len(l.uncommitted)+1]
	position := &l.uncommitted[len(l.uncommitted)-1]
	position.Index = l.lastIndex
	position.EventCount = l.config.Log.CountEvents()
	position.Checkpoint.CopyFrom(checkpoint)
	position.SentAt = now.Monotonic
	position.heldBlocks, position.snapshots = heldBlocks, snapshots
	for _, follower := range l.followers {
		if l.successor == nil || follower == l.successor { // rule 19
			l.sendPosition(now.Running, follower, position, scratch)
		}
	}
}

func (l *Leader) sendPosition(now clock.Running, follower *Progress, position *Position, message *wire.Append) {
	length := position.Checkpoint.Length
	*message = wire.Append{
		UID: l.config.Record.UID, Epoch: l.config.Record.Epoch, Index: position.Index, Checkpoint: position.Checkpoint,
		CommittedLength: l.committed.Checkpoint.Length, HeldBlocks: position.heldBlocks, Snapshots: position.snapshots,
	}
	if length-follower.sentLength <= l.config.MaxPushSize {
		message.Entries = l.config.Log.ReadRange(follower.sentLength, length)
	}
	l.config.Sender.Send(follower.ID, message)
	*message = wire.Append{}
	follower.sentLength = length
	if follower.unansweredSince == 0 {
		follower.unansweredSince = now
	}
}

// HandleAck records an acknowledgement of follower. AdvanceCommit must follow. scratch
// is overwritten.
func (l *Leader) HandleAck(now clock.Running, follower *Progress, ack *wire.Ack, scratch *wire.Append) {
	if ack.Index > l.lastIndex {
		return
	}
	isNew := ack.Index > follower.Ack.Index
	follower.Ack = *ack
	follower.unansweredSince = 0
	if follower != l.successor || !isNew || ack.Index < l.jointIndex {
		return
	}
	for _, other := range l.followers {
		if other != follower && ack.Index > l.committed.Index {
			l.sendPosition(now, other, &l.uncommitted[ack.Index-l.committed.Index-1], scratch)
		}
	}
}

// AdvanceCommit commits the next Append if every voter has acknowledged it, and reports
// whether it did.
func (l *Leader) AdvanceCommit() bool {
	if l.isSealed {
		return false // rule 2
	}
	if l.committed.Index >= l.indexLimit { // rule 26
		return false
	}
	for _, follower := range l.followers {
		if follower.IsVoter && follower.Ack.Index <= l.committed.Index { // rule 23
			return false
		}
	}
	previous := l.committed
	l.committed = l.uncommitted[0]
	last := copy(l.uncommitted, l.uncommitted[1:])
	l.uncommitted[last] = previous
	l.uncommitted = l.uncommitted[:last]
	if l.committed.Index != previous.Index+1 || l.committed.Checkpoint.Length < previous.Checkpoint.Length {
		panic(fmt.Sprintf("commit moves from %+v to %+v", previous, l.committed))
	}
	return true
}

// BeginJoint makes commits also wait for the members of next, which must be followers
// (rule 18). If next has another owner, the other followers get each Append only once that
// successor has it, so that their logs stay prefixes of its own (rule 19).
func (l *Leader) BeginJoint(next *wire.Record) {
	l.jointIndex = l.GetNextIndex()
	l.successor = l.FindFollower(next.Owner)
	for _, follower := range l.followers {
		follower.IsVoter = follower.IsVoter || next.HasMember(follower.ID) // rule 18
	}
}

// IsJoint reports whether BeginJoint is in effect.
func (l *Leader) IsJoint() bool { return l.jointIndex != 0 }

// IsJointCommitted reports whether the members of both epochs have all that is committed.
func (l *Leader) IsJointCommitted() bool { return l.committed.Index >= l.jointIndex }

// EndJoint reverts BeginJoint. No swap of the move may be unresolved.
func (l *Leader) EndJoint() {
	l.jointIndex = 0
	l.successor = nil
	for _, follower := range l.followers {
		follower.IsVoter = l.config.Record.HasMember(follower.ID)
	}
}

// Prefetch loads the Leader's slices into the CPU's cache.
func (l *Leader) Prefetch() {
	prefetch.LoadElements(l.followers)
	prefetch.LoadElements(l.uncommitted[:min(1, cap(l.uncommitted))])
}

// PrefetchElements follows Prefetch, and loads what those slices point to.
func (l *Leader) PrefetchElements() {
	for _, follower := range l.followers {
		prefetch.LoadObject(follower)
	}
	if cap(l.uncommitted) > 0 {
		prefetchCheckpoint(&l.uncommitted[:1][0].Checkpoint)
	}
}
