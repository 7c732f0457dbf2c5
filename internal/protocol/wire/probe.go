package wire

import "time"

// Probe asks a node to ping Target, and to state at once what it knows so far.
type Probe struct {
	Target MemberID `cbor:"1,keyasint,omitempty"`
	// Round identifies the period of silence that the sender asks about.
	Round int64 `cbor:"2,keyasint,omitempty"`
}

// ProbeReply answers a Probe.
type ProbeReply struct {
	Probe
	// IsReachable reports that Target has just answered the sender on the direct path.
	IsReachable bool `cbor:"3,keyasint,omitempty"`
	// Unanswered is for how long the sender has pinged Target without an answer.
	Unanswered time.Duration `cbor:"4,keyasint,omitempty"`
}

// PathReport is sent periodically while a path is slow or the sender is degraded.
type PathReport struct {
	// IsSlow reports that the sender has measured the path to the receiver as slow.
	IsSlow bool `cbor:"1,keyasint,omitempty"`
	// SlowPathCount is the number of the sender's paths that are slow, or have recent losses or delays.
	SlowPathCount int `cbor:"2,keyasint,omitempty"`
	// IsAtFault reports that the sender attributes its slow paths to itself.
	IsAtFault bool `cbor:"3,keyasint,omitempty"`
	// IsContended reports that the sender often waits for a CPU.
	IsContended bool `cbor:"4,keyasint,omitempty"`
}
