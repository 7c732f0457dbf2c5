package wire

import "encoding/binary"

// bundleTag is the first byte of a bundle. No Header has these flags.
const bundleTag = 0xff

// The flags of an encoded Envelope.
const (
	hasSourceFlag = 1 << iota
	hasDestinationFlag
	urgentFlag
	refusalFlag
)

// Envelope is one element of a bundle, which takes the place of a frame on a connection and carries
// the frames of many pairs of members. See package forward.
type Envelope struct {
	Source, Destination MemberID
	// IsUrgent asks a forwarder not to wait for further frames.
	IsUrgent bool
	// IsRefusal reports that Source has refused a connection of the forwarder. Frame is then empty.
	IsRefusal bool
	Frame     []byte
}

// IsBundle reports whether frame is a bundle.
func IsBundle(frame []byte) bool { return len(frame) > 0 && frame[0] == bundleTag }

// BeginBundle appends the start of a bundle whose frames belong to cell.
func BeginBundle(buffer []byte, cell CellID) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, bundleTag), uint16(cell))
}

// Encode appends the envelope to a bundle from sender to receiver, whose IDs it omits.
func (e *Envelope) Encode(buffer []byte, sender, receiver MemberID) []byte {
	hasSource, hasDestination := e.Source != sender, e.Destination != receiver
	buffer = append(buffer, getFlag(hasSource, hasSourceFlag)|getFlag(hasDestination, hasDestinationFlag)|
		getFlag(e.IsUrgent, urgentFlag)|getFlag(e.IsRefusal, refusalFlag))
	if hasSource {
		buffer = appendUint64(buffer, e.Source)
	}
	if hasDestination {
		buffer = appendUint64(buffer, e.Destination)
	}
	return appendBytes(buffer, e.Frame)
}

// BundleReader decodes one bundle.
type BundleReader struct {
	Cell CellID

	sender, receiver MemberID
	body             decoder
}

// NewBundleReader starts to decode a bundle from sender to receiver.
func NewBundleReader(bundle []byte, sender, receiver MemberID) BundleReader {
	r := BundleReader{sender: sender, receiver: receiver, body: decoder{data: bundle}}
	if r.body.readByte() != bundleTag {
		r.body.markMalformed()
	} else if cell := r.body.readFixed(2); cell != nil {
		r.Cell = CellID(binary.LittleEndian.Uint16(cell))
	}
	return r
}

// ReadEnvelope overwrites e with the next envelope, which aliases the bundle. It returns false after the
// last, and at an error.
func (r *BundleReader) ReadEnvelope(e *Envelope) bool {
	d := &r.body
	if len(d.data) == 0 {
		return false
	}
	flags := d.readByte()
	e.Source, e.Destination, e.IsUrgent, e.IsRefusal = r.sender, r.receiver, flags&urgentFlag != 0, flags&refusalFlag != 0
	if flags&hasSourceFlag != 0 {
		e.Source = MemberID(d.readUint64())
	}
	if flags&hasDestinationFlag != 0 {
		e.Destination = MemberID(d.readUint64())
	}
	e.Frame = d.readBytes()
	return !d.failed
}

// GetError returns ErrMalformed if the bundle could not be decoded.
func (r *BundleReader) GetError() error { return r.body.getError() }

// FrameContent classifies a frame by its messages.
type FrameContent uint8

// The classes.
const (
	ContentNone FrameContent = iota
	ContentEvents
	ContentOther
)

// ClassifyFrame reports whether frame has no message, only Events, or any other.
func ClassifyFrame(frame []byte) (content FrameContent) {
	d := decoder{data: frame}
	for isHeader := true; len(d.data) > 0; isHeader = false {
		tag := kind(d.readByte())
		if d.readBytes(); isHeader {
			continue
		}
		if tag != (*Events)(nil).getKind() {
			return ContentOther
		}
		content = ContentEvents
	}
	return content
}
