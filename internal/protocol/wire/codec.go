// Package wire declares what Tandem's members exchange: frames, messages, log
// entries and directory records, with their encodings.
//
// Messages on the token and block path have a hand-written encoding that
// allocates nothing. All others are CBOR maps with integer keys. Every message and
// log entry starts with its kind and its size, so a member skips the kinds and the
// trailing fields that it does not know.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// The range of protocol versions that this release speaks. Two members can connect
// if their ranges overlap.
const (
	MinProtocolVersion = 5
	MaxProtocolVersion = 6
)

// UpgradeAdvice completes an error about a member that lacks MinProtocolVersion.
const UpgradeAdvice = "a member below version 5 must first be upgraded to release 5be62f35, without --max-protocol-version"

// MaxLogSize is the largest session log in bytes.
const MaxLogSize = 60 << 20

// MaxFrameSize is the largest frame in bytes. A Request with a larger payload is detached.
const MaxFrameSize = 64 << 20

// ErrMalformed reports bytes that are not a valid encoding.
var ErrMalformed = errors.New("malformed encoding")

// decoder reads fields from data. After the first failure every read returns
// zero, so a caller checks once at the end.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) markMalformed() {
	d.data, d.failed = nil, true
}

func (d *decoder) getError() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.markMalformed()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readInt() int { return d.toInt(d.readUvarint()) }

// toInt converts a count or an index. The bound keeps sums from overflowing.
func (d *decoder) toInt(value uint64) int {
	if value > math.MaxInt32 {
		d.markMalformed()
		return 0
	}
	return int(value)
}

func (d *decoder) readFixed(size int) []byte {
	if size > len(d.data) {
		d.markMalformed()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readBytes() []byte { return d.readFixed(d.readInt()) }

func (d *decoder) readByte() byte {
	if value := d.readFixed(1); value != nil {
		return value[0]
	}
	return 0
}

func (d *decoder) readBool() bool { return d.readByte() != 0 }

func (d *decoder) readUint32() uint32 {
	if value := d.readFixed(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if value := d.readFixed(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

func appendInt(buffer []byte, value int) []byte {
	return binary.AppendUvarint(buffer, uint64(min(max(value, 0), math.MaxInt32)))
}

func appendBytes[T []byte | string](buffer []byte, value T) []byte {
	return append(appendInt(buffer, len(value)), value...)
}

func appendBool(buffer []byte, value bool) []byte { return append(buffer, getFlag(value, 1)) }

// getFlag returns flag if isSet, or else 0.
func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

// beginElement appends the tag of a message or an entry, and one byte for its size.
// It returns the position of the body, which endElement needs.
func beginElement(buffer []byte, tag byte) (extended []byte, bodyStart int) {
	return append(buffer, tag, 0), len(buffer) + 2
}

// endElement stores the size of the body that starts at bodyStart.
func endElement(buffer []byte, bodyStart int) []byte {
	size := len(buffer) - bodyStart
	if size < 0x80 {
		buffer[bodyStart-1] = byte(size)
		return buffer
	}
	var encoded [binary.MaxVarintLen64]byte
	return slices.Replace(buffer, bodyStart-1, bodyStart, appendInt(encoded[:0], size)...)
}

// maxListLength bounds every list in a message.
const maxListLength = 4096

var cborDecoder = newCBORDecoder()

func newCBORDecoder() cbor.DecMode {
	mode, err := cbor.DecOptions{MaxNestedLevels: 8, MaxArrayElements: maxListLength, MaxMapPairs: 64, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

func appendCBOR(buffer []byte, value any) []byte {
	encoded := bytes.NewBuffer(buffer)
	if err := cbor.MarshalToBuffer(value, encoded); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded.Bytes()
}

// readCBOR decodes one CBOR value into target.
func (d *decoder) readCBOR(target any) {
	rest, err := cborDecoder.UnmarshalFirst(d.data, target)
	if err != nil {
		d.markMalformed()
		return
	}
	d.data = rest
}
