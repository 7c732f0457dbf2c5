package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// DelayBounds are the upper bounds of the buckets of a DelayHistogram, in seconds.
var DelayBounds = [...]float64{.00025, .0005, .00075, .001, .00125, .0015, .00175, .002, .0025, .003, .005, .01, .025, .1, 1}

// DelayHistogram counts events by the delay that protection added: the time from
// the flush that sent an event to the buddies to the flush that released it.
type DelayHistogram struct {
	// Counts is not cumulative. Its last element counts the delays above all bounds.
	Counts       [len(DelayBounds) + 1]uint64
	TotalSeconds float64
}

// savedBatch is the events of one acknowledged Append.
type savedBatch struct {
	sentAt     wire.Instant
	eventCount uint64
}

// noteSaved notes the events of appends that follow the first eventCount of the log.
func (h *Host) noteSaved(appends []sentAppend, eventCount uint64) {
	for _, sent := range appends {
		if sent.eventCount > eventCount {
			h.newlySaved = append(h.newlySaved, savedBatch{sent.sentAt, sent.eventCount - eventCount})
			eventCount = sent.eventCount
		}
	}
}

// recordDelays counts the events that were saved since the last flush.
func (h *Host) recordDelays() {
	histogram := &h.counters.ProtectionDelay
	for _, batch := range h.newlySaved {
		seconds := (h.now - batch.sentAt).Seconds()
		index, _ := slices.BinarySearch(DelayBounds[:], seconds)
		histogram.Counts[index] += batch.eventCount
		histogram.TotalSeconds += seconds * float64(batch.eventCount)
	}
	h.newlySaved = h.newlySaved[:0]
}
