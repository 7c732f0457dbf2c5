package telemetry

import (
	"slices"
	"time"
)

// DelayBounds are the upper bounds of the buckets of a DelayHistogram, in seconds.
var DelayBounds = [...]float64{.00025, .0005, .00075, .001, .00125, .0015, .00175, .002, .0025, .003, .005, .01, .025, .1, 1}

// DelayHistogram counts events by the delay that protection added: the time from
// the flush that sent an event to the buddies to its commit.
type DelayHistogram struct {
	// Counts is not cumulative. Its last element counts the delays above all bounds.
	Counts       [len(DelayBounds) + 1]uint64
	TotalSeconds float64
}

// AddEvents counts eventCount events with delay.
func (h *DelayHistogram) AddEvents(delay time.Duration, eventCount uint64) {
	index, _ := slices.BinarySearch(DelayBounds[:], delay.Seconds())
	h.Counts[index] += eventCount
	h.TotalSeconds += delay.Seconds() * float64(eventCount)
}
