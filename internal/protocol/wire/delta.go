package wire

import "encoding/binary"

// Consecutive appends and acks of a session differ in a predictable way. A binding
// assigns a slot to the session and epoch of the full message that follows it. Each
// later message is a delta: a tag, and only the fields that were not predicted.
// Slots belong to one direction between two members.
const (
	// bindingTag precedes a slot index and a full Append or Ack.
	bindingTag = 0x7f
	// The tag of a delta has deltaBit. With slotBit a slot index follows; without it,
	// the slot is the successor of the last one. The low bits mark the fields that follow.
	deltaBit = 0x80
	ackBit   = 0x40
	slotBit  = 0x20

	deltaFieldCount = 5
	// maxSlotCount bounds a slotTable. Further sessions get full messages.
	maxSlotCount = 4096
)

// deltaFields holds the integer fields of an Append or an Ack.
type deltaFields [deltaFieldCount]uint64

func getAppendFields(m *Append) deltaFields {
	return deltaFields{m.Index, uint64(m.Offset), uint64(m.RequiredBlocks), uint64(m.Checkpoint.Cursor), m.Checkpoint.Delivered}
}

// predictAppendFields returns the fields of the Append that follows m after one token.
func predictAppendFields(m *Append) deltaFields {
	return deltaFields{m.Index + 1, uint64(m.Offset + len(m.Entries)), uint64(m.RequiredBlocks), uint64(m.Checkpoint.Cursor + 1), m.Checkpoint.Delivered + 1}
}

func getAckFields(m *Ack) deltaFields {
	return deltaFields{m.Index, uint64(m.MissingBlocks), uint64(m.Frontier)}
}

func predictAckFields(m *Ack) deltaFields {
	fields := getAckFields(m)
	fields[0]++
	return fields
}

type slot struct {
	uid       UID
	epoch     uint64
	predicted deltaFields
	isBound   bool
}

// slotTable holds the slots of either appends or acks.
type slotTable struct {
	slots []slot
	// nextIndex is the successor of the slot that was last used.
	nextIndex int
}

func (t *slotTable) reset() { t.slots, t.nextIndex = t.slots[:0], 0 }

// DeltaEncoder encodes the messages to one peer. The zero value is ready for use.
type DeltaEncoder struct{ appends, acks encoderTable }

type encoderTable struct {
	slotTable
	indexByUID map[UID]int
}

// Reset frees all slots. It is safe at any time, and necessary after the peer has
// reported a loss, because the peer then skips deltas until their next binding.
func (e *DeltaEncoder) Reset() {
	for _, table := range [...]*encoderTable{&e.appends, &e.acks} {
		table.reset()
		clear(table.indexByUID)
	}
}

// EncodeMessage appends message to buffer, as a delta if possible. Frames must carry
// the results in the order of the calls.
func (e *DeltaEncoder) EncodeMessage(buffer []byte, message Message) []byte {
	isDelta := false
	switch m := message.(type) {
	case *Append:
		updated := slot{m.UID, m.Epoch, predictAppendFields(m), true}
		if buffer, isDelta = e.appends.encodePrefix(buffer, deltaBit, getAppendFields(m), &updated, !m.Rebuilding && !m.HasGateways); isDelta {
			return appendBytes(appendBytes(buffer, m.Entries), m.Checkpoint.State)
		}
	case *Ack:
		updated := slot{m.UID, m.Epoch, predictAckFields(m), true}
		if buffer, isDelta = e.acks.encodePrefix(buffer, deltaBit|ackBit, getAckFields(m), &updated, true); isDelta {
			return buffer
		}
	}
	return EncodeMessage(buffer, message)
}

// encodePrefix stores updated in its session's slot. It appends the tag and fields of
// a delta and returns true, or else appends what precedes the full message.
func (t *encoderTable) encodePrefix(buffer []byte, tag byte, fields deltaFields, updated *slot, allowsDelta bool) ([]byte, bool) {
	index, exists := t.findSlot(updated.uid)
	if !exists {
		return buffer, false
	}
	current, isNext := &t.slots[index], index == t.nextIndex
	isDelta := allowsDelta && current.isBound && current.epoch == updated.epoch // rule 10
	if isDelta {
		tagOffset := len(buffer)
		if buffer = append(buffer, tag); !isNext {
			buffer = appendInt(buffer, index)
			buffer[tagOffset] |= slotBit
		}
		for bit, value := range fields {
			if value != current.predicted[bit] {
				buffer = binary.AppendUvarint(buffer, value)
				buffer[tagOffset] |= 1 << bit
			}
		}
	} else {
		buffer = appendInt(append(buffer, bindingTag), index)
	}
	*current, t.nextIndex = *updated, index+1
	return buffer, isDelta
}

