package acceptance

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

// runWithKillAndFreeze runs test on a new cluster for SIGKILL and for SIGSTOP.
func runWithKillAndFreeze(t *testing.T, flags string, test func(*cluster, syscall.Signal)) {
	requireLongRun(t)
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startCluster(t, flags), signal)
		})
	}
}

func (c *cluster) startStreams(count, maxTokens int) (turns []*turn) {
	for range count {
		turns = append(turns, c.newSession().startTurn(generatePrompt(100), maxTokens))
	}
	return turns
}

// expectWaitForReturn requires that turns deliver nothing while frozen nodes lose their
// registrations, and continue once those nodes do.
func (c *cluster) expectWaitForReturn(turns []*turn, frozen ...*member) {
	time.Sleep(500 * time.Millisecond)
	var lastEventIDs []int64
	for _, u := range turns {
		lastEventIDs = append(lastEventIDs, u.session.lastEventID.Load())
	}
	time.Sleep(12 * time.Second)
	for index, u := range turns {
		expectEqual(c.t, "last event without a buddy", u.session.lastEventID.Load(), lastEventIDs[index])
	}
	c.sendSignal(syscall.SIGCONT, frozen...)
	for _, u := range turns {
		u.session.waitForProgress()
		expectEqual(c.t, "state after the return", u.session.getStatus().State, "generating")
	}
	c.deleteSessions(turns)
	c.waitForEmptyNodes()
}

func TestAllReplicasLost(t *testing.T) {
	signalReplicas := func(c *cluster, signal syscall.Signal) (u *turn, replicas []*member, start time.Time) {
		u = c.startStreams(1, 4000)[0]
		status := u.session.waitForStandby()
		replicas, start = c.findNodes(status.Owner, status.Buddies[0], status.Standby), time.Now()
		c.sendSignal(signal, replicas...)
		return u, replicas, start
	}
	runConcurrently(t, map[string]func(*testing.T){
		"freeze": func(t *testing.T) {
			c := startCluster(t, "--nodes 5 --idle-timeout 8s")
			u, replicas, _ := signalReplicas(c, syscall.SIGSTOP)
			c.expectWaitForReturn([]*turn{u}, replicas...)
		},
		"kill": func(t *testing.T) {
			// A failed record also expires by the wall clock, so it must outlast the search on the slowest guest clock.
			c := startCluster(t, "--nodes 5 --idle-timeout 32s")
			u, _, start := signalReplicas(c, syscall.SIGKILL)
			s := u.session
			u.expectOutcome("session_lost")
			expectEqual(c.t, "session_lost within 10 s", time.Since(start) < 10*time.Second, true)
			expectEqual(c.t, "state", s.getStatus().State, "failed")
			c.expectResponse(s.sendRequest("GET", "/events"), 410, "session_lost")
			c.expectResponse(c.sendRequest(u.request), 410, "session_lost")
			c.expectResponse(c.sendRequest(s.newTurn("", 1).request), 410, "session_lost")
			waitUntil(c.t, 36*time.Second, "the failed session expires", func() bool { return s.sendRequest("GET", "").Status == 404 })
			expectEqual(c.t, "expiry after --idle-timeout", time.Since(start.Round(0)) > 31*time.Second, true)
			successor := c.newSession()
			successor.id = s.id
			successor.runTurn("", 1)
			c.waitForEmptyNodes()
			c.checkUsage()
		},
	})
}

func TestTwoNodes(t *testing.T) {
	runWithKillAndFreeze(t, "--queue-timeout 0 --nodes 2", func(c *cluster, signal syscall.Signal) {
		turns := c.startStreams(8, 4000)
		c.sendSignal(syscall.SIGSTOP, c.Nodes[0])
		time.Sleep(800 * time.Millisecond)
		c.sendSignal(syscall.SIGCONT, c.Nodes[0])
		for _, u := range turns {
			u.session.waitForProgress()
		}
		c.sendSignal(signal, c.Nodes[0])
		if signal == syscall.SIGSTOP {
			c.expectWaitForReturn(turns, c.Nodes[0])
			return
		}
		time.Sleep(500 * time.Millisecond)
		lastEventID := turns[0].session.lastEventID.Load()
		for _, u := range turns {
			u.expectOutcome("protection_lost")
		}
		expectEqual(c.t, "last event without a buddy", turns[0].session.lastEventID.Load(), lastEventID)
		c.expectResponse(c.sendRequest(c.newSession().newTurn("", 1).request), 503, "no_capacity")
		c.undoSignal(signal, c.Nodes[0])
		c.waitForEmptyNodes()
		c.newSession().runTurn("", 1)
		c.checkRecord("protection_lost", "no_capacity")
		c.checkUsage()
	})
}

func TestNodesLostInSequence(t *testing.T) {
	requireLongRun(t)
	for _, buddyCount := range []string{"1", "2"} {
		t.Run("buddies="+buddyCount, func(t *testing.T) {
			runWithKillAndFreeze(t, "--queue-timeout 0 --nodes 6 --racks 3 --buddies "+buddyCount, func(c *cluster, signal syscall.Signal) {
				turns := c.startStreams(30, 4000)
				for _, node := range c.Nodes[:4] {
					c.sendSignal(signal, node)
					time.Sleep(pauseLimit)
				}
				for _, u := range turns {
					u.session.waitForProgress()
				}
				c.sendSignal(signal, c.Nodes[4])
				if signal == syscall.SIGSTOP {
					c.expectWaitForReturn(turns, c.Nodes[:5]...)
					return
				}
				for _, u := range turns {
					u.expectOutcome("protection_lost")
				}
				c.checkRecord("protection_lost")
				c.sendSignal(signal, c.Nodes[5])
				c.expectResponse(c.sendRequest(c.newSession().newTurn("", 1).request), 503, "no_capacity")
				c.undoSignal(signal, c.Nodes...)
				c.waitForEmptyNodes()
				c.newSession().runTurn("", 1)
			})
		})
	}
}

