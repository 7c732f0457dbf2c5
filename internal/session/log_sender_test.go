package session

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/wire"
)

// TestForcedLogForcesItsPredecessor has two fragmented logs for a peer without room.
// The second has the earlier deadline, and cannot start before the first has ended.
func TestForcedLogForcesItsPredecessor(t *testing.T) {
	const start = time.Hour
	h := newCandidateFixture().host
	h.setTime(start)
	for index, failedAt := range []wire.Instant{start, start - time.Second} {
		next := newRecord(2, candidateID, uint64(index+1))
		r := &replica{record: newRecord(1, ownerID, 1), log: &sessionLog{data: make([]byte, 2*h.budget.fragmentSize), turns: []turn{{}}}}
		r.change = &reconfiguration{next: next, prepare: r.newPrepare(next, wire.PriorityRepair), failedAt: failedAt}
		h.queuePrepare(r, buddyID, r.change.prepare)
	}
	first, second := h.outgoingLogs[0], h.outgoingLogs[1]
	if h.sendLogs(); first.offerUrgency != wire.UrgencyPaused || second.offerID != 0 {
		t.Fatalf("logs are %+v and %+v, expected only the first to be offered, with UrgencyPaused", first, second)
	}
	for _, delay := range []time.Duration{0, logRetryInterval} {
		h.setTime(second.getDeadline() + delay)
		h.sendLogs()
	}
	if first.offerUrgency != wire.UrgencyForced {
		t.Fatalf("first log is offered with urgency %d after the second's deadline, expected UrgencyForced", first.offerUrgency)
	}
}
