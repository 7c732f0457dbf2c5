package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// The leases that exclude a former owner in time. Safety of the bytes does not
// depend on them.
const (
	// OwnerLease is how long after it sent an acknowledged Append an owner may
	// send events.
	OwnerLease = 500 * time.Millisecond
	// GatewayLease is how long after it sent the frame named in Header.Echo a
	// gateway accepts events.
	GatewayLease = 600 * time.Millisecond
	// FenceTimeout is how long a new owner waits for a gateway that does not
	// acknowledge its epoch: both leases, and a margin for clock drift.
	FenceTimeout = (OwnerLease + GatewayLease) * 21 / 20
)

// Header starts every frame. Messages follow it.
type Header struct {
	// SentAt is the sender's clock. It increases with every frame to one peer,
	// so it is also the sequence number.
	SentAt Instant
	// Previous is SentAt of the preceding frame, which reveals a lost frame.
	Previous Instant
	// Echo is SentAt of the latest frame received from the peer.
	Echo Instant
	// LossAt is SentAt of the latest frame from the peer that followed a loss.
	LossAt Instant
	// Ping asks for a frame in return.
	Ping bool
	// HearsDirect reports that the peer's frames arrive without a relay.
	HearsDirect bool
	// BlockEcho is the highest BlockHeader.Sequence received from the peer.
	BlockEcho uint64
	Load      Load
}

// LoadFlags are the boolean parts of a Load.
type LoadFlags uint8

// The load flags.
const (
	// LoadReady means that the node is registered and reaches enough partners.
	LoadReady LoadFlags = 1 << iota
	// LoadDraining asks owners to copy their sessions away from the node.
	LoadDraining
	// LoadLeaving asks them to do so log-first.
	LoadLeaving
	// LoadCongested asks owners to send a BlockOffer instead of each new block.
	LoadCongested
	// LoadFull means that another owned turn would take the node's takeover reserve.
	LoadFull
	// LoadOvercommitted means that the node lacks the slots to take over from the
	// receiver's rack. It asks the receiver to choose other buddies.
	LoadOvercommitted
)

// Load is a node's description of itself. It is a placement hint: the node
// checks its capacity again when it receives work.
type Load struct {
	Flags      LoadFlags
	Generating int
	// Backed is the number of running turns of which the node is a buddy.
	Backed int
	// FreeSlots is the number of further running turns that the node accepts: as
	// owner if the frame goes to a gateway, as the receiver's buddy otherwise.
	FreeSlots  int
	FreeBlocks int
	// MissingBlocks is the number of blocks that the node has yet to receive.
	MissingBlocks int
	// SharedBlocks is what the node would have to copy after the loss of the
	// receiver's rack.
	SharedBlocks int
}

// Has reports whether flag is set.
func (l *Load) Has(flag LoadFlags) bool { return l.Flags&flag != 0 }

// The flags in the first byte of an encoded Header. Without lossFlag, LossAt is 0.
const (
	pingFlag = 1 << iota
	hearsDirectFlag
	lossFlag
)

// MaxHeaderSize bounds the encoding of a Header.
const MaxHeaderSize = 9*binary.MaxVarintLen64 + 3

// Encode appends the header to buffer.
func (h *Header) Encode(buffer []byte) []byte {
	buffer = append(buffer, getFlag(h.Ping, pingFlag)|getFlag(h.HearsDirect, hearsDirectFlag)|getFlag(h.LossAt != 0, lossFlag))
	for _, instant := range [...]Instant{h.SentAt, h.SentAt - h.Previous, h.Echo} {
		buffer = binary.AppendUvarint(buffer, uint64(instant))
	}
	if h.LossAt != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(h.LossAt))
	}
	buffer = append(binary.AppendUvarint(buffer, h.BlockEcho), byte(h.Load.Flags))
	for _, count := range [...]int{h.Load.Generating, h.Load.Backed, h.Load.FreeSlots, h.Load.FreeBlocks, h.Load.MissingBlocks, h.Load.SharedBlocks} {
		buffer = appendInt(buffer, count)
	}
	return buffer
}

