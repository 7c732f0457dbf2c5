package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// runNextTurns gives each session a turn, 32 at a time, and returns the longest turn's duration.
func runNextTurns(sessions []*session, inputTokens int) time.Duration {
	durations := make([]time.Duration, len(sessions))
	slots := make(chan struct{}, 32)
	var group sync.WaitGroup
	for index, s := range sessions {
		slots <- struct{}{}
		group.Go(func() {
			start := time.Now()
			s.runTurn(generatePrompt(inputTokens), 2)
			durations[index] = time.Since(start)
			<-slots
		})
	}
	group.Wait()
	return slices.Max(durations)
}

func (c *cluster) createIdleSessions(count, promptTokens int) (sessions []*session) {
	for range count {
		sessions = append(sessions, c.newSession())
	}
	runNextTurns(sessions, promptTokens)
	return sessions
}

// TestManyIdleSessions loses three of four racks in turn, beside running streams.
func TestManyIdleSessions(t *testing.T) {
	requireExclusiveRun(t)
	c := startCheckedCluster(t, "--nodes 4 --gateways 2 --block-size 16 --instant-prompts")
	sessions := c.createIdleSessions(20000, 1000)
	stopLoad := c.startLoad(40, []workload{runLongStream})
	defer stopLoad()
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		c.waitForFullProtection()
		c.sendSignal(signal, c.Nodes[index])
		if longest := runNextTurns(sessions[index*500:][:500], 1); longest > pauseLimit {
			t.Errorf("a turn after %q took %v, expected at most %v", signal, longest, pauseLimit)
		}
		time.Sleep(pauseLimit)
		c.undoSignal(signal, c.Nodes[index])
	}
	runNextTurns(sessions, 1)
}

// corruptCacheFiles overwrites 16 bytes in every 64 KiB of the nodes' unlinked cache files.
func (c *cluster) corruptCacheFiles() {
	if runtime.GOOS != "linux" {
		c.t.Skip("needs /proc")
	}
	for _, node := range c.Nodes {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID))
		for _, path := range paths {
			target, _ := os.Readlink(path)
			if !strings.HasPrefix(target, node.getFlagValue("--cache-dir")) || !strings.HasSuffix(target, "(deleted)") {
				continue
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			requireNoError(c.t, err)
			for offset := int64(100); offset < 512<<20; offset += 64 << 10 {
				_, err = file.WriteAt(make([]byte, 16), offset)
				requireNoError(c.t, err)
			}
			requireNoError(c.t, file.Close())
		}
	}
}

// TestEviction keeps idle sessions whose two copies take three times the memory.
// Their next turns must be right before, during and after a fault.
func TestEviction(t *testing.T) {
	requireLongRun(t)
	for name, flags := range map[string]string{"no_disk": "", "disk": "--cache-size 512MiB", "corrupt_disk": "--cache-size 512MiB", "full_disk": "--cache-size 64MiB"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCheckedCluster(t, "--queue-timeout 0 --memory 64MiB --block-size 16384 "+flags, "no_capacity")
			sessions := c.createIdleSessions(200, 2000)
			if name == "corrupt_disk" {
				c.corruptCacheFiles()
			}
			prefilledBefore := sumSeries(c.scrapeNodes(), "tokens_prefilled_total", "")
			runNextTurns(sessions, 10)
			prefilledShare := (sumSeries(c.scrapeNodes(), "tokens_prefilled_total", "") - prefilledBefore) / (200 * 2000)
			t.Logf("next turns prefilled %.1f%% of the contexts", 100*prefilledShare)
			expectEqual(t, "prefill of under a tenth of the contexts", prefilledShare < 0.1, name == "disk")
			stopLoad := c.startLoad(8, []workload{runLongStream})
			defer stopLoad()
			for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
				c.waitForFullProtection()
				c.sendSignal(signal, c.Nodes[index])
				runNextTurns(sessions, 10)
				c.undoSignal(signal, c.Nodes[index])
				for _, node := range c.Nodes {
					expectEqual(t, node.Name+" within --memory", node.getMetric("allocated_bytes") <= 64<<20, true)
				}
			}
		})
	}
}

// TestMemoryFullOfLogs adds idle sessions until they are refused. All must survive a rack's loss.
// With a store, they would leave the nodes instead.
func TestMemoryFullOfLogs(t *testing.T) {
	runWithKillAndFreeze(t, "--queue-timeout 0 --store= --nodes 6 --racks 3 --memory 32MiB --block-size 256 --instant-prompts --prefill-rate 1000000", func(c *cluster, signal syscall.Signal) {
		c.registerChecks("no_capacity")
		var sessions []*session
		for refusalCount := 0; refusalCount < 20 && len(sessions) < 2000; {
			u := c.newSession().newTurn(generatePrompt(40000), 1)
			if u.startIfAdmitted() && u.expectOutcome("length") {
				sessions = append(sessions, u.session)
			} else {
				refusalCount++
			}
		}
		c.t.Logf("%d sessions were admitted", len(sessions))
		expectEqual(c.t, "two copies of all logs within --memory", 2*len(sessions)*40000*4 < 6*32<<20, true)
		c.sendSignal(signal, c.findNodes("rack-0")...)
		time.Sleep(10 * time.Second)
		for _, s := range sessions {
			status := s.getStatus()
			expectEqual(c.t, "state of "+s.id, status.State+" "+status.Protection, "idle full")
		}
		c.undoSignal(signal, c.findNodes("rack-0")...)
		runNextTurns(sessions, 1)
	})
}
