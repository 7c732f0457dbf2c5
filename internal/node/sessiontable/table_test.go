package sessiontable

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

type testSession struct {
	*fixture
	uid                  wire.UID
	position             Position
	isActive, isOutdated bool
}

func (s *testSession) GetPosition() *Position { return &s.position }

func (s *testSession) IsOutdated() bool {
	s.visitCount++
	return s.isOutdated
}

func (s *testSession) Review() {
	s.reviewed = append(s.reviewed, s.uid)
	s.isOutdated = false
	s.ScheduleReview(s, s.isActive, clock.Never)
}

type fixture struct {
	*Table[*testSession]
	now        clock.Time
	isBusy     bool
	reviewed   []wire.UID
	visitCount int
}

// newFixture returns reviewed, idle sessions with the UIDs below count.
func newFixture(t *testing.T, count int) *fixture {
	f := &fixture{}
	f.Table = New(func(Work) bool { return !f.isBusy }, func([]*testSession) {})
	for uid := range wire.UID(count) {
		f.AddSession(fmt.Sprint(uid), uid, &testSession{fixture: f, uid: uid})
	}
	nodetest.RequireEqual(t, "first reviews", len(f.runAfter(time.Hour)), count)
	return f
}

// runAfter returns the sessions that one RunReviews reviews after delay.
func (f *fixture) runAfter(delay time.Duration) []wire.UID {
	f.now = clock.Time{Monotonic: f.now.Monotonic.Add(delay), Running: f.now.Running.Add(delay)}
	f.reviewed = nil
	f.RunReviews(f.now)
	return f.reviewed
}

func TestOnlyTouchedAndDueSessionsAreReviewed(t *testing.T) {
	f := newFixture(t, 1000)
	for _, uid := range []wire.UID{4, 3, 2, 1} {
		f.ScheduleReview(f.FindSession(uid), false, f.now.Monotonic.Add(time.Millisecond))
	}
	for _, uid := range []wire.UID{4, 3, 2, 1} {
		f.ScheduleReview(f.FindSession(uid), false, f.now.Monotonic.Add(time.Duration(uid)*time.Minute))
	}
	f.TouchSession(7)
	f.TouchSession(7)
	f.RemoveSession("2", 2, f.TouchSession(2))
	nodetest.RequireEqual(t, "reviews after 1s", f.runAfter(time.Second), []wire.UID{7})
	nodetest.RequireEqual(t, "reviews after 3m", f.runAfter(3*time.Minute), []wire.UID{1, 3})
	f.runAfter(0) // ends the slice
	nodetest.RequireEqual(t, "reviews after 1h", f.runAfter(time.Hour), []wire.UID{4})
	nodetest.RequireEqual(t, "visitCount", f.visitCount, 0)
	nodetest.RequireEqual(t, "next run", f.RunReviews(f.now), clock.Never)
}

func TestSweepReviewsActiveSessionsFirst(t *testing.T) {
	f := newFixture(t, 4)
	f.TouchSession(0).isActive = true
	f.TouchSession(1).isActive = true
	f.runAfter(0)
	f.FindSession(1).isOutdated = true
	f.FindSession(2).isOutdated = true
	f.RequestSweep(f.now.Running)
	nodetest.RequireEqual(t, "reviews before SweepDelay", f.runAfter(SweepDelay-1), []wire.UID{1})
	f.RequestSweep(f.now.Running) // must not postpone the first
	f.isBusy = true
	f.RequestWork(f.FindSession(0), WorkStandby)
	f.RequestWork(f.FindSession(3), WorkChange)
	nodetest.RequireEqual(t, "reviews while no work is admitted", f.runAfter(1), nil)
	f.isBusy = false
	nodetest.RequireEqual(t, "a standby precedes waiting changes", f.RequestWork(f.FindSession(0), WorkStandby), false)
	for _, uid := range []wire.UID{3, 2, 0} {
		nodetest.RequireEqual(t, "reviews of the next slice", f.runAfter(sliceGap), []wire.UID{uid})
		f.runAfter(0)
	}
}

func TestBacklogIsReviewedInBoundedSlices(t *testing.T) {
	for name, request := range map[string]func(*testSession){
		"sweep":   func(s *testSession) { s.RequestSweep(s.now.Running.Add(-SweepDelay)) },
		"timers":  func(s *testSession) { s.ScheduleReview(s, false, s.now.Monotonic) },
		"waiting": func(s *testSession) { s.RequestWork(s, WorkChange) },
	} {
		t.Run(name, func(t *testing.T) {
			const sliceCount = 5
			f := newFixture(t, sliceCount*maxSliceReviews)
			f.isBusy = true
			for _, s := range f.ListAll() {
				s.isOutdated = true
				request(s)
			}
			f.isBusy = false
			for range sliceCount {
				reviewed := f.runAfter(sliceGap)
				nodetest.RequireEqual(t, "reviews in a slice", len(reviewed), maxSliceReviews)
				nodetest.RequireEqual(t, "reviews at the end of a slice of 1s", f.runAfter(time.Second), nil)
				f.RemoveSession(fmt.Sprint(reviewed[0]), reviewed[0], f.FindSession(reviewed[0]))
			}
			nodetest.RequireEqual(t, "some session is outdated", slices.ContainsFunc(f.ListAll(), (*testSession).IsOutdated), false)
		})
	}
}
