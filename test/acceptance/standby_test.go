package acceptance

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// With standbyFlags, logs and the link have their real size. A rebuild of
// largePromptTokens would take 100 s.
const (
	standbyFlags      = "--block-size 16 --instant-prompts "
	largePromptTokens = 1000000
)

func startCheckedCluster(t *testing.T, flags string, allowedCodes ...string) *cluster {
	c := startCluster(t, flags)
	c.registerChecks(allowedCodes...)
	return c
}

// startConcurrentTurns returns once every turn has its first token.
func (c *cluster) startConcurrentTurns(count, promptTokens, maxTokens int) []*turn {
	turns := make([]*turn, count)
	var group sync.WaitGroup
	for index := range turns {
		group.Go(func() { turns[index] = c.newSession().startTurn(generatePrompt(promptTokens), maxTokens) })
	}
	group.Wait()
	return turns
}

// deleteSessions cancels the turns, which puts any unfinished gap on the record,
// and expects the deletes to free every replica and standby.
func (c *cluster) deleteSessions(turns []*turn) {
	for _, u := range turns {
		c.expectResponse(u.session.sendRequest("POST", "/cancel"), 200, "")
		u.expectOutcome("cancelled", "length")
		u.session.deleteSession()
	}
	c.waitForEmptyNodes()
}

// waitForFullStatus returns the first status that reports full protection, on
// two racks if the cluster has them.
func (s *session) waitForFullStatus() (status sessionStatus) {
	waitUntil(s.cluster.t, 2*time.Minute, s.id+" reports full protection", func() bool {
		time.Sleep(50 * time.Millisecond)
		status = s.getStatus()
		if status.Owner == "" {
			s.cluster.t.Fatalf("status of %s is %+v, expected an owner", s.id, status)
		}
		return status.Protection == "full" && (!status.SameRack || s.cluster.getNumericFlag("--racks", 0) == 1)
	})
	return status
}

// waitForStandby returns the first fully protected status whose standby is complete.
func (s *session) waitForStandby() (status sessionStatus) {
	waitUntil(s.cluster.t, time.Minute, s.id+" has a complete standby", func() bool {
		status = s.waitForFullStatus()
		return status.Standby != "" && status.CompleteCopies == 2+len(status.Buddies)
	})
	return status
}

func (m *member) getMetric(name string) float64 {
	_, exposition := fetchURL(m.AdminURL + "/metrics")
	return sumSeries(exposition, name, "")
}

// roleFault signals the node that has role in a session, or that node's rack.
type roleFault struct {
	role   string // "owner", "buddy" or "standby".
	signal syscall.Signal
	isRack bool
}

// injectRoleFault applies f as soon as the session reports full protection, and
// undoes it once the stream has resumed and pauseLimit has passed.
func (s *session) injectRoleFault(f roleFault) {
	c, status := s.cluster, s.waitForFullStatus()
	victims := c.findNodes(status.Owner)
	switch f.role {
	case "buddy":
		victims = c.findNodes(status.Buddies[0])
	case "standby":
		victims = c.findNodes(s.waitForStandby().Standby)
	}
	if f.isRack {
		victims = c.findNodes(victims[0].Rack)
	}
	c.t.Logf("%s: %v of %s %s (rack: %v), owner %s, buddies %v", time.Now().Format(time.StampMilli), f.signal, f.role, victims[0].Name, f.isRack, status.Owner, status.Buddies)
	c.sendSignal(f.signal, victims...)
	if f.signal != syscall.SIGTERM {
		time.Sleep(pauseLimit)
		s.waitForProgress()
	}
	c.undoSignal(f.signal, victims...)
}

