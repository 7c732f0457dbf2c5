package sessiontable

import (
	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// Work is a kind of background work.
type Work uint8

// The kinds, from the highest priority to the lowest.
const (
	// WorkFirstLog copies a log that only draining nodes have. The session may be lost at any
	// moment, so only the limit on the jobs in progress applies to it, and not the pacer.
	WorkFirstLog Work = iota
	// WorkTurn is a necessary move or a new standby of a running turn.
	WorkTurn
	// WorkSecondLog copies the log of an idle session that a drain would leave on one node.
	WorkSecondLog
	// WorkRepair is a failover, a necessary move or a read of the record of an idle session.
	WorkRepair
	// WorkStandby is a new standby of an idle session, or the failover that drops a failed one.
	WorkStandby
	// WorkOptional protects nothing: a move for balance, or an expiry.
	WorkOptional
	workCount
)

// RequestWork reports whether s, which is being reconciled, may start work. If not, s is
// reconciled again once it may.
func (t *Table[S]) RequestWork(s S, work Work) bool {
	p := s.GetPosition()
	if !p.isAdmitted && work <= t.findFirstWork() && t.getAdmissionTime(work) <= t.now {
		p.isAdmitted = true
		if work != WorkFirstLog {
			t.pacer.RecordStart()
		}
	}
	if !p.isAdmitted && !p.isWaiting[work] {
		p.isWaiting[work] = true
		t.waiting[work] = append(t.waiting[work], s)
	}
	return p.isAdmitted
}

// HasBacklog reports whether a session waits for RequestWork to succeed.
func (t *Table[S]) HasBacklog() bool { return t.findFirstWork() < workCount }

func (t *Table[S]) describeBacklog() background.Backlog {
	switch t.findFirstWork() {
	case workCount:
		return background.BacklogNone
	case WorkSecondLog, WorkRepair, WorkStandby:
		return background.BacklogRepair
	}
	return background.BacklogOther
}

// findFirstWork returns the highest priority for which a session waits, or workCount.
func (t *Table[S]) findFirstWork() (work Work) {
	for work < workCount && len(t.waiting[work]) == 0 {
		work++
	}
	return work
}

func (t *Table[S]) getAdmissionTime(work Work) clock.Monotonic {
	if !t.hasCapacity(work) {
		return clock.Never
	}
	if work == WorkFirstLog {
		return t.now
	}
	return t.pacer.GetStartTime()
}

// reconcileWaiting reconciles one slice of the waiting sessions, as far as their work is admitted.
func (t *Table[S]) reconcileWaiting() {
	for count := 0; count < maxSliceSessions && t.HasBacklog() && t.getAdmissionTime(t.findFirstWork()) <= t.now; count++ {
		work := t.findFirstWork()
		s := t.waiting[work][0]
		clear(t.waiting[work][:1])
		t.waiting[work] = t.waiting[work][1:]
		s.GetPosition().isWaiting[work] = false
		t.QueueReconcile(s)
		t.reconcileQueued()
	}
}
