package wire

import "encoding/binary"

// Checkpoint is a length of a session's log, with the state that is overwritten
// instead of appended. A session can continue from any checkpoint.
type Checkpoint struct {
	// Length is a position in the log between two entries, in bytes.
	Length int `cbor:"1,keyasint,omitempty"`
	// State is the engine's state after the last token before Length.
	State []byte `cbor:"2,keyasint,omitempty"`
	// Gateways lists the attached gateways, which a new owner must fence.
	Gateways []MemberID `cbor:"3,keyasint,omitempty"`
	Turn     TurnState  `cbor:"10,keyasint,omitzero"`
}

// CopyFrom overwrites c with source, reusing the memory of c.
func (c *Checkpoint) CopyFrom(source *Checkpoint) {
	c.Length = source.Length
	c.State = append(c.State[:0], source.State...)
	c.Gateways = append(c.Gateways[:0], source.Gateways...)
	c.Turn = source.Turn
}

// Append tells a follower how far the log extends.
type Append struct {
	UID   UID
	Epoch uint64
	// Index counts the appends of the epoch from 1.
	Index      uint64
	Checkpoint Checkpoint
	// Entries are the last bytes before Checkpoint.Length. The follower fetches any
	// earlier bytes that it lacks.
	Entries []byte
	// CommittedLength is a length of the log that every later epoch keeps.
	CommittedLength int
	// HeldBlocks is the number of leading blocks that the owner can send.
	HeldBlocks int
	Snapshots  SnapshotOffers
}

func (m *Append) encode(buffer []byte) []byte {
	buffer = appendUint64(buffer, m.UID)
	buffer = binary.AppendUvarint(buffer, m.Epoch)
	buffer = binary.AppendUvarint(buffer, m.Index)
	buffer = appendInt(buffer, m.Checkpoint.Length)
	buffer = appendInt(buffer, m.Checkpoint.Length-m.CommittedLength)
	buffer = appendInt(buffer, m.HeldBlocks)
	buffer = appendBytes(buffer, m.Entries)
	buffer = appendBytes(buffer, m.Checkpoint.State)
	buffer = appendInt(buffer, len(m.Checkpoint.Gateways))
	for _, gateway := range m.Checkpoint.Gateways {
		buffer = appendUint64(buffer, gateway)
	}
	buffer = append(buffer, 0) // reserved
	if m.Snapshots == (SnapshotOffers{}) {
		return m.Checkpoint.Turn.encode(buffer, false)
	}
	return m.Snapshots.encode(m.Checkpoint.Turn.encode(buffer, true))
}

func (m *Append) decode(d *decoder) {
	m.UID = UID(d.readUint64())
	m.Epoch = d.readUvarint()
	m.Index = d.readUvarint()
	m.Checkpoint.Length = d.readInt()
	m.CommittedLength = max(m.Checkpoint.Length-d.readInt(), 0)
	m.HeldBlocks = d.readInt()
	m.Entries = d.readBytes()
	m.Checkpoint.State = d.readBytes()
	m.Checkpoint.Gateways = m.Checkpoint.Gateways[:0]
	gatewayCount := d.readInt()
	if gatewayCount > maxListLength {
		d.markMalformed()
		return
	}
	for range gatewayCount {
		m.Checkpoint.Gateways = append(m.Checkpoint.Gateways, MemberID(d.readUint64()))
	}
	d.readByte() // reserved
	m.Checkpoint.Turn.decode(d)
	m.Snapshots.decode(d)
}

// Ack reports what a follower holds.
type Ack struct {
	UID   UID
	Epoch uint64
	// Index is that of the last Append whose checkpoint the follower has reached.
	Index uint64
	// Length is the size of the follower's log, to which Blocks refers.
	Length int
	Blocks BlockProgress
	// LagTokens is the number of tokens by which the context may exceed Blocks.Frontier (rule 22).
	// 0 leaves it unchanged. It starts as the engine's least lag.
	LagTokens int
}

// BlockProgress describes the blocks of a follower.
type BlockProgress struct {
	// Missing counts the absent blocks that repair copies. No token waits for them.
	Missing int
	// Frontier is the index of the first absent block besides those.
	Frontier int
	// IsEvicted reports that the follower has given up its absent blocks. A buddy that waits for the memory
	// of a running turn counts them as Missing instead.
	IsEvicted bool
	// Snapshot is the latest snapshot from which the follower can restore, once it has the Missing blocks,
	// and Target the one that it is copying; see SnapshotOffers.
	Snapshot, Target int
	// MissingSteps of SnapshotCopySteps remain until the follower can restore from Target.
	MissingSteps int
}

func (m *Ack) encode(buffer []byte) []byte {
	buffer = appendUint64(buffer, m.UID)
	buffer = binary.AppendUvarint(buffer, m.Epoch)
	buffer = binary.AppendUvarint(buffer, m.Index)
	for _, count := range [...]int{m.Length, m.Blocks.Missing, m.Blocks.Frontier} {
		buffer = appendInt(buffer, count)
	}
	buffer = appendBool(buffer, m.Blocks.IsEvicted)
	if m.Blocks.Snapshot+m.Blocks.Target+m.Blocks.MissingSteps > 0 {
		buffer = appendInt(appendInt(buffer, m.LagTokens), m.Blocks.Snapshot)
		return appendInt(appendInt(buffer, m.Blocks.Target), m.Blocks.MissingSteps)
	}
	if m.LagTokens > 0 {
		return appendInt(buffer, m.LagTokens)
	}
	return buffer
}

