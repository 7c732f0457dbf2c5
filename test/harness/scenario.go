package harness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
	"github.com/caldera-inference/tandem/test/history"
)

const (
	pollInterval = 20 * time.Millisecond
	// waitTimeout ends a wait for the cluster. It only prevents a hang: the history
	// check enforces the promised times.
	waitTimeout = 15 * time.Second
	// maxReportedViolations bounds the output of a failed scenario.
	maxReportedViolations = 10
)

// Scenario is one run of faults under load. Methods that wait must be called from
// the test's goroutine, because they end the test when they fail.
type Scenario struct {
	*testCluster
	T *testing.T
	// Limits applies to the check that follows the scenario.
	Limits history.Limits
	// InspectHistory, if set, receives the history for further checks.
	InspectHistory func(*history.History)

	startedAt time.Time
	// ctx bounds the goroutines of all clients.
	ctx           context.Context
	cancelClients context.CancelFunc
	clients       sync.WaitGroup
	load          load
	runQueues     runQueueMonitor

	mutex    sync.Mutex
	sessions map[*Session]bool // not yet deleted
	// exiting holds the members that were killed or drained, and signalled those
	// that need SIGCONT.
	exiting, signalled map[*cluster.Member]bool
}

func newScenario(t *testing.T, c *testCluster) *Scenario {
	hoststall.Start()
	s := &Scenario{
		testCluster: c, T: t, Limits: c.Config.Limits, startedAt: time.Now(),
		sessions: map[*Session]bool{}, exiting: map[*cluster.Member]bool{}, signalled: map[*cluster.Member]bool{},
	}
	s.ctx, s.cancelClients = context.WithCancel(t.Context())
	s.startRunQueueMonitor()
	return s
}

// Require ends the test if err is not nil.
func (s *Scenario) Require(err error) {
	s.T.Helper()
	if err != nil {
		s.T.Fatal(err)
	}
}

// WaitUntil polls check until it returns nil.
func (s *Scenario) WaitUntil(check func(context.Context) error) {
	s.T.Helper()
	ctx, cancel := context.WithTimeout(s.T.Context(), s.getWaitTimeout())
	defer cancel()
	s.Require(pollUntil(ctx, check))
}

func (s *Scenario) getWaitTimeout() time.Duration {
	return waitTimeout + s.Limits.ExtraPause + s.Limits.ExtraResponseTime
}

// pollUntil returns nil once check does, or check's last error that ctx did not cause.
func pollUntil(ctx context.Context, check func(context.Context) error) error {
	err := check(ctx)
	for err != nil {
		time.Sleep(pollInterval)
		next := check(ctx)
		if next != nil && ctx.Err() != nil {
			return fmt.Errorf("timeout: %w", err)
		}
		err = next
	}
	return nil
}

func (s *Scenario) checkHistory() {
	s.cancelClients()
	s.clients.Wait()
	ctx, cancel := context.WithTimeout(s.T.Context(), history.PromisedErrorDelay)
	defer cancel()
	if err := s.directory.waitUntilCurrent(ctx); err != nil {
		s.T.Errorf("the history lacks directory records: %v", err)
	}
	sessionIDs, _ := s.directory.listSessionIDs(ctx) // synchronize has reported any outage.
	if loopback, isLoopback := s.network.(*loopbackNetwork); isLoopback && loopback.Err() != nil {
		s.T.Error(loopback.Err())
	}
	for _, member := range s.ListMembers() {
		if state := s.getExitState(member); state != nil && !s.exiting[member] {
			s.T.Errorf("%s ended unexpectedly (%v)", member.Name, state)
		}
	}

	recorded := s.Recorder.TakeHistory()
	recorded.Failovers, recorded.Rebuilds = s.ListFailovers(), s.ListRebuilds()
	s.logRunQueueWaits(recorded)
	violations := recorded.Check(s.Limits)
	for _, violation := range violations[:min(len(violations), maxReportedViolations)] {
		s.T.Errorf("%v (one of %d violations)", violation, len(violations))
		s.writeTrace(recorded, violation.SessionID)
	}
	if !s.T.Failed() && s.InspectHistory != nil {
		s.InspectHistory(recorded)
	}
	if s.T.Failed() {
		for _, sessionID := range sessionIDs[:min(len(sessionIDs), 3*maxReportedViolations)] {
			s.writeTrace(recorded, sessionID)
		}
	}
	if gaps := recorded.ListGaps(0, s.Recorder.ReadClock()); len(gaps) > 0 {
		s.T.Logf("%d requests, %d token gaps, %d messages, %d failovers; longest stall %v, longest gap %v",
			len(recorded.Exchanges), len(gaps), len(recorded.Messages), len(recorded.Failovers), findLongestStall(s.startedAt, time.Now()).Round(time.Millisecond), gaps[len(gaps)-1].Round(time.Millisecond))
	}
}

func (s *Scenario) writeTrace(recorded *history.History, sessionID string) {
	trace := recorded.FormatTrace(sessionID, s.Recorder.GetOrigin())
	if err := os.WriteFile(filepath.Join(s.Directory, sessionID+".trace"), []byte(trace), 0o600); err != nil {
		s.T.Error(err)
	}
}