// TestStandbys relies on one session's own status: each fault follows the first
// report of full protection, with no time to settle.
func TestStandbys(t *testing.T) {
	const kill, freeze, drain = syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM
	nodeLosses := []roleFault{{"owner", kill, false}, {"buddy", freeze, false}, {"owner", freeze, false}, {"buddy", kill, false}}
	rackLosses := []roleFault{{"owner", kill, true}, {"buddy", freeze, true}, {"owner", freeze, true}, {"buddy", kill, true}}
	standbyLosses := []roleFault{{"standby", kill, false}, nodeLosses[0], {"standby", freeze, false}, nodeLosses[1], {"standby", drain, false}, nodeLosses[2]}
	drains := []roleFault{{"owner", drain, false}, nodeLosses[0], {"buddy", drain, false}, nodeLosses[3]}
	subtests := map[string]func(*testing.T){}
	for name, s := range map[string]struct {
		flags  string
		faults []roleFault
	}{
		"one_rack":                 {"--nodes 4 --racks 1", nodeLosses},
		"two_racks":                {"--nodes 4 --racks 2", rackLosses},
		"two_uneven_racks":         {"--nodes 3 --racks 2", nodeLosses},
		"three_nodes":              {"--nodes 3", nodeLosses},
		"three_racks":              {"--nodes 6 --racks 3", rackLosses},
		"narrow_scatter":           {"--nodes 6 --scatter-width 1", nodeLosses},
		"two_buddies":              {"--nodes 6 --racks 3 --buddies 2", rackLosses},
		"two_buddies_two_racks":    {"--nodes 6 --racks 2 --buddies 2", rackLosses},
		"two_buddies_one_rack":     {"--nodes 4 --racks 1 --buddies 2", nodeLosses},
		"standby_lost":             {"--nodes 5", standbyLosses},
		"standby_lost_three_nodes": {"--nodes 3", standbyLosses},
		"crash_after_drain":        {"--nodes 4", drains},
		"crash_after_drain_racks":  {"--nodes 4 --racks 2", drains},
	} {
		subtests[name] = func(t *testing.T) {
			c := startCheckedCluster(t, standbyFlags+s.flags)
			turns := c.startConcurrentTurns(1, largePromptTokens, 20000)
			for _, f := range s.faults {
				turns[0].session.injectRoleFault(f)
			}
			c.deleteSessions(turns)
		}
	}
	runConcurrently(t, subtests)
}

// TestFailoverSendsTail expects the standby to replace a lost member without receiving
// the log again, and the crash of the successor right afterwards to rebuild only a tail.
func TestFailoverSendsTail(t *testing.T) {
	runWithKillAndFreeze(t, standbyFlags+"--nodes 8 --racks 4", func(c *cluster, signal syscall.Signal) {
		defer c.checkRecord("not_found")
		turns := c.startConcurrentTurns(1, largePromptTokens, 20000)
		s := turns[0].session
		for _, victimIndex := range []int{1, 0} {
			before := s.waitForStandby()
			members := slices.Concat(c.findNodes(before.Owner), c.findNodes(before.Buddies[0]), c.findNodes(before.Standby))
			victim, survivor, standby := members[victimIndex], members[1-victimIndex], members[2]
			expectEqual(c.t, "standby on a third rack", standby.Rack != victim.Rack && standby.Rack != survivor.Rack, true)
			receivedBefore := standby.getMetric("replication_received_bytes_total")
			c.sendSignal(signal, victim)
			s.waitForProgress()
			after := s.getStatus()
			expectEqual(c.t, "membership of the former standby", after.Owner == standby.Name || after.Buddies[0] == standby.Name, true)
			expectEqual(c.t, "two complete copies after the failover", after.CompleteCopies >= 2, true)
			if received := standby.getMetric("replication_received_bytes_total") - receivedBefore; received > largePromptTokens*logBytesPerInputToken/20 {
				c.t.Errorf("the standby received %v bytes in the failover, expected under 5%% of the log", received)
			}
			c.sendSignal(syscall.SIGKILL, survivor)
			s.waitForProgress()
			if rebuilt := standby.getMetric("blocks_rebuilt_total"); rebuilt > 256/16 {
				c.t.Errorf("the former standby rebuilt %v blocks, expected at most those of 256 tokens", rebuilt)
			}
			c.undoSignal(signal, victim)
			c.restartMembers(survivor)
		}
		c.deleteSessions(turns)
	})
}

// runRollingRestart follows docs/runbook.md, and crashes a node as soon as the
// runbook would continue.
func runRollingRestart(t *testing.T) {
	c := startCheckedCluster(t, standbyFlags+"--nodes 4")
	turns := c.startConcurrentTurns(12, largePromptTokens/12, 20000)
	for _, node := range c.Nodes {
		c.waitForZeroMetrics(2*time.Minute, "sessions_repairing")
		c.sendSignal(syscall.SIGTERM, node)
		c.restartMembers(node)
	}
	c.waitForZeroMetrics(2*time.Minute, "sessions_repairing")
	c.sendSignal(syscall.SIGKILL, c.findNodes(turns[0].session.getStatus().Owner)...)
	time.Sleep(pauseLimit)
	c.deleteSessions(turns)
}

