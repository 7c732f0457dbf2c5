package wire

import "time"

// AdmissionPriority selects the capacity that a node may use for a replica.
type AdmissionPriority uint8

// The admission priorities.
const (
	// AdmissionNew leaves capacity for takeovers, repair and idle sessions' turns.
	AdmissionNew AdmissionPriority = iota
	// AdmissionTurn leaves capacity for takeovers and repair.
	AdmissionTurn
	// AdmissionRepair is limited only by memory, and in a failover only by that for the log. It stands for any higher value.
	AdmissionRepair
)

// Role is a node's part in one epoch of a session.
type Role uint8

// The roles. Standby, learner and buddy are followers. Each gets every Append, and they differ only in
// their blocks. Commits wait for those that the record names, whatever their role (rule 23).
const (
	RoleNone Role = iota
	// RoleStandby keeps blocks only in spare capacity.
	RoleStandby
	// RoleLearner copies the blocks, because it is about to become a buddy.
	RoleLearner
	// RoleBuddy reserves the capacity to continue a running turn.
	RoleBuddy
	// RoleOwner generates the tokens.
	RoleOwner
)

// BlockPolicy states which blocks of a session a follower keeps.
type BlockPolicy uint8

// The block policies.
const (
	// BlocksWithinLag keeps all of a running turn but the permitted lag, at which generation waits (rule 22).
	BlocksWithinLag BlockPolicy = iota
	// BlocksBestEffort keeps those for which link and memory have spare capacity.
	BlocksBestEffort
	// BlocksNone keeps only the log.
	BlocksNone
)

// Follow is an owner's assignment of a role in the epoch of Record.
type Follow struct {
	Key      string            `cbor:"1,keyasint,omitempty"`
	Record   Record            `cbor:"2,keyasint,omitzero"`
	Role     Role              `cbor:"3,keyasint,omitempty"`
	Priority AdmissionPriority `cbor:"4,keyasint,omitempty"`
	// Spare is a follower that has the log but no vote, which a failover prefers as a new member.
	Spare MemberID `cbor:"5,keyasint,omitempty"`
	// IsUrgent reports that a turn is running or waits for this copy, which a new follower cannot know yet.
	IsUrgent bool `cbor:"6,keyasint,omitempty"`
	// The log has had LogLength for LogAge, which orders the sessions for eviction.
	LogLength int           `cbor:"10,keyasint,omitempty"`
	LogAge    time.Duration `cbor:"11,keyasint,omitempty"`
	// IsLogOnly asks a RoleStandby for BlocksNone.
	IsLogOnly bool `cbor:"400,keyasint,omitempty"`
	// IsRequired reports that a drain depends on the receiver. As in a failover, it then needs only the log's
	// memory, and it copies the log before any older block.
	IsRequired bool `cbor:"410,keyasint,omitempty"`
}

// Prepare asks a member of a proposed epoch to hold the log that it starts from.
type Prepare struct {
	Key string `cbor:"1,keyasint,omitempty"`
	// Base is the record that Next would replace; it is absent for a creation.
	Base Record `cbor:"2,keyasint,omitzero"`
	Next Record `cbor:"3,keyasint,omitzero"`
	// Registration is the one that guards the proposer's creation.
	Registration Registration      `cbor:"4,keyasint,omitempty"`
	Priority     AdmissionPriority `cbor:"5,keyasint,omitempty"`
	// Tier is that of a creation's turn.
	Tier Tier `cbor:"670,keyasint,omitempty"`
	// IsJoint marks a planned move. The receiver already follows Base, and commits
	// wait for it, so the next epoch starts from whatever it has by then.
	IsJoint bool `cbor:"6,keyasint,omitempty"`
	// Otherwise the next epoch starts from Checkpoint in the log of Base. Entries are
	// the last bytes before it, and the receiver fetches any others that it lacks.
	Checkpoint       Checkpoint       `cbor:"7,keyasint,omitzero"`
	Entries          []byte           `cbor:"8,keyasint,omitempty"`
	TransferPriority TransferPriority `cbor:"9,keyasint,omitempty"`
	// Cause labels a handover in the next owner's logs and metrics.
	Cause string `cbor:"10,keyasint,omitempty"`
	// Index, unless it is 0, is that of the Append with Checkpoint, which replaces the checkpoint of the
	// attempt's earlier Prepare.
	Index uint64 `cbor:"120,keyasint,omitempty"`
}

// PrepareReply answers the Prepare of one attempt.
type PrepareReply struct {
	UID      UID    `cbor:"1,keyasint,omitempty"`
	Attempt  uint64 `cbor:"2,keyasint,omitempty"`
	Accepted bool   `cbor:"3,keyasint,omitempty"`
	// Index is that of the Prepare from whose checkpoint the candidate would start.
	Index uint64 `cbor:"120,keyasint,omitempty"`
	// Resource is the cause of a refusal for lack of capacity.
	Resource Resource `cbor:"410,keyasint,omitempty"`
}

// Abort promises that an attempt of the sender is not, and will never be, the
// current record.
type Abort struct {
	UID     UID    `cbor:"1,keyasint,omitempty"`
	Attempt uint64 `cbor:"2,keyasint,omitempty"`
}

// Query asks a proposer for an Abort if it has given up the attempt.
type Query Abort

// Notice tells a node of a record that the directory has accepted. A deletion
// is announced as a record with the failure CodeSessionDeleted.
type Notice struct {
	Record Record `cbor:"1,keyasint,omitzero"`
}

