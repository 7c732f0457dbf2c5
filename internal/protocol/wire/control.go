package wire

// Priority selects the capacity that a node may use for a replica.
type Priority uint8

// The priorities.
const (
	// PriorityNew leaves room for takeovers, repair and idle sessions' turns.
	PriorityNew Priority = iota
	// PriorityTurn leaves room for takeovers and repair.
	PriorityTurn
	// PriorityRepair is limited only by memory.
	PriorityRepair
)

// Prepare gives a member of a proposed epoch the log that it starts from.
type Prepare struct {
	Key string `cbor:"1,keyasint,omitempty"`
	// Base is the record that Next would replace; it is absent for a creation.
	Base Record `cbor:"2,keyasint,omitzero"`
	Next Record `cbor:"3,keyasint,omitzero"`
	// Registration is the one that guards the proposer's creation.
	Registration Registration `cbor:"4,keyasint,omitempty"`
	Priority     Priority     `cbor:"5,keyasint,omitempty"`
	// Learner asks the receiver to follow epoch Base and copy its blocks without
	// being a member. Only UID, Proposer and Attempt of Next are set.
	Learner bool `cbor:"6,keyasint,omitempty"`

	Model      string     `cbor:"7,keyasint,omitempty"`
	Seed       uint64     `cbor:"8,keyasint,omitempty"`
	Entries    []byte     `cbor:"9,keyasint,omitempty"`
	Checkpoint Checkpoint `cbor:"10,keyasint,omitzero"`
	// Offset is the position of Entries in the log. The receiver has the bytes
	// before it from its own log of epoch Base or as a Standby, or else refuses.
	Offset uint32 `cbor:"11,keyasint,omitempty"`
}

// Urgency orders the logs that wait for the link budget.
type Urgency uint8

// The urgencies.
const (
	// UrgencyStandby: older parts of a log, for a new Standby.
	UrgencyStandby Urgency = iota
	// UrgencyBackground: no client waits.
	UrgencyBackground
	// UrgencyRequest: a create or a turn waits, or a Standby lacks the newest part.
	UrgencyRequest
	// UrgencyPaused: the session is stopped while a client waits.
	UrgencyPaused
)

// Urgencies lists the urgencies from the highest to the lowest.
var Urgencies = [...]Urgency{UrgencyPaused, UrgencyRequest, UrgencyBackground, UrgencyStandby}

// Offer asks a node for room in its link budget, before a large Prepare, Append,
// StandbyAppend or Fragment. Size 0 ends the offer with ID, whether or not its bytes were sent.
type Offer struct {
	ID      uint64  `cbor:"1,keyasint,omitempty"`
	Size    uint32  `cbor:"2,keyasint,omitempty"`
	Urgency Urgency `cbor:"3,keyasint,omitempty"`
	// LateGrantCount is the number of this log's grants that expired in transit.
	LateGrantCount uint8 `cbor:"4,keyasint,omitempty"`
}

// Grant answers the Offer with ID once there is room.
type Grant struct {
	ID uint64 `cbor:"1,keyasint,omitempty"`
}

// PrepareReply answers the Prepare of one attempt.
type PrepareReply struct {
	UID      UID    `cbor:"1,keyasint,omitempty"`
	Attempt  uint64 `cbor:"2,keyasint,omitempty"`
	Accepted bool   `cbor:"3,keyasint,omitempty"`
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

// Delegation asks a peer to repeat a swap to which its sender got no answer, and
// to send a Notice of the outcome.
type Delegation struct {
	Version string `cbor:"1,keyasint,omitempty"`
	Next    Record `cbor:"2,keyasint,omitzero"`
}

// Reject answers an Append of an epoch that the sender does not follow.
type Reject struct {
	UID   UID    `cbor:"1,keyasint,omitempty"`
	Epoch uint64 `cbor:"2,keyasint,omitempty"`
}

// Reserve asks a buddy for the capacity to back a session's next turn.
type Reserve struct {
	UID UID    `cbor:"1,keyasint,omitempty"`
	ID  uint64 `cbor:"2,keyasint,omitempty"`
	// BlockCount is the session's size at the end of the turn.
	BlockCount uint32 `cbor:"3,keyasint,omitempty"`
}

// ReserveReply answers the Reserve with ID.
type ReserveReply struct {
	UID      UID    `cbor:"1,keyasint,omitempty"`
	ID       uint64 `cbor:"2,keyasint,omitempty"`
	Accepted bool   `cbor:"3,keyasint,omitempty"`
}

// BlockOffer tells a buddy to request the blocks that generated tokens have
// completed, up to a total of BlockCount, because the owner does not push them.
type BlockOffer struct {
	UID        UID    `cbor:"1,keyasint,omitempty"`
	Epoch      uint64 `cbor:"2,keyasint,omitempty"`
	BlockCount uint32 `cbor:"3,keyasint,omitempty"`
}

// CorruptBlock tells an owner that a block arrived twice with the same wrong
// content, so the owner's own copy is damaged.
type CorruptBlock struct {
	UID   UID    `cbor:"1,keyasint,omitempty"`
	Index uint32 `cbor:"2,keyasint,omitempty"`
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
)

// Flow controls the events of one call.
type Flow struct {
	CallID uint64     `cbor:"1,keyasint,omitempty"`
	Action FlowAction `cbor:"2,keyasint,omitempty"`
	// After is the event ID after which a FlowResume continues.
	After uint64 `cbor:"3,keyasint,omitempty"`
	// UID is the session of a FlowDecline, whose call may have ended on the node.
	UID UID `cbor:"4,keyasint,omitempty"`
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
}

// Locate tells a node that a client waits for a session. A member of the
// session answers with a Fence, and recovers it ahead of other idle sessions.
type Locate struct {
	Key string `cbor:"1,keyasint,omitempty"`
	// UID and Epoch are those of the gateway's record, if it has one.
	UID   UID    `cbor:"2,keyasint,omitempty"`
	Epoch uint64 `cbor:"3,keyasint,omitempty"`
}

// Absent answers a Locate or a Request if the node has no log of the session.
type Absent Locate