// newIdleSessionTest gives up to 24 idle sessions a turn 50 ms after a fault.
// Its input is one token, so the first token must meet pauseLimit too.
func newIdleSessionTest(flags string, sessionCount, promptTokens int, signal syscall.Signal) func(*testing.T) {
	return func(t *testing.T) {
		c := startCheckedCluster(t, standbyFlags+"--queue-timeout 0 --nodes 4 "+flags, "no_capacity")
		var turns []*turn
		for len(turns) < sessionCount {
			turns = append(turns, c.startConcurrentTurns(min(sessionCount, 24), promptTokens, 1)...)
		}
		c.waitForFullProtection()
		owners := c.findNodes(turns[0].session.getStatus().Owner)
		c.sendSignal(signal, owners...)
		time.Sleep(50 * time.Millisecond)
		delays := make([]time.Duration, min(sessionCount, 24))
		var group sync.WaitGroup
		for index, u := range turns[:len(delays)] {
			group.Go(func() {
				u.expectOutcome("length")
				start := time.Now()
				next := u.session.startTurn("next", 40)
				delays[index] = time.Since(start)
				next.expectOutcome("length")
			})
		}
		group.Wait()
		if t.Logf("longest wait for a first token: %v", slices.Max(delays)); slices.Max(delays) > pauseLimit {
			t.Errorf("first tokens after %v, expected at most %v", delays, pauseLimit)
		}
		c.undoSignal(signal, owners...)
		c.deleteSessions(turns)
	}
}

// newGrowingLogTest builds each log from inputs of inputTokens, in turns that
// continue through the faults.
func newGrowingLogTest(inputTokens int) func(*testing.T) {
	return func(t *testing.T) {
		c := startCheckedCluster(t, standbyFlags+"--nodes 4 --max-streams 8")
		stopLoad := c.startLoad(4, []workload{func(w *worker) {
			s := w.newSession()
			defer s.deleteSession()
			for input := generatePrompt(inputTokens); w.ctx.Err() == nil; {
				if s.runTurn(input, 40).outcome != "length" {
					return
				}
			}
		}})
		defer stopLoad()
		time.Sleep(20 * time.Second)
		c.injectFaults(nodeFaults[:2])
		stopLoad()
		c.waitForEmptyNodes()
	}
}

// runStandbyCleanup ends sessions while their standby is frozen, by a delete and
// by --idle-timeout, and then reuses the ID with another large log.
func runStandbyCleanup(t *testing.T) {
	c := startCheckedCluster(t, standbyFlags+"--nodes 3 --idle-timeout 6s")
	turns := c.startConcurrentTurns(1, largePromptTokens/4, 20000)
	s := turns[0].session
	standbys := c.findNodes(s.waitForStandby().Standby)
	c.sendSignal(syscall.SIGSTOP, standbys...)
	c.expectResponse(s.sendRequest("POST", "/cancel"), 200, "")
	turns[0].expectOutcome("cancelled")
	s.deleteSession()
	time.Sleep(time.Second)
	c.sendSignal(syscall.SIGCONT, standbys...)

	successor := c.newSession()
	successor.id = s.id
	u := successor.startTurn(generatePrompt(largePromptTokens), 400)
	successor.injectRoleFault(roleFault{"owner", syscall.SIGKILL, false})
	u.expectOutcome("length")
	c.waitForEmptyNodes()

	u = c.startConcurrentTurns(1, largePromptTokens/4, 20000)[0]
	status := u.session.waitForFullStatus()
	c.sendSignal(syscall.SIGKILL, c.findNodes(status.Owner)...)
	u.session.waitForProgress()
	c.restartMembers(c.findNodes(status.Owner)...)
	c.deleteSessions([]*turn{u})
}

func TestStandbyLifecycle(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"rolling_restart":        runRollingRestart,
		"idle_session_kill":      newIdleSessionTest("", 1, largePromptTokens, syscall.SIGKILL),
		"idle_session_freeze":    newIdleSessionTest("", 1, largePromptTokens, syscall.SIGSTOP),
		"many_idle_sessions":     newIdleSessionTest("", 480, 100000, syscall.SIGKILL),
		"short_idle_logs":        newIdleSessionTest("--max-streams 16", 2400, 380, syscall.SIGKILL),
		"growing_by_short_input": newGrowingLogTest(2000),
		"growing_by_long_input":  newGrowingLogTest(16000),
		"cleanup":                runStandbyCleanup,
	})
}
