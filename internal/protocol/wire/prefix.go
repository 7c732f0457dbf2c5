package wire

// MaxSignatureHashes bounds Signature.Hashes and Lookup.Hashes.
const MaxSignatureHashes = 128

// Signature summarizes the input of a turn, so that its common prefix with another input
// can be estimated without either of them. Package prefix computes it.
type Signature struct {
	// Hashes are those of prefixes of increasing length. The last covers all Length bytes.
	Hashes []uint64 `cbor:"1,keyasint,omitempty"`
	Length int      `cbor:"2,keyasint,omitempty"`
	// The anchors select the index nodes, and are 0 if absent. ConversationAnchor is equal
	// in all turns of a conversation, and RootAnchor in all inputs with the same first bytes.
	ConversationAnchor uint64 `cbor:"3,keyasint,omitempty"`
	RootAnchor         uint64 `cbor:"4,keyasint,omitempty"`
	// IsContinuable reports that the client has left the choice of the session to the router.
	IsContinuable bool `cbor:"5,keyasint,omitempty"`

	// Offsets are the lengths that Hashes cover, and FirstTurnLength is the length that
	// ConversationAnchor covers. LastTurnLength is that of the previous turn's input, or 0.
	// They stay on the gateway.
	Offsets                         []int `cbor:"-"`
	FirstTurnLength, LastTurnLength int   `cbor:"-"`
}

// IsZero reports whether the signature is absent.
func (s Signature) IsZero() bool { return len(s.Hashes) == 0 }

// Hint tells an index node that a session holds the input with Signature. A Hint without a
// Signature withdraws the session's earlier ones.
type Hint struct {
	Key    string `cbor:"1,keyasint,omitempty"`
	Record Record `cbor:"2,keyasint,omitzero"`
	// After is that of the turn with the input. It and the record's epoch order a session's hints.
	After     uint64    `cbor:"3,keyasint,omitempty"`
	Signature Signature `cbor:"4,keyasint,omitzero"`
}

// Lookup asks an index node for the sessions of Tenant that share the most with an input.
type Lookup struct {
	ID     uint64   `cbor:"1,keyasint,omitempty"`
	Tenant string   `cbor:"2,keyasint,omitempty"`
	Hashes []uint64 `cbor:"3,keyasint,omitempty"`
}

// LookupReply answers the Lookup with ID.
type LookupReply struct {
	ID      uint64  `cbor:"1,keyasint,omitempty"`
	Matches []Match `cbor:"2,keyasint,omitempty"`
}

// Match is a Hint that has the hash at HashIndex of a Lookup, and none of its later hashes.
type Match struct {
	Key       string `cbor:"1,keyasint,omitempty"`
	Record    Record `cbor:"2,keyasint,omitzero"`
	HashIndex int    `cbor:"3,keyasint,omitempty"`
	// Length and IsContinuable are those of the hint's Signature.
	Length        int  `cbor:"4,keyasint,omitempty"`
	IsContinuable bool `cbor:"5,keyasint,omitempty"`
}
