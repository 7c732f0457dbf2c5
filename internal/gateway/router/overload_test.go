package router

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

func TestBacklogMeter(t *testing.T) {
	for name, test := range map[string]struct {
		roundTripsMs []time.Duration
		isBacklogged bool
	}{
		"standing queue":  {[]time.Duration{1, 300, 300}, true},
		"separate stalls": {[]time.Duration{1, 5000, 1, 5000}, false},
		"long path":       {[]time.Duration{300, 300, 300}, false},
	} {
		var meter backlogMeter
		now := clock.Monotonic(time.Hour)
		for _, roundTripMs := range test.roundTripsMs {
			sentAt := now
			now = now.Add(roundTripMs * time.Millisecond)
			meter.recordEcho(now, sentAt)
		}
		if isBacklogged := now < meter.backloggedUntil; isBacklogged != test.isBacklogged {
			t.Errorf("%s: isBacklogged is %t, expected %t", name, isBacklogged, test.isBacklogged)
		}
	}
}
