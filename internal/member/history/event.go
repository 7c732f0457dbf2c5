package history

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Kind is the type of an Event.
type Kind string

// The event kinds.
const (
	Failure      Kind = "failure"      // a session's final error
	Interruption Kind = "interruption" // a stream that ended with a retryable error
	Stall        Kind = "stall"        // a stream that has had no event for wire.MaxPause, and still waits
	Refusal      Kind = "refusal"      // a request that a gateway answered with 503
	Throttle     Kind = "throttle"     // a request that a gateway answered with 429
	Failover     Kind = "failover"     // a reconfiguration after a fault
	Pause        Kind = "pause"        // the gap in a stream across a reconfiguration, or any long one, at its gateway
	CacheLoss    Kind = "cache_loss"   // the final error of a session that no client can resume
	Move         Kind = "move"         // a planned reconfiguration
	Rebuild      Kind = "rebuild"      // the start of a recomputation of blocks
	Repair       Kind = "repair"       // a return to full protection
	Shortage     Kind = "shortage"     // a member's refusal for lack of a resource; after a node's, the gateway may try another or wait
	Departure    Kind = "departure"    // the end of a node's registration
	Outage       Kind = "outage"       // a time in which a gateway found no quorum of a cell's etcd
)

// isObservation reports whether every gateway records the same event, which then counts once.
func (k Kind) isObservation() bool { return k == Departure || k == Outage }

// GetLossKind returns the kind of the final error of the session with key. An ephemeral
// session matters to a client only while its request runs, and then that request's gateway
// records the Failure.
func GetLossKind(key string) Kind {
	if wire.IsEphemeralKey(key) {
		return CacheLoss
	}
	return Failure
}

// Event is one occurrence.
type Event struct {
	// Time is the end of the event, on the recording member's clock.
	Time  time.Time `json:"time"`
	Kind  Kind      `json:"kind"`
	Cause string    `json:"cause,omitempty"`
	// Peer is the name of the replaced or departed node, or of the cell with an Outage.
	Peer    string  `json:"peer,omitempty"`
	Seconds float64 `json:"seconds"`
	// Key is the session's key. An event whose key lacks a session ID is only summarized.
	Key   string `json:"-"`
	Epoch uint64 `json:"epoch"`
}

// isClientError reports whether e gave a client an error.
func (e *Event) isClientError() bool {
	return e.Kind == Failure || e.Kind == Interruption || e.Kind == Refusal || e.Kind == Throttle
}

// isSevere reports whether e makes the cluster's health critical for all of Window.
func (e *Event) isSevere() bool {
	return e.Kind == Failure || e.Kind == Interruption || e.Kind == Stall || e.Kind == Pause && e.Seconds > wire.MaxPause.Seconds()
}
