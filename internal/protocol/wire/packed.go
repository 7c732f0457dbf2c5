package wire

import "encoding/binary"

// Checkpoint is the part of a session's log that is overwritten, not appended.
type Checkpoint struct {
	// Cursor is the number of context tokens that the engine has consumed.
	Cursor int `cbor:"1,keyasint,omitempty"`
	// State is the engine's state at Cursor.
	State []byte `cbor:"2,keyasint,omitempty"`
	// Delivered is the highest event ID sent to a gateway.
	Delivered uint64 `cbor:"3,keyasint,omitempty"`
	// Gateways lists the attached gateways, which a new owner must fence.
	Gateways []MemberID `cbor:"4,keyasint,omitempty"`
}

// Append extends a follower's log.
type Append struct {
	UID   UID
	Epoch uint64
	// Index counts the appends of the epoch from 1.
	Index uint64
	// Offset is the position of Entries in the log, in bytes.
	Offset  int
	Entries []byte
	// RequiredBlocks is the number of blocks up to the log's last generated
	// token. A buddy applies the append once it has those made in this epoch.
	RequiredBlocks int
	// Rebuilding reports that the owner lacks blocks, so none can be requested.
	Rebuilding bool
	// HasGateways reports whether Checkpoint.Gateways is set. Without it, the
	// list is that of the append with the preceding Index.
	HasGateways bool
	Checkpoint  Checkpoint
}

func (m *Append) encode(buffer []byte) []byte {
	buffer = binary.AppendUvarint(appendUint64(buffer, m.UID), m.Epoch)
	buffer = appendInt(binary.AppendUvarint(buffer, m.Index), m.Offset)
	buffer = appendInt(appendBytes(buffer, m.Entries), m.RequiredBlocks)
	buffer = appendBytes(appendInt(buffer, m.Checkpoint.Cursor), m.Checkpoint.State)
	buffer = binary.AppendUvarint(buffer, m.Checkpoint.Delivered)
	buffer = appendBool(appendBool(buffer, m.Rebuilding), m.HasGateways)
	if m.HasGateways {
		buffer = appendInt(buffer, len(m.Checkpoint.Gateways))
		for _, gateway := range m.Checkpoint.Gateways {
			buffer = appendUint64(buffer, gateway)
		}
	}
	return buffer
}

func (m *Append) decode(d *decoder) {
	m.UID, m.Epoch, m.Index, m.Offset = UID(d.readUint64()), d.readUvarint(), d.readUvarint(), d.readInt()
	m.Entries, m.RequiredBlocks = d.readBytes(), d.readInt()
	m.Checkpoint = Checkpoint{Cursor: d.readInt(), State: d.readBytes(), Delivered: d.readUvarint()}
	m.Rebuilding, m.HasGateways = d.readBool(), d.readBool()
	if !m.HasGateways {
		return
	}
	gatewayCount := d.readInt()
	if gatewayCount > maxListLength {
		d.markMalformed()
		return
	}
	for range gatewayCount {
		m.Checkpoint.Gateways = append(m.Checkpoint.Gateways, MemberID(d.readUint64()))
	}
}

// Ack reports what a follower holds.
type Ack struct {
	UID   UID
	Epoch uint64
	// Index is that of the last applied Append.
	Index uint64
	// MissingBlocks counts the absent blocks from before the epoch.
	MissingBlocks int
	// Frontier is the index of the first absent block after those.
	Frontier int
}

func (m *Ack) encode(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(appendUint64(buffer, m.UID), m.Epoch), m.Index)
	return appendInt(appendInt(buffer, m.MissingBlocks), m.Frontier)
}

func (m *Ack) decode(d *decoder) {
	*m = Ack{UID(d.readUint64()), d.readUvarint(), d.readUvarint(), d.readInt(), d.readInt()}
}

// Events carries saved log entries to a gateway.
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

// BlockRequest asks for Count blocks from index First. A node serves the
// requests of one peer in order.
type BlockRequest struct {
	UID          UID
	First, Count int
	// Ticket is the BlockHeader.Ticket of the last block. A header with it is
	// sent even if the blocks are unavailable or Count is 0.
	Ticket uint64
	// Repair distinguishes older blocks from those of a turn's input.
	Repair bool
}

func (m *BlockRequest) encode(buffer []byte) []byte {
	buffer = appendInt(appendInt(appendUint64(buffer, m.UID), m.First), m.Count)
	return appendBool(binary.AppendUvarint(buffer, m.Ticket), m.Repair)
}

func (m *BlockRequest) decode(d *decoder) {
	*m = BlockRequest{UID(d.readUint64()), d.readInt(), d.readInt(), d.readUvarint(), d.readBool()}
}

// Relay carries a frame through a third member.
type Relay struct {
	Source, Destination MemberID
	Frame               []byte
}

func (m *Relay) encode(buffer []byte) []byte {
	return appendBytes(appendUint64(appendUint64(buffer, m.Source), m.Destination), m.Frame)
}

func (m *Relay) decode(d *decoder) {
	*m = Relay{MemberID(d.readUint64()), MemberID(d.readUint64()), d.readBytes()}
}
