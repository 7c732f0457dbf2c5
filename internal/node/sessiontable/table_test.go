package sessiontable

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

type testSession struct {
	*fixture
	uid                  wire.UID
	position             Position
	isActive, isOutdated bool
	// works are requested in each reconcile, until they are admitted.
	works []Work
}

func (s *testSession) GetPosition() *Position { return &s.position }

func (s *testSession) IsOutdated() bool {
	s.visitCount++
	return s.isOutdated
}

func (s *testSession) Reconcile() {
	s.reconciled = append(s.reconciled, s.uid)
	s.isOutdated = false
	s.works = slices.DeleteFunc(s.works, func(work Work) bool { return s.RequestWork(s, work) })
	s.ScheduleReconcile(s, s.isActive, clock.Never)
}

type fixture struct {
	*Table[*testSession]
	now        clock.Time
	isBusy     bool
	reconciled []wire.UID
	visitCount int
}

// newFixture returns reconciled, idle sessions with the UIDs below count.
func newFixture(t *testing.T, count int) *fixture {
	f := &fixture{}
	f.Table = New[*testSession](background.NewPacer(), func(Work) bool { return !f.isBusy })
	for uid := range wire.UID(count) {
		f.AddSession(fmt.Sprint(uid), uid, &testSession{fixture: f, uid: uid})
	}
	nodetest.RequireEqual(t, "first reconciles", len(f.runAfter(time.Hour)), count)
	return f
}

// runAfter returns the sessions that one ReconcileDue reconciles after delay.
func (f *fixture) runAfter(delay time.Duration) []wire.UID {
	f.now = clock.Time{Monotonic: f.now.Monotonic.Add(delay), Running: f.now.Running.Add(delay)}
	f.reconciled = nil
	f.ReconcileDue(f.now.Monotonic)
	return f.reconciled
}

func TestOnlyTouchedAndDueSessionsAreReconciled(t *testing.T) {
	f := newFixture(t, 1000)
	for _, uid := range []wire.UID{4, 3, 2, 1} {
		f.ScheduleReconcile(f.FindSession(uid), false, f.now.Monotonic.Add(time.Millisecond))
	}
	for _, uid := range []wire.UID{4, 3, 2, 1} {
		f.ScheduleReconcile(f.FindSession(uid), false, f.now.Monotonic.Add(time.Duration(uid)*time.Minute))
	}
	f.TouchSession(7)
	f.TouchSession(7)
	f.RemoveSession("2", 2, f.TouchSession(2))
	nodetest.RequireEqual(t, "reconciles after 1s", f.runAfter(time.Second), []wire.UID{7})
	nodetest.RequireEqual(t, "reconciles after 3m", f.runAfter(3*time.Minute), []wire.UID{1, 3})
	f.runAfter(0) // ends the slice
	nodetest.RequireEqual(t, "reconciles after 1h", f.runAfter(time.Hour), []wire.UID{4})
	nodetest.RequireEqual(t, "visitCount", f.visitCount, 0)
	nodetest.RequireEqual(t, "next run", f.ReconcileDue(f.now.Monotonic), clock.Never)
}

func TestSweepReconcilesActiveSessionsFirst(t *testing.T) {
	f := newFixture(t, 4)
	f.TouchSession(0).isActive = true
	f.TouchSession(1).isActive = true
	f.runAfter(0)
	f.FindSession(1).isOutdated = true
	f.FindSession(2).isOutdated = true
	f.RequestSweep()
	nodetest.RequireEqual(t, "immediate reconciles", f.runAfter(0), []wire.UID{1})
	nodetest.RequireEqual(t, "reconciles of the next slice", f.runAfter(sliceGap), []wire.UID{2})
}

func TestWorkStartsByPriorityAtThePacersRate(t *testing.T) {
	f := newFixture(t, 4)
	f.isBusy = true
	for uid, work := range []Work{WorkOptional, WorkRepair, WorkStandby, WorkTurn} {
		f.TouchSession(wire.UID(uid)).works = []Work{work}
	}
	f.runAfter(0)
	nodetest.RequireEqual(t, "reconciles without capacity", f.runAfter(time.Second), nil)
	f.isBusy = false
	for _, uid := range []wire.UID{3, 1, 2, 0} {
		f.pacer.RecordFailure()
		delay := f.ReconcileDue(f.now.Monotonic).Sub(f.now.Monotonic)
		nodetest.RequireEqual(t, "reconciles before the pacer's time", f.runAfter(delay/2), nil)
		nodetest.RequireEqual(t, "reconciles at that time", f.runAfter(delay/2), []wire.UID{uid})
		f.runAfter(0)
	}
	nodetest.RequireEqual(t, "HasBacklog", f.HasBacklog(), false)
}

func TestBacklogIsReconciledInBoundedSlices(t *testing.T) {
	for name, request := range map[string]func(*testSession){
		"sweep":   func(s *testSession) { s.RequestSweep() },
		"timers":  func(s *testSession) { s.ScheduleReconcile(s, false, s.now.Monotonic) },
		"waiting": func(s *testSession) { s.RequestWork(s, WorkRepair) },
	} {
		t.Run(name, func(t *testing.T) {
			const sliceCount = 5
			f := newFixture(t, sliceCount*maxSliceSessions)
			f.isBusy = true
			for _, s := range f.ListAll() {
				s.isOutdated = true
				request(s)
			}
			f.isBusy = false
			for range sliceCount {
				reconciled := f.runAfter(sliceGap)
				nodetest.RequireEqual(t, "reconciles in a slice", len(reconciled), maxSliceSessions)
				nodetest.RequireEqual(t, "reconciles at the end of a slice of 1s", f.runAfter(time.Second), nil)
				f.RemoveSession(fmt.Sprint(reconciled[0]), reconciled[0], f.FindSession(reconciled[0]))
			}
			nodetest.RequireEqual(t, "some session is outdated", slices.ContainsFunc(f.ListAll(), (*testSession).IsOutdated), false)
		})
	}
}