// findSlot returns the index of uid's slot, which it adds unless the table is full.
func (t *encoderTable) findSlot(uid UID) (index int, exists bool) {
	if t.nextIndex < len(t.slots) && t.slots[t.nextIndex].uid == uid {
		return t.nextIndex, true
	}
	if index, exists = t.indexByUID[uid]; exists || len(t.slots) == maxSlotCount {
		return index, exists
	}
	if t.indexByUID == nil {
		t.indexByUID = map[UID]int{}
	}
	t.indexByUID[uid] = len(t.slots)
	t.slots = append(t.slots, slot{uid: uid})
	return len(t.slots) - 1, true
}

// DeltaDecoder holds the slots of the frames from one peer. The zero value is ready
// for use.
//
// It keeps a slot only while it has read every message since the slot's binding, in
// order. The slot then equals the encoder's, so a delta is either decoded exactly or
// skipped, and never applies to another session or epoch (rule 10).
type DeltaDecoder struct {
	appends, acks slotTable
	// startedAt is Header.SentAt of the latest frame, and isComplete reports that all
	// of its messages were read.
	startedAt  Instant
	isComplete bool
}

// startFrame reports whether the frame with header is newer than all earlier ones.
func (s *DeltaDecoder) startFrame(header *Header) bool {
	if header.SentAt <= s.startedAt {
		return false
	}
	if header.Previous != s.startedAt || !s.isComplete {
		s.appends.reset()
		s.acks.reset()
	}
	s.startedAt, s.isComplete = header.SentAt, false
	return true
}

// bindSlot assigns the slot at index to message, and reports whether both are valid.
func (s *DeltaDecoder) bindSlot(index int, message Message) bool {
	switch m := message.(type) {
	case *Append:
		return s.appends.storeSlot(index, slot{m.UID, m.Epoch, predictAppendFields(m), true})
	case *Ack:
		return s.acks.storeSlot(index, slot{m.UID, m.Epoch, predictAckFields(m), true})
	}
	return false
}

func (t *slotTable) storeSlot(index int, bound slot) bool {
	if index >= maxSlotCount {
		return false
	}
	if index >= len(t.slots) {
		t.slots = append(t.slots, make([]slot, index+1-len(t.slots))...)
	}
	t.slots[index], t.nextIndex = bound, index+1
	return true
}

// readFields reads what follows tag, and returns the slot with the message's fields
// in predicted.
func (t *slotTable) readFields(d *decoder, tag byte) *slot {
	index := t.nextIndex
	if tag&slotBit != 0 {
		index = d.readInt()
	}
	var current *slot
	if t.nextIndex = index + 1; index < len(t.slots) {
		current = &t.slots[index]
	} else {
		current = new(slot)
	}
	for bit := range deltaFieldCount {
		if tag&(1<<bit) != 0 {
			current.predicted[bit] = d.readUvarint()
		}
	}
	return current
}

// decodeAppend reads a delta into m and reports whether its slot is bound.
func (s *DeltaDecoder) decodeAppend(d *decoder, tag byte, m *Append) bool {
	current := s.appends.readFields(d, tag)
	fields := &current.predicted
	*m = Append{UID: current.uid, Epoch: current.epoch, Index: fields[0], Offset: d.toInt(fields[1]), RequiredBlocks: d.toInt(fields[2])}
	m.Checkpoint.Cursor, m.Checkpoint.Delivered = d.toInt(fields[3]), fields[4]
	m.Entries, m.Checkpoint.State = d.readBytes(), d.readBytes()
	*fields = predictAppendFields(m)
	return current.isBound
}

// decodeAck reads a delta into m and reports whether its slot is bound.
func (s *DeltaDecoder) decodeAck(d *decoder, tag byte, m *Ack) bool {
	current := s.acks.readFields(d, tag)
	fields := &current.predicted
	*m = Ack{current.uid, current.epoch, fields[0], d.toInt(fields[1]), d.toInt(fields[2])}
	*fields = predictAckFields(m)
	return current.isBound
}