func (d *decoder) readHeader() Header {
	flags, sentAt := d.readByte(), d.readInstant()
	h := Header{SentAt: sentAt, Previous: sentAt - d.readInstant(), Echo: d.readInstant(), Ping: flags&pingFlag != 0, HearsDirect: flags&hearsDirectFlag != 0}
	if flags&lossFlag != 0 {
		h.LossAt = d.readInstant()
	}
	h.BlockEcho = d.readUvarint()
	h.Load = Load{LoadFlags(d.readByte()), d.readInt(), d.readInt(), d.readInt(), d.readInt(), d.readInt(), d.readInt()}
	return h
}

func (d *decoder) readInstant() Instant { return Instant(d.readUvarint() & math.MaxInt64) }

// Message is a pointer to one of this package's message types.
type Message interface{ getKind() kind }

// packedMessage is a Message with a hand-written encoding.
type packedMessage interface {
	Message
	encode(buffer []byte) []byte
	decode(d *decoder)
}

// maxListLength bounds every list in a message.
const maxListLength = 4096

var cborDecoder = func() cbor.DecMode {
	mode, err := cbor.DecOptions{
		MaxNestedLevels:  8,
		MaxArrayElements: maxListLength,
		MaxMapPairs:      64,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}()

// EncodeMessage appends the full encoding of message to buffer.
func EncodeMessage(buffer []byte, message Message) []byte {
	buffer = append(buffer, byte(message.getKind()))
	if packed, isPacked := message.(packedMessage); isPacked {
		return packed.encode(buffer)
	}
	encoded := bytes.NewBuffer(buffer)
	if err := cbor.MarshalToBuffer(message, encoded); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded.Bytes()
}

// FrameReader decodes frames. The zero value is ready for ReadHeader.
type FrameReader struct {
	decoder decoder
	deltas  *DeltaDecoder
	packed  [kindRelay + 1]packedMessage
}

// ReadHeader starts to decode frame. deltas is the same for all frames from one
// member to another, whatever their path.
func (r *FrameReader) ReadHeader(frame []byte, deltas *DeltaDecoder) (Header, error) {
	r.decoder, r.deltas = decoder{data: frame}, deltas
	header := r.decoder.readHeader()
	if r.decoder.failed || !deltas.startFrame(&header) {
		r.deltas = new(DeltaDecoder) // a late frame must neither use nor change the slots
	}
	return header, r.decoder.getError()
}

// ReadMessage returns the frame's next message, or nil after the last. It skips
// the deltas that depend on a lost frame. An Append, Ack, Events, BlockRequest,
// Fragment or Relay aliases the frame and is valid until the next call; the caller
// may keep any other message.
func (r *FrameReader) ReadMessage() (Message, error) {
	d := &r.decoder
	for len(d.data) > 0 {
		switch tag := d.readByte(); {
		case tag == bindingTag:
			return r.readBinding()
		case tag&deltaBit == 0:
			return r.readFullMessage(kind(tag))
		case tag&ackBit != 0:
			if ack := r.getPackedMessage(kindAck).(*Ack); r.deltas.decodeAck(d, tag, ack) {
				return ack, d.getError()
			}
		default:
			if message := r.getPackedMessage(kindAppend).(*Append); r.deltas.decodeAppend(d, tag, message) {
				return message, d.getError()
			}
		}
	}
	r.deltas.isComplete = !d.failed
	return nil, d.getError()
}

func (r *FrameReader) readBinding() (Message, error) {
	index := r.decoder.readInt()
	message, err := r.readFullMessage(kind(r.decoder.readByte()))
	if err == nil && !r.deltas.bindSlot(index, message) {
		return nil, fmt.Errorf("binding of slot %d to %T: %w", index, message, ErrMalformed)
	}
	return message, err
}

func (r *FrameReader) getPackedMessage(messageKind kind) packedMessage {
	if r.packed[messageKind] == nil {
		r.packed[messageKind] = newMessage(messageKind).(packedMessage)
	}
	return r.packed[messageKind]
}

func (r *FrameReader) readFullMessage(messageKind kind) (Message, error) {
	d := &r.decoder
	if messageKind >= kindAppend && messageKind <= kindRelay {
		message := r.getPackedMessage(messageKind)
		message.decode(d)
		return message, d.getError()
	}
	message := newMessage(messageKind)
	if message == nil {
		return nil, fmt.Errorf("message kind %d: %w", messageKind, ErrMalformed)
	}
	var err error
	if d.data, err = cborDecoder.UnmarshalFirst(d.data, message); err != nil {
		return nil, fmt.Errorf("%T: %w: %w", message, ErrMalformed, err)
	}
	return message, nil
}