// TestLossDuringRepair interrupts two owners in a row. The second successor
// rebuilds the blocks, so the pause is unlimited but the tokens must be right.
func TestLossDuringRepair(t *testing.T) {
	runWithKillAndFreeze(t, "--link-gbps 2", func(c *cluster, signal syscall.Signal) {
		s := c.newSession()
		u := s.startTurn(generatePrompt(100000), 400)
		for _, protection := range []string{"full", "repairing"} {
			s.waitForProgress()
			status := s.getStatus()
			expectEqual(c.t, "protection", status.Protection, protection)
			c.sendSignal(signal, c.findNodes(status.Owner)...)
		}
		u.expectOutcome("length")
	})
}

func TestEtcdOutage(t *testing.T) {
	runWithKillAndFreeze(t, "--gateways 2", func(c *cluster, signal syscall.Signal) {
		turns, idleTurns := c.startStreams(10, 1200), c.startStreams(6, 1)
		c.sendSignal(signal, c.Coordinators...)
		for index, u := range idleTurns {
			u.expectOutcome("length")
			q := u.session.newTurn("next", 40).request
			q.gateway = c.Gateways[index%2]
			c.expectResponse(c.sendRequest(q), 200, "")
		}
		c.expectResponse(c.sendRequest(c.newSession().newTurn("", 1).request), 503, "directory_unavailable")
		c.expectResponse(c.sendRequest(idleTurns[0].session.buildRequest("DELETE", "")), 503, "directory_unavailable")
		time.Sleep(5 * time.Second)
		c.undoSignal(signal, c.Coordinators...)
		c.sendSignal(syscall.SIGKILL, c.Nodes[0])
		for _, u := range turns {
			u.expectOutcome("length")
		}
		c.newSession().runTurn("", 1)
		c.checkRecord("directory_unavailable")
	})
}

// TestRackLossAtCapacity admits sessions until they are refused. All admitted
// sessions must then survive the loss of the largest rack.
func TestRackLossAtCapacity(t *testing.T) {
	requireLongRun(t)
	for name, flags := range map[string]string{
		"slots":               "--nodes 6 --racks 3 --max-streams 9",
		"link":                "--nodes 6 --racks 3 --link-gbps 0.2",
		"memory":              "--nodes 6 --racks 3 --memory 64MiB",
		"memory_uneven_racks": "--nodes 5 --racks 2 --memory 64MiB",
		"memory_three_nodes":  "--nodes 3 --memory 12MiB",
		"memory_two_buddies":  "--nodes 6 --racks 3 --memory 64MiB --buddies 2",
	} {
		t.Run(name, func(t *testing.T) {
			runWithKillAndFreeze(t, "--queue-timeout 0 "+flags, func(c *cluster, signal syscall.Signal) {
				var turns []*turn
				for refusalCount := 0; refusalCount < 10 && len(turns) < 200; {
					u := c.newSession().newTurn(generatePrompt(100), 600)
					q := u.request
					q.handleEvent = func(string) bool { return false }
					if r := c.sendRequest(q); r.Status != 200 {
						c.expectResponse(r, 503, "no_capacity")
						refusalCount++
						continue
					}
					u.startStream()
					turns = append(turns, u)
				}
				if slices.Contains([]int{0, 200}, len(turns)) {
					c.t.Errorf("%d sessions were admitted, expected 1 to 199", len(turns))
				}
				c.sendSignal(signal, c.findNodes("rack-0")...)
				for _, u := range turns {
					u.expectOutcome("length")
				}
				c.t.Logf("%d sessions were admitted", len(turns))
				c.checkRecord("no_capacity")
			})
		})
	}
}

func runTurnsUntilFailure(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	for index := 0; index < 10 && w.ctx.Err() == nil; index++ {
		u := s.startTurn(w.generateInput(300), 1+w.random.IntN(60))
		if u.expectOutcome("length", "session_lost", "protection_lost"); u.outcome != "length" {
			return
		}
	}
}

// TestOverlappingFaults interrupts several members at once, without waiting for
// repair. Pauses and final errors are legal then, but a wrong event is not.
func TestOverlappingFaults(t *testing.T) {
	requireLongRun(t)
	for _, buddyCount := range []string{"1", "2"} {
		t.Run("buddies="+buddyCount, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "--nodes 6 --racks 3 --gateways 2 --coordinators 3 --block-size 4096 --drain-timeout 2s --cache-timeout 10s --buddies "+buddyCount)
			stopLoad := c.startLoad(150, []workload{runTurnsUntilFailure, runTurnsUntilFailure, runConversationUntilFailure})
			defer stopLoad()
			members, random := slices.Concat(c.Nodes, c.Gateways, c.Coordinators), rand.New(rand.NewPCG(*randomSeed, 0))
			for range 30 {
				random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
				signals := []syscall.Signal{syscall.SIGSTOP, syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGTERM}
				for _, index := range random.Perm(len(signals)) {
					c.sendSignal(signals[index], members[index])
					time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
				}
				c.sendSignal(syscall.SIGCONT, members[:2]...)
				c.restartMembers(members[2:4]...)
			}
			stopLoad()
			c.waitForAbandonedSessions()
			c.waitForEmptyNodes()
		})
	}
}
