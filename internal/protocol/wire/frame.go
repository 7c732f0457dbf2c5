package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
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

// MinReaderWait is the least time for which an owner keeps a turn after it has lost a reader.
const MinReaderWait = time.Second

// Header starts every frame. Messages follow it.
type Header struct {
	// SentAt is the sender's clock. It increases with every frame to one peer,
	// so it is also the sequence number.
	SentAt clock.Monotonic
	// Previous is SentAt of the preceding frame, which reveals a lost frame.
	Previous clock.Monotonic
	// Echo is SentAt of the latest frame received from the peer.
	Echo clock.Monotonic
	// LossAt is SentAt of the latest frame from the peer that followed a loss.
	LossAt clock.Monotonic
	// Ping asks for a frame in return.
	Ping bool
	// HasDirectPath reports that the peer's frames arrive without a relay.
	HasDirectPath bool
	// CPUState is the sender's.
	CPUState CPUState
	Load     Load
}

// CPUState states how long a member's inputs wait for a processor.
type CPUState uint8

// The states.
const (
	CPUAvailable CPUState = iota
	// CPUContended means that the member answers late although it works, and that background work should yield.
	CPUContended
	// CPUOverloaded also means that its own work is the cause, so a new session could stop the admitted ones.
	CPUOverloaded
)

// LoadFlags are the boolean parts of a Load.
type LoadFlags uint16

// The load flags.
const (
	// LoadReady means that the node can create sessions.
	LoadReady LoadFlags = 1 << iota
	// LoadDraining asks owners to move their sessions away from the node, which is
	// shutting down or unhealthy.
	LoadDraining
	// LoadLeaving asks them to do so without waiting for blocks.
	LoadLeaving
	// LoadCongested asks owners to stop generating, because the node has received
	// more than its link budget.
	LoadCongested
	// LoadFull means that another owned turn would take the node's reserve of slots or memory.
	LoadFull
	// LoadOvercommitted means that the node lacks the slots or memory to take over from the
	// receiver's rack, or the memory for its share of a repair. It asks the receiver to choose other buddies.
	LoadOvercommitted
	// LoadBlocksStalled means that the receiver's blocks do not reach the node.
	LoadBlocksStalled
	// LoadDegraded accompanies LoadDraining if the node is slow or lossy. Each of its round trips
	// can then take seconds, so its peers do not let a client wait for one.
	LoadDegraded
	// LoadUnhealthy accompanies LoadDraining if the node is not shutting down, and so may recover.
	LoadUnhealthy
	// LoadMemoryExceeded means that the node's running turns exceed its memory, or are about to. It asks
	// the receiver to choose other buddies.
	LoadMemoryExceeded
	// LoadLacksDirectory replaces LoadReady if the node lacks only the directory, and so still serves its sessions.
	LoadLacksDirectory
	// LoadLacksStore means that the node's requests to the store have just failed, or that it lacks the gateways' store.
	LoadLacksStore
)

// Load is a node's description of itself. It is a placement hint: the node
// checks its capacity again when it receives work.
type Load struct {
	Flags      LoadFlags
	Generating int
	// BuddyCount is the number of running turns of which the node is a buddy.
	BuddyCount int
	// FreeSlots is the number of further running turns that the node accepts: as
	// owner if the frame goes to a gateway, as the receiver's buddy otherwise.
	FreeSlots  int
	FreeBlocks int
	// MissingBlocks is the number of blocks that the node has yet to receive as a buddy or learner.
	MissingBlocks int
	// SharedBlocks is what the node would have to copy after the loss of the
	// receiver's rack.
	SharedBlocks int
	// IdleCount counts the owned sessions without a running turn, and PrefillTokens the tokens that
	// the engine has yet to prefill. Only a frame to a gateway has them.
	IdleCount, PrefillTokens int
	// ReservedBlocks is the memory that the node cannot evict or has promised. Only a frame to a node has
	// it, and only above 5% of the memory, which keeps the frames of a lightly loaded node short.
	ReservedBlocks int
	// FlexSlots are taken by turns of TierFlex, and add to FreeSlots for a higher tier.
	FlexSlots int
}

// Has reports whether flag is set.
func (l *Load) Has(flag LoadFlags) bool { return l.Flags&flag != 0 }

// CountFreeSlots returns FreeSlots for a turn of tier.
func (l *Load) CountFreeSlots(tier Tier) int {
	if tier == TierFlex {
		return l.FreeSlots
	}
	return l.FreeSlots + l.FlexSlots
}

// IsShuttingDown reports whether the node will never take work again.
func (l *Load) IsShuttingDown() bool { return l.Has(LoadDraining) && !l.Has(LoadUnhealthy) }

// IsOnlySlow reports whether the node is slow or lossy, and not shutting down.
func (l *Load) IsOnlySlow() bool { return l.Has(LoadDegraded) && l.Has(LoadUnhealthy) }

// The flags of an encoded Header.
const (
	pingFlag = 1 << iota
	directPathFlag
	// cpuStateUnit is the lower of two bits.
	cpuStateUnit
)

// MaxHeaderSize bounds the encoding of a Header.
const MaxHeaderSize = 2 + 4*binary.MaxVarintLen64 + 12*binary.MaxVarintLen32