// DirectoryForward asks a peer to read or swap a record, for a node that cannot
// reach the directory. Its fields are those of DirectoryRequest.
type DirectoryForward struct {
	ID           uint64          `cbor:"1,keyasint,omitempty"`
	Action       DirectoryAction `cbor:"2,keyasint,omitempty"`
	Key          string          `cbor:"3,keyasint,omitempty"`
	Version      string          `cbor:"4,keyasint,omitempty"`
	Next         Record          `cbor:"5,keyasint,omitzero"`
	Registration Registration    `cbor:"6,keyasint,omitempty"`
	Urgent       bool            `cbor:"7,keyasint,omitempty"`
	Base         Record          `cbor:"8,keyasint,omitzero"`
	Known        KnownSession    `cbor:"70,keyasint,omitzero"`
}

// DirectoryAnswer carries the DirectoryResult of a DirectoryForward.
type DirectoryAnswer struct {
	ID                uint64        `cbor:"1,keyasint,omitempty"`
	Error             string        `cbor:"2,keyasint,omitempty"`
	Refused           bool          `cbor:"3,keyasint,omitempty"`
	Record            Record        `cbor:"4,keyasint,omitzero"`
	Version           string        `cbor:"5,keyasint,omitempty"`
	RegistrationEnded bool          `cbor:"6,keyasint,omitempty"`
	ResetAge          time.Duration `cbor:"70,keyasint,omitempty"`
}

// Reject ends the relation of owner and follower in Epoch. From a follower it answers
// a Follow or an Append; from an owner it dismisses the follower.
type Reject struct {
	UID   UID    `cbor:"1,keyasint,omitempty"`
	Epoch uint64 `cbor:"2,keyasint,omitempty"`
	// IsStillStandby reports that a member refuses only to become a learner.
	IsStillStandby bool `cbor:"401,keyasint,omitempty"`
}

// Reserve asks a voter for the capacity to back a session's next turn.
type Reserve struct {
	UID UID    `cbor:"1,keyasint,omitempty"`
	ID  uint64 `cbor:"2,keyasint,omitempty"`
	// GrowthBytes is the memory that the turn needs beyond the session's present size.
	GrowthBytes int64 `cbor:"3,keyasint,omitempty"`
	// LogBytes is the part of GrowthBytes that the turn's input adds to the log, which is all that a standby reserves.
	LogBytes int64 `cbor:"410,keyasint,omitempty"`
	Tier     Tier  `cbor:"670,keyasint,omitempty"`
}

// ReserveReply answers the Reserve with ID.
type ReserveReply struct {
	UID      UID    `cbor:"1,keyasint,omitempty"`
	ID       uint64 `cbor:"2,keyasint,omitempty"`
	Accepted bool   `cbor:"3,keyasint,omitempty"`
	// Resource is the cause of a refusal.
	Resource Resource `cbor:"410,keyasint,omitempty"`
}

// CorruptBlock tells an owner that a block arrived twice with the same wrong
// content, so the owner's own copy is damaged.
type CorruptBlock struct {
	UID   UID    `cbor:"1,keyasint,omitempty"`
	Index uint32 `cbor:"2,keyasint,omitempty"`
	// SnapshotKey is the BlockHeader.Key of a block that is not one of the context's.
	SnapshotKey BlockKey `cbor:"500,keyasint,omitzero"`
}

// FlowAction selects what a Flow does.
type FlowAction uint8

// The flow actions.
const (
	FlowPause FlowAction = iota
	FlowResume
	FlowClose
	// FlowDecline answers the successful reply to a call that has ended.
	FlowDecline
	// FlowWithdraw ends a call without a reply, if the node has yet to fetch or render its input.
	FlowWithdraw
	// FlowConfirm answers a reply with TurnInfo.NeedsConfirmation that is passed on to the client.
	FlowConfirm
)

// Flow controls the events of one call.
type Flow struct {
	CallID uint64     `cbor:"1,keyasint,omitempty"`
	Action FlowAction `cbor:"2,keyasint,omitempty"`
	// After is the event ID after which a FlowResume continues, or the TurnInfo.After of
	// the reply that a FlowConfirm or FlowDecline answers.
	After uint64 `cbor:"3,keyasint,omitempty"`
	UID   UID    `cbor:"4,keyasint,omitempty"`
	// IsBulk makes a FlowResume ask for a larger batch, because no client has to read it first.
	IsBulk bool `cbor:"420,keyasint,omitempty"`
}

// Fence tells a gateway of a record. From its FenceAck on, the gateway accepts
// no event of an earlier epoch.
type Fence struct {
	Key    string `cbor:"1,keyasint,omitempty"`
	Record Record `cbor:"2,keyasint,omitzero"`
}

// FenceAck answers a Fence.
type FenceAck struct {
	UID   UID    `cbor:"1,keyasint,omitempty"`
	Epoch uint64 `cbor:"2,keyasint,omitempty"`
	// Abandoned identifies the unanswered OperationContinue requests that the gateway has passed
	// on to another session. An earlier owner may have saved one of them.
	Abandoned []Trace `cbor:"75,keyasint,omitempty"`
}

// Locate tells a node that a client waits for a session. A member of the
// session answers with a Fence, and recovers it ahead of other idle sessions.
type Locate struct {
	Key string `cbor:"1,keyasint,omitempty"`
	// UID and Epoch are those of the gateway's record, if it has one.
	UID   UID    `cbor:"2,keyasint,omitempty"`
	Epoch uint64 `cbor:"3,keyasint,omitempty"`
	// IsSweep reports that no client waits, but only a request with Request.IsSweep.
	IsSweep bool `cbor:"4,keyasint,omitempty"`
}

// Absent answers a Locate or a Request if the node has no log of the session.
type Absent Locate