func (m *Ack) decode(d *decoder) {
	*m = Ack{UID(d.readUint64()), d.readUvarint(), d.readUvarint(), d.readInt(), BlockProgress{Missing: d.readInt(), Frontier: d.readInt(), IsEvicted: d.readBool()}, 0}
	if len(d.data) > 0 {
		m.LagTokens = d.readInt()
	}
	if len(d.data) > 0 {
		m.Blocks.Snapshot, m.Blocks.Target, m.Blocks.MissingSteps = d.readInt(), d.readInt(), d.readInt()
	}
}

// Events carries committed log entries to a gateway.
type Events struct {
	CallID uint64
	Epoch  uint64
	// FirstID is the ID of the first event in Entries, which may also contain
	// entries that are not events.
	FirstID uint64
	// Backlog reports that the owner has more and waits for a FlowResume.
	Backlog bool
	Entries []byte
}

func (m *Events) encode(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, m.CallID), m.Epoch)
	return appendBytes(appendBool(binary.AppendUvarint(buffer, m.FirstID), m.Backlog), m.Entries)
}

func (m *Events) decode(d *decoder) {
	*m = Events{d.readUvarint(), d.readUvarint(), d.readUvarint(), d.readBool(), d.readBytes()}
}

// TransferPriority orders the transfers that wait for the link budget.
type TransferPriority uint8

// The transfer priorities, from the highest to the lowest.
const (
	// TransferTail is a log for which a paused stream waits.
	TransferTail TransferPriority = iota
	// TransferLive is a block of newly generated tokens, for a buddy.
	TransferLive
	// TransferLog is any other log of a running turn.
	TransferLog
	// TransferInput is a block of a turn's input, for a buddy.
	TransferInput
	// TransferRepair is an older block for a buddy, or an idle session's log.
	TransferRepair
	// TransferStandby is a block for which nothing waits.
	TransferStandby
	// TransferPriorityCount is the number of transfer priorities.
	TransferPriorityCount
)

// Object selects the part of a session that a Fetch asks for.
type Object uint8

// The objects.
const (
	ObjectLog Object = iota
	ObjectBlocks
)

// Fetch asks for Count bytes of a log, or Count blocks, from position First. Its
// answer is one Chunk, or block headers of which the last has IsLast. The answer
// may hold less, or nothing.
type Fetch struct {
	UID          UID
	Epoch        uint64
	Ticket       uint64
	Object       Object
	Priority     TransferPriority
	First, Count int
	// Snapshot, unless 0, selects the blocks of a snapshot instead of the context's; see SnapshotOffers.
	Snapshot int
}

func (m *Fetch) encode(buffer []byte) []byte {
	buffer = appendUint64(buffer, m.UID)
	buffer = binary.AppendUvarint(buffer, m.Epoch)
	buffer = binary.AppendUvarint(buffer, m.Ticket)
	buffer = append(buffer, byte(m.Object), byte(m.Priority))
	buffer = appendInt(appendInt(buffer, m.First), m.Count)
	if m.Snapshot != 0 {
		buffer = appendInt(buffer, m.Snapshot)
	}
	return buffer
}

func (m *Fetch) decode(d *decoder) {
	*m = Fetch{UID(d.readUint64()), d.readUvarint(), d.readUvarint(), Object(d.readByte()), TransferPriority(d.readByte()), d.readInt(), d.readInt(), 0}
	if len(d.data) > 0 {
		m.Snapshot = d.readInt()
	}
	m.Priority = min(m.Priority, TransferStandby)
}

// Chunk answers the Fetch with Ticket. Data starts at Offset in the log of Epoch.
type Chunk struct {
	UID    UID
	Epoch  uint64
	Ticket uint64
	Offset int
	Data   []byte
}

func (m *Chunk) encode(buffer []byte) []byte {
	buffer = appendUint64(buffer, m.UID)
	buffer = binary.AppendUvarint(buffer, m.Epoch)
	buffer = binary.AppendUvarint(buffer, m.Ticket)
	return appendBytes(appendInt(buffer, m.Offset), m.Data)
}

func (m *Chunk) decode(d *decoder) {
	*m = Chunk{UID(d.readUint64()), d.readUvarint(), d.readUvarint(), d.readInt(), d.readBytes()}
}

// Relay carries a frame through a third member.
type Relay struct {
	Source, Destination MemberID
	Frame               []byte
	// Frame may be a fragment, with Offset bytes of the frame before it and RemainingSize after it.
	Offset, RemainingSize int
}

func (m *Relay) encode(buffer []byte) []byte {
	buffer = appendBytes(appendUint64(appendUint64(buffer, m.Source), m.Destination), m.Frame)
	return appendInt(appendInt(buffer, m.Offset), m.RemainingSize)
}

func (m *Relay) decode(d *decoder) {
	*m = Relay{MemberID(d.readUint64()), MemberID(d.readUint64()), d.readBytes(), d.readInt(), d.readInt()}
}
