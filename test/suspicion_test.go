package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// TestFalseSuspicion makes a living node look dead. The node owns the observed
// session and is a buddy of sessions of the load.
func TestFalseSuspicion(t *testing.T) {
	// A replacement takes up to two epochs and the node's return another one. A
	// session that does this more than twice is flapping.
	limits := history.Limits{MaxEpoch: 7}
	runSuites(t, harness.Config{FaultyEngine: true, Limits: limits}, func(suite *harness.Suite) {
		for _, milliseconds := range selectByMode([]int{100, 230, 1000}, []int{100, 150, 200, 230, 260, 300, 500, 1000, 3000, 7000, 60000}) {
			duration := time.Duration(milliseconds) * time.Millisecond
			suite.Run("pause_"+duration.String(), func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				s.Pause(members[0])
				time.Sleep(duration)
				s.Heal()
				s.WaitForEvents(20, session.Turn)
			})
		}

		suite.Run("stale_output", func(s *harness.Scenario) {
			const metric = "tandem_gateway_stale_rejected_total"
			session, _ := startStream(s, shortPrompt)
			countBefore := s.SumMetric(metric, session.Gateway)
			// The owner's last event stays in transit until its successor delivers.
			s.Intercept(func(packet proxy.Packet) bool {
				if getBody[*wire.Events](packet) == nil || !concernsSession(packet, session) {
					return false
				}
				s.Pause(s.GetMember(packet.From))
				s.Cut(proxy.Path{From: packet.From})
				return true
			})()
			s.WaitForProgress(session.Turn)
			s.Heal()
			s.WaitUntil(func(context.Context) error {
				if s.SumMetric(metric, session.Gateway) == countBefore {
					return errors.New(metric + " has not risen")
				}
				return nil
			})
		})

		suite.Run("slow_engine", func(s *harness.Scenario) {
			session, members := startStream(s, shortPrompt)
			s.BreakEngine(members[0], harness.SlowSteps)
			s.WaitForEvents(8, session.Turn)
		})

		suite.Run("stuck_engine", func(s *harness.Scenario) {
			session, members := startStream(s, shortPrompt)
			s.BreakEngine(members[0], harness.StuckSteps)
			s.WaitForEvents(20, session.Turn)
			s.WaitForProgress()
		})

		// A CPU quota starves a process in the same way: it runs for a part of each period.
		// The node then stays unready for 20 s, so this scenario is the last.
		suite.Run("cpu_starvation", func(s *harness.Scenario) {
			session, members := startStream(s, shortPrompt)
			for range selectByMode(10, 100) {
				s.Pause(members[0])
				time.Sleep(280 * time.Millisecond)
				s.Heal()
				time.Sleep(20 * time.Millisecond)
			}
			s.WaitForProgress(session.Turn)
		})
	})
}
