package wire

// Standby is a node outside a session's record that holds the first Length bytes of
// its log. Those bytes are saved, so they are the same in every later epoch.
type Standby struct {
	ID     MemberID `cbor:"1,keyasint,omitempty"`
	Length uint32   `cbor:"2,keyasint,omitempty"`
}

// StandbyList tells a buddy of the session's standbys.
type StandbyList struct {
	UID      UID       `cbor:"1,keyasint,omitempty"`
	Epoch    uint64    `cbor:"2,keyasint,omitempty"`
	Standbys []Standby `cbor:"3,keyasint,omitempty"`
	// SavedLength is a length of the log that every member has.
	SavedLength uint32 `cbor:"4,keyasint,omitempty"`
}

// StandbyAppend extends a standby's copy of a log, and renews its lease. A standby
// ignores it if it has had one of a later Epoch.
type StandbyAppend struct {
	UID     UID    `cbor:"1,keyasint,omitempty"`
	Epoch   uint64 `cbor:"2,keyasint,omitempty"`
	Offset  uint32 `cbor:"3,keyasint,omitempty"`
	Entries []byte `cbor:"4,keyasint,omitempty"`
}

// StandbyAck answers a StandbyAppend.
type StandbyAck struct {
	UID    UID    `cbor:"1,keyasint,omitempty"`
	Epoch  uint64 `cbor:"2,keyasint,omitempty"`
	Length uint32 `cbor:"3,keyasint,omitempty"`
	// HasGap reports that the StandbyAppend started beyond Length.
	HasGap bool `cbor:"4,keyasint,omitempty"`
	// Refused reports that the node has no room for the copy, or is draining.
	Refused bool `cbor:"5,keyasint,omitempty"`
}

// StandbyRelease tells a standby that the owner of Epoch no longer needs its copy.
type StandbyRelease struct {
	UID   UID    `cbor:"1,keyasint,omitempty"`
	Epoch uint64 `cbor:"2,keyasint,omitempty"`
}
