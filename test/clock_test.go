package test

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/test/harness"
)

// TestClockJumps moves the wall clock of every member by more than any timeout, in
// different directions. No session may expire, and failure detection must still work.
func TestClockJumps(t *testing.T) {
	if !*isExhaustive {
		t.Skip("needs -exhaustive, because it compiles everything again")
	}
	runSuites(t, harness.Config{CoordinatorCount: 3, AdjustableClocks: true}, func(suite *harness.Suite) {
		suite.Run("all_members", func(s *harness.Scenario) {
			idleSessions, turns := s.StartStreams(8, shortPrompt, 2)
			s.WaitForProgress(turns...)
			for round, fault := range []nodeFault{pause, cutoff, kill, drain} {
				session, members := startStream(s, shortPrompt)
				for index, member := range s.ListMembers() {
					s.SetClockOffset(member, []time.Duration{48 * time.Hour, -48 * time.Hour}[(round+index)%2])
				}
				s.WaitForEvents(leaseEventCount, session.Turn)
				fault.inject(s, members[0])
				s.WaitForProgress(session.Turn)
				s.Recover()
				s.WaitForRepair()
			}
			for _, session := range idleSessions {
				session.StartTurn(shortPrompt, 2).ExpectOutcome("length")
			}
		})
	})
}
