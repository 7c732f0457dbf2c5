package sessionstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// An object is magic, one byte with its format version, its Header in CBOR, its entries, and the XXH3
// hash of all that, little-endian. The entries are those of package wire.
//
// Readers ignore the header fields that they do not know, and keep such entries. So a new kind of
// entry needs no new version until an older reader would misread a session without it.
const (
	magic         = "TANDEM"
	formatVersion = 1
	checksumSize  = 8
)

var (
	// ErrCorrupt reports that an object of a session is missing or damaged.
	ErrCorrupt = errors.New("the stored session is damaged")
	// ErrUnknownFormat reports an intact object of a later release.
	ErrUnknownFormat = errors.New("unknown format version")
)

// Header describes a session as of one of its objects.
type Header struct {
	// Key is the session's wire.Request.Key.
	Key      string `cbor:"1,keyasint"`
	Sequence uint64 `cbor:"2,keyasint"`
	// Base is the Sequence of the latest snapshot. The session's log is the entries of the objects from
	// Base through Sequence.
	Base uint64 `cbor:"3,keyasint"`
	// UID is that of the session's first residency.
	UID wire.UID `cbor:"4,keyasint,omitempty"`
	// Writer is the UID of the residency that has written the object, or 0 for a gateway.
	Writer wire.UID `cbor:"5,keyasint,omitempty"`
	// IsDeleted marks a tombstone, which is an empty snapshot.
	IsDeleted bool `cbor:"6,keyasint,omitempty"`
	// IsLost reports that the last turn will never end.
	IsLost bool `cbor:"7,keyasint,omitempty"`
	// NeedsPurge marks a snapshot whose earlier objects may have deleted text.
	NeedsPurge bool `cbor:"8,keyasint,omitempty"`
	// IdleTimeout is the one that the writer has applied; see retention.Policy. IdleFor is the time from the session's last
	// use to the write.
	IdleTimeout time.Duration `cbor:"9,keyasint,omitempty"`
	IdleFor     time.Duration `cbor:"10,keyasint,omitempty"`
	// Vocabulary is the result of wire.GetVocabulary for the session's tokens.
	Vocabulary string `cbor:"11,keyasint,omitempty"`
	// State, unless it is empty, replaces the wire.Done.State of the last turn.
	State []byte `cbor:"12,keyasint,omitempty"`
	// Model is that of the last turn, and IsRunning reports that this turn has neither ended nor been lost.
	Model     string `cbor:"13,keyasint,omitempty"`
	IsRunning bool   `cbor:"14,keyasint,omitempty"`
}

// IsSnapshot reports whether the object needs no earlier one.
func (h *Header) IsSnapshot() bool { return h.Base == h.Sequence }

// IsResidencyOpen reports whether a node has written the object, and has not ended its residency with it. Among a node's
// objects only an eviction has an IdleFor, and the first object of a session that release 5be62f35 has adopted.
func (h *Header) IsResidencyOpen() bool { return h.Writer != 0 && (h.IdleFor == 0 || h.Sequence == 1) }

// Object is one element of a session's chain.
type Object struct {
	Header
	// Entries is the whole log for a snapshot, and otherwise what follows the previous object's.
	Entries []byte
}

// Encode returns the stored form, which has only the entries that outlast a residency and nothing that only
// erased turns use. Equal objects have equal encodings.
func (o *Object) Encode() ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, len(o.Entries)+len(o.State)+wire.MaxKeySize))
	buffer.WriteString(magic)
	buffer.WriteByte(formatVersion)
	if err := cbor.MarshalToBuffer(&o.Header, buffer); err != nil {
		return nil, err
	}
	data, err := appendDurableEntries(buffer.Bytes(), o.Entries)
	if err != nil {
		return nil, err
	}
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)), nil
}

// DecodeObject returns the object with key and sequence. Its entries alias data.
func DecodeObject(key string, sequence uint64, data []byte) (*Object, error) {
	newError := func(cause error, detail string) error {
		return fmt.Errorf("%w: object %s %s", cause, FormatObjectKey(key, sequence), detail)
	}
	end := len(data) - checksumSize
	if end <= len(magic) || !bytes.HasPrefix(data, []byte(magic)) || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return nil, newError(ErrCorrupt, fmt.Sprintf("of %d bytes fails its checksum", len(data)))
	}
	if version := data[len(magic)]; version != formatVersion {
		return nil, newError(ErrUnknownFormat, fmt.Sprintf("has version %d, and this release reads version %d", version, formatVersion))
	}
	object := new(Object)
	var err error
	object.Entries, err = cbor.UnmarshalFirst(data[len(magic)+1:end], &object.Header)
	if err != nil || object.Key != key || object.Sequence != sequence || object.Base == 0 || object.Base > sequence {
		return nil, newError(ErrCorrupt, "has the header of another object")
	}
	return object, nil
}
