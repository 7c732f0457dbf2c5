// Package history keeps a member's recent events for operators: in summaries whose
// size does not depend on the number of sessions, and singly for each session.
package history

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

const (
	// Window is the time for which summaries and events are kept.
	Window = 10 * time.Minute
	// Resolution is the length of the interval that one summary covers.
	Resolution = 5 * time.Second
	// tenantResolution replaces Resolution for the summaries of each tenant.
	tenantResolution = time.Minute
	// maxEventCount limits the single events of each kind, so that a burst of one
	// kind cannot evict another.
	maxEventCount = 32768
	// retainedEventCount is the number of latest events of each kind that may outlast Window.
	retainedEventCount = 1024
)

// Recorder stores events. The zero value is ready for concurrent use.
type Recorder struct {
	// Requests is empty on a node.
	Requests RequestIndex

	mutex                      sync.Mutex
	events                     map[Kind][]Event // oldest first; stored elements are never modified
	summaries, tenantSummaries summarySet
	expiredAt                  time.Time
	severeEvents               chan<- struct{} // nil without a publisher
}

// Record stores event with the current time.
func (r *Recorder) Record(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.events == nil {
		r.events, r.summaries, r.tenantSummaries = map[Kind][]Event{}, summarySet{}, summarySet{}
	}
	r.expireHistory()
	event.Time = time.Now().UTC()
	summary := Summary{Time: event.Time, Kind: event.Kind, Cause: event.Cause, Peer: event.Peer, Count: 1}
	if event.Seconds > 0 {
		summary.MaxSeconds, summary.MaxTime = event.Seconds, event.Time
	}
	r.summaries.addSummary(summary, Resolution)
	tenantName, sessionID := tenant.SplitKey(event.Key)
	if tenantName != "" && event.isClientError() {
		r.tenantSummaries.addSummary(Summary{Time: event.Time, Kind: event.Kind, Tenant: tenantName, Count: 1}, tenantResolution)
	}
	if sessionID != "" {
		r.events[event.Kind] = appendBounded(r.events[event.Kind], event, maxEventCount)
	}
	if event.isSevere() {
		select {
		case r.severeEvents <- struct{}{}:
		default:
		}
	}
}

// appendBounded drops the first element of a list of maxLength. It overwrites none, so
// earlier values of list stay readable without a lock.
func appendBounded[T any](list []T, element T, maxLength int) []T {
	if len(list) == maxLength {
		list = list[1:]
	}
	return append(list, element)
}

func (r *Recorder) expireHistory() {
	if time.Since(r.expiredAt) < Resolution {
		return
	}
	r.expiredAt = time.Now()
	r.summaries.deleteExpired()
	r.tenantSummaries.deleteExpired()
	for kind, events := range r.events {
		for len(events) > retainedEventCount && r.expiredAt.Sub(events[0].Time) > Window {
			events = events[1:]
		}
		r.events[kind] = events
	}
}

// GetSummaries returns the summaries of the last Window, newest first.
func (r *Recorder) GetSummaries() Summaries {
	r.mutex.Lock()
	r.expireHistory()
	summaries, tenantSummaries := maps.Clone(r.summaries), maps.Clone(r.tenantSummaries)
	r.mutex.Unlock()
	return Summaries{Events: summaries.listSummaries(), TenantEvents: MergeSummaries(tenantSummaries.listSummaries(), 0)}
}

// ListEvents returns the stored events whose key matches, in no particular order.
func (r *Recorder) ListEvents(matches func(key string) bool) []Event {
	r.mutex.Lock()
	lists := slices.Collect(maps.Values(r.events))
	r.mutex.Unlock() // Record is on the token path and must not wait for the scan.
	var found []Event
	for _, events := range lists {
		for _, event := range events {
			if matches(event.Key) {
				found = append(found, event)
			}
		}
	}
	return found
}
