package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// TestIdleSessionSurvivesWithLateStandby crashes owner and buddy as the client gets the done event. No other
// node of the record has the turn, because the standby gets no packets or the directory cannot record its successor.
func TestIdleSessionSurvivesWithLateStandby(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*secondTurn){
		"unreachable standby": func(turn *secondTurn) {
			turn.waitForEvent(turn.doneID-2, maxPause)
			leavesMembers := func(from, to *wire.Member, _ channel) bool {
				return turn.record.HasMember(from.ID) && !turn.record.HasMember(to.ID) && to.Kind == wire.KindNode
			}
			(&fault{world: turn.world, duration: time.Second}).addNetworkFault(networkFault{loss: 1, matches: leavesMembers})
		},
		"unrecorded standby": func(turn *secondTurn) {
			turn.processes[turn.record.Standby].node.terminate(false)
			(&fault{world: turn.world, duration: maxPause}).addDirectoryFault("", false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSpaciousWorld(0, 5)
			result := w.execute(func() {
				turn := startSecondTurn(w, 0, 20)
				turn.waitForEvent(3, maxPause)
				w.faults.count++
				inject(turn)
				turn.waitForEvent(turn.doneID, maxPause)
				turn.requireSurvival()
			})
			var violations []string
			if result.Violation != nil {
				violations = append(violations, result.Violation.Error())
			}
			knownissue.Issue{Violation: "^idle session lost .* Failure:session_lost"}.CheckViolations(t, violations...)
		})
	}
}

// TestSilentMembersAreReportedAsLost powers off the owner and buddy of a running turn.
func TestSilentMembersAreReportedAsLost(t *testing.T) {
	t.Parallel()
	var violations []string
	w := newSpaciousWorld(0, 5)
	requireNoViolation(t, w, func() {
		turn := startSecondTurn(w, 0, 1000)
		turn.waitForEvent(3, maxPause)
		w.faults.count++
		for _, id := range turn.record.ListMembers() {
			w.processes[id].node.terminate(true)
		}
		w.runFor(10 * time.Second)
		if w.directory.records["key"].Failure != wire.CodeSessionLost {
			requireStreamError(w, wire.CodeSessionUnavailable)
			violations = append(violations, fmt.Sprintf("the record is %+v after 10 s, expected session_lost", w.directory.records["key"]))
		}
	})
	knownissue.Issue{Violation: "after 10 s, expected session_lost$"}.CheckViolations(t, violations...)
}
