package background

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// TestPacersShareADirectory lets the survivors of a rack repair through one directory, whose
// queue delays every request.
func TestPacersShareADirectory(t *testing.T) {
	const (
		nodeCount   = 200
		serviceTime = 100 * time.Microsecond
		baseDelay   = 5 * time.Millisecond
		duration    = 20 * time.Second
	)
	start := clock.Monotonic(time.Hour)
	pacers := make([]*Pacer, nodeCount)
	for index := range pacers {
		pacers[index] = NewPacer()
		pacers[index].SetNodeCount(nodeCount)
		pacers[index].RecordDelay(SignalDirectory, baseDelay)
		pacers[index].Advance(start.Add(-time.Duration(index)*controlInterval/nodeCount), BacklogNone)
		pacers[index].RecordFailure()
	}
	var busyUntil clock.Monotonic
	var busyTime, longestQueue time.Duration
	for now := start; now.Sub(start) < duration; now = now.Add(time.Millisecond) {
		for _, pacer := range pacers {
			for pacer.Advance(now, BacklogRepair); pacer.GetStartTime() <= now; pacer.RecordStart() {
				busyUntil = max(busyUntil, now).Add(serviceTime)
				busyTime += serviceTime
				longestQueue = max(longestQueue, busyUntil.Sub(now))
				pacer.RecordDelay(SignalDirectory, baseDelay+busyUntil.Sub(now))
			}
		}
	}
	t.Logf("the directory was busy for %v of %v, with a queue of at most %v", busyTime, duration, longestQueue)
	if busyTime < duration/2 || longestQueue > 100*time.Millisecond {
		t.Error("expected it to be busy for half of the time, with a queue of at most 100ms")
	}
}

func TestWindowFollowsCommitDelayAndContention(t *testing.T) {
	pacer, now := NewPacer(), clock.Monotonic(time.Hour)
	for _, step := range []struct {
		delay         time.Duration
		backlog       Backlog
		isContended   bool
		expectedLimit int
	}{
		{40 * time.Millisecond, BacklogNone, false, 6},
		{80 * time.Millisecond, BacklogOther, false, 48},
		{200 * time.Millisecond, BacklogOther, false, 3},
		{40 * time.Millisecond, BacklogOther, false, 48},
		{40 * time.Millisecond, BacklogOther, true, 3},
	} {
		for range 10 {
			now = now.Add(controlInterval)
			pacer.RecordDelay(SignalCommit, step.delay)
			if step.isContended {
				pacer.RecordContention()
			}
			pacer.Advance(now, step.backlog)
		}
		if limit := pacer.GetWindow(); limit != step.expectedLimit {
			t.Errorf("the limit is %d after %+v", limit, step)
		}
	}
}

func TestRateFollowsCommitDelay(t *testing.T) {
	pacer, now := NewPacer(), clock.Monotonic(time.Hour)
	for _, step := range []struct {
		delay    time.Duration
		backlog  Backlog
		expected float64
	}{{time.Millisecond, BacklogNone, restingRate}, {time.Millisecond, BacklogOther, maxRate}, {20 * time.Millisecond, BacklogOther, minRate}, {2 * time.Millisecond, BacklogOther, maxRate}} {
		for range 20 {
			now = now.Add(controlInterval)
			pacer.RecordDelay(SignalCommit, step.delay)
			pacer.Advance(now, step.backlog)
		}
		if pacer.rate != step.expected {
			t.Errorf("the rate is %v after %+v", pacer.rate, step)
		}
	}
}

// TestOtherLoadStarvesNoRepair has a delay that no rate of the node lowers.
func TestOtherLoadStarvesNoRepair(t *testing.T) {
	const nodeCount = 5
	pacer, now := NewPacer(), clock.Monotonic(time.Hour)
	pacer.SetNodeCount(nodeCount)
	pacer.RecordDelay(SignalDirectory, time.Millisecond)
	pacer.Advance(now, BacklogNone)
	pacer.RecordFailure()
	for range 10 {
		now = now.Add(controlInterval)
		pacer.RecordDelay(SignalDirectory, 60*time.Millisecond)
		pacer.Advance(now, BacklogRepair)
	}
	if expected := float64(guaranteedRate / nodeCount); pacer.rate != expected {
		t.Errorf("the rate is %v a second after a failure, expected %v", pacer.rate, expected)
	}
}