// Encode appends the header to buffer.
func (h *Header) Encode(buffer []byte) []byte {
	buffer, bodyStart := beginElement(buffer, getFlag(h.Ping, pingFlag)|getFlag(h.HasDirectPath, directPathFlag)|byte(h.CPUState)*cpuStateUnit)
	for _, instant := range [...]clock.Monotonic{h.SentAt, h.SentAt - h.Previous, h.Echo, h.LossAt} {
		buffer = binary.AppendUvarint(buffer, uint64(instant))
	}
	load := &h.Load
	for _, count := range [...]int{int(load.Flags), load.Generating, load.BuddyCount, load.FreeSlots, load.FreeBlocks, load.MissingBlocks, load.SharedBlocks} {
		buffer = appendInt(buffer, count)
	}
	if load.IdleCount+load.PrefillTokens+load.ReservedBlocks+load.FlexSlots > 0 {
		buffer = appendInt(appendInt(buffer, load.IdleCount), load.PrefillTokens)
	}
	if load.ReservedBlocks+load.FlexSlots > 0 {
		buffer = appendInt(appendInt(buffer, load.ReservedBlocks), 0) // reserved
	}
	if load.FlexSlots > 0 {
		buffer = appendInt(buffer, load.FlexSlots)
	}
	return endElement(buffer, bodyStart)
}

func (h *Header) decode(flags byte, d *decoder) {
	h.Ping = flags&pingFlag != 0
	h.HasDirectPath = flags&directPathFlag != 0
	h.CPUState = CPUState(flags / cpuStateUnit % 4)
	h.SentAt = d.readInstant()
	h.Previous = h.SentAt - d.readInstant()
	h.Echo = d.readInstant()
	h.LossAt = d.readInstant()
	h.Load = Load{
		Flags: LoadFlags(d.readInt()), Generating: d.readInt(), BuddyCount: d.readInt(), FreeSlots: d.readInt(),
		FreeBlocks: d.readInt(), MissingBlocks: d.readInt(), SharedBlocks: d.readInt(),
	}
	if len(d.data) > 0 {
		h.Load.IdleCount = d.readInt()
		h.Load.PrefillTokens = d.readInt()
	}
	if len(d.data) > 0 {
		h.Load.ReservedBlocks = d.readInt()
		d.readInt()
	}
	if len(d.data) > 0 {
		h.Load.FlexSlots = d.readInt()
	}
}

func (d *decoder) readInstant() clock.Monotonic {
	return clock.Monotonic(d.readUvarint() & math.MaxInt64)
}

// EncodeMessage appends the encoding of message to buffer.
func EncodeMessage(buffer []byte, message Message) []byte {
	if request, isRequest := message.(*Request); isRequest {
		buffer = slices.Grow(buffer, request.estimateSize())
	}
	buffer, bodyStart := beginElement(buffer, byte(message.getKind()))
	if packed, isPacked := message.(packedMessage); isPacked {
		buffer = packed.encode(buffer)
	} else {
		buffer = appendCBOR(buffer, message)
	}
	return endElement(buffer, bodyStart)
}

// FrameReader decodes frames. The zero value is ready for ReadHeader.
type FrameReader struct {
	frame, body decoder
	// packed holds one reusable message of each packed kind.
	packed [len(messageTypes)]packedMessage
}

// ReadHeader starts to decode frame.
func (r *FrameReader) ReadHeader(frame []byte) (Header, error) {
	r.frame = decoder{data: frame}
	var header Header
	header.decode(r.readElement(), &r.body)
	return header, r.body.getError()
}

// readElement points r.body at the frame's next element and returns its tag.
func (r *FrameReader) readElement() byte {
	tag := r.frame.readByte()
	r.body.data = r.frame.readBytes()
	r.body.failed = r.frame.failed
	return tag
}

// ReadMessage returns the frame's next message, or nil after the last. It skips
// unknown kinds. A message of packed.go aliases the frame and is valid until the
// next call; the caller may keep any other message.
func (r *FrameReader) ReadMessage() (Message, error) {
	for len(r.frame.data) > 0 {
		messageKind := kind(r.readElement())
		if int(messageKind) >= len(messageTypes) {
			continue
		}
		var message Message = r.packed[messageKind]
		if message == nil {
			message = newMessage(messageKind)
		}
		if packed, isPacked := message.(packedMessage); isPacked {
			r.packed[messageKind] = packed
			packed.decode(&r.body)
		} else {
			r.body.readCBOR(message)
		}
		if r.body.failed {
			return nil, fmt.Errorf("%T: %w", message, ErrMalformed)
		}
		return message, nil
	}
	return nil, r.frame.getError()
}

// AppendSessionUIDs appends the UID of each Append and Ack in frame to uids, without validating the frame.
func AppendSessionUIDs(uids []UID, frame []byte) []UID {
	r := FrameReader{frame: decoder{data: frame}}
	for r.readElement(); len(r.frame.data) > 0 && !r.frame.failed; {
		if tag := kind(r.readElement()); tag == (*Append).getKind(nil) || tag == (*Ack).getKind(nil) {
			uids = append(uids, UID(r.body.readUint64()))
		}
	}
	return uids
}
