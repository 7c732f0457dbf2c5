package link

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

func TestSchedulesStartInPhaseWithTicks(t *testing.T) {
	const tickTime = clock.Monotonic(time.Hour)
	for _, interval := range []time.Duration{TickInterval, 20 * TickInterval} {
		var schedule Schedule
		isDue := schedule.Advance(tickTime.Add(TickInterval/3), interval)
		if expected := tickTime.Add(interval); !isDue || schedule.Next != expected {
			t.Errorf("interval %v: isDue is %v and Next is %d, expected true and %d", interval, isDue, schedule.Next, expected)
		}
	}
}
