// Package history keeps a member's recent events for operators: in summaries whose
// size does not depend on the number of sessions, and singly for each session.
package history

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// Window is the time for which summaries and events are kept.
	Window = 10 * time.Minute
	// Resolution is the length of the interval that one summary covers.
	Resolution = 5 * time.Second
	// maxEventCount limits the single events of each kind, so that a burst of one
	// kind cannot evict another.
	maxEventCount = 32768
	// retainedEventCount is the number of latest events of each kind that may outlast Window.
	retainedEventCount = 1024
)

// Kind is the type of an Event.
type Kind string

// The event kinds.
const (
	Failure  Kind = "failure"  // a session's final error
	Refusal  Kind = "refusal"  // a request that a gateway answered with 503
	Failover Kind = "failover" // a reconfiguration after a fault
	Pause    Kind = "pause"    // the gap in a stream across a reconfiguration, at its gateway
	Move     Kind = "move"     // a planned reconfiguration
	Rebuild  Kind = "rebuild"  // the start of a recomputation of blocks
	Repair   Kind = "repair"   // a return to full protection
	Shortage Kind = "shortage" // one node's refusal, after which the gateway may try another
)

// Event is one occurrence.
type Event struct {
	// Time is the end of the event, on the recording member's clock.
	Time  time.Time `json:"time"`
	Kind  Kind      `json:"kind"`
	Cause string    `json:"cause,omitempty"`
	// Peer is the name of the replaced node.
	Peer    string  `json:"peer,omitempty"`
	Seconds float64 `json:"seconds"`
	// Key is the session's key. An event without one is only summarized.
	Key   string `json:"-"`
	Epoch uint64 `json:"epoch"`
}

// Recorder stores events. The zero value is ready for concurrent use.
type Recorder struct {
	mutex     sync.Mutex
	events    map[Kind][]Event // oldest first; stored elements are never modified
	summaries summarySet
	expiredAt time.Time
}

// Record stores event with the current time.
func (r *Recorder) Record(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.events == nil {
		r.events = map[Kind][]Event{}
		r.summaries = summarySet{}
	}
	r.expireHistory()
	event.Time = time.Now().UTC()
	r.summaries.addSummary(Summary{
		Time: event.Time, Kind: event.Kind, Cause: event.Cause, Peer: event.Peer, Count: 1, MaxSeconds: event.Seconds,
	}, Resolution)
	if event.Key != "" {
		events := r.events[event.Kind]
		if len(events) == maxEventCount {
			events = events[1:]
		}
		r.events[event.Kind] = append(events, event)
	}
}

func (r *Recorder) expireHistory() {
	if time.Since(r.expiredAt) < Resolution {
		return
	}
	r.expiredAt = time.Now()
	maps.DeleteFunc(r.summaries, func(_ summaryKey, summary Summary) bool { return r.expiredAt.Sub(summary.Time) > Window })
	for kind, events := range r.events {
		for len(events) > retainedEventCount && r.expiredAt.Sub(events[0].Time) > Window {
			events = events[1:]
		}
		r.events[kind] = events
	}
}

// ListSummaries returns the summaries of the last Window, newest first.
func (r *Recorder) ListSummaries() []Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expireHistory()
	return r.summaries.listSummaries()
}

// ListEvents returns the stored events of the session with key, in no particular order.
func (r *Recorder) ListEvents(key string) []Event {
	r.mutex.Lock()
	lists := slices.Collect(maps.Values(r.events))
	r.mutex.Unlock() // Record is on the token path and must not wait for the scan.
	var found []Event
	for _, events := range lists {
		for _, event := range events {
			if event.Key == key {
				found = append(found, event)
			}
		}
	}
	return found
}
