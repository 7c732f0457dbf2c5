package wire

import (
	"cmp"
	"strings"
	"time"
)

// Codes that concern the object store.
const (
	// CodeStoreUnavailable reports that the store has not confirmed a write or answered a read in time.
	CodeStoreUnavailable Code = "store_unavailable"
	// CodeStoreCorrupt reports that an object of the session is missing or fails its checksum.
	CodeStoreCorrupt Code = "store_corrupt"
	// CodeNameStored refuses a create whose key has other objects in the store. It never reaches a client.
	CodeNameStored Code = "name_stored"
)

// residencyMask selects the bits of a UID that each restore from the store draws again.
const residencyMask = (1<<32 - 1) << 32

// DeriveResidency returns the UID under which the stored session u becomes resident again. It has
// epochs of its own, so no message or record of an earlier residency affects it (rule 10).
func (u UID) DeriveResidency(random uint64) UID {
	return u&^residencyMask | UID(random&residencyMask)
}

// IsSameSession reports whether u and other, which must have the same key, are residencies of one session.
func (u UID) IsSameSession(other UID) bool { return u&^residencyMask == other&^residencyMask }

// GetSessionUID returns the UID that clients see, which no restore changes.
func (r *Reply) GetSessionUID() UID { return cmp.Or(r.StoredUID, r.Record.UID) }

// GetVocabulary returns the part of an engine.Info.Fingerprint that decides what tokens mean.
func GetVocabulary(fingerprint string) string {
	vocabulary, _, _ := strings.Cut(fingerprint, ":")
	return vocabulary
}

// StoreAction is the meaning of a StoreEntry.
type StoreAction uint8

// The actions. A log has at most one StoreOpen, and no entry follows the other two.
const (
	// StoreOpen makes the owners write the log to the store.
	StoreOpen StoreAction = iota + 1
	// StoreEvict ends the residency, and StoreDelete the session.
	StoreEvict
	StoreDelete
)

// StoreEntry holds what the objects of a session depend on besides its turns. It is in the log so that
// every owner writes the same bytes.
type StoreEntry struct {
	Action StoreAction `cbor:"1,keyasint,omitempty"`

	// Sequence is the number of the object that a StoreOpen ends. That object has the earlier entries if
	// Base equals Sequence. Otherwise the objects from Base on have them already.
	Sequence uint64 `cbor:"2,keyasint,omitempty"`
	Base     uint64 `cbor:"3,keyasint,omitempty"`
	// UID is that of the session's first residency.
	UID UID `cbor:"4,keyasint,omitempty"`
	// Vocabulary is the result of GetVocabulary.
	Vocabulary string `cbor:"5,keyasint,omitempty"`
	// State is the engine's state, unless a turn is running.
	State []byte `cbor:"6,keyasint,omitempty"`
	// IsUnchecked reports that nobody has looked for later objects with the session's key.
	IsUnchecked bool `cbor:"7,keyasint,omitempty"`
	// IsAdopted reports that the session was served before the store was turned on.
	IsAdopted bool `cbor:"8,keyasint,omitempty"`
	// IdleTimeout applies to turns without a Turn.IdleTimeout.
	IdleTimeout time.Duration `cbor:"9,keyasint,omitempty"`
	// Store is the Member.Store that has the objects.
	Store string `cbor:"11,keyasint,omitempty"`

	// IdleFor is the elapsed part of the idle timeout.
	IdleFor time.Duration `cbor:"10,keyasint,omitempty"`
}
