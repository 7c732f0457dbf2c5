package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// copyStore replaces the files of target by those of source, which may be changing. It deletes none.
func copyStore(t *testing.T, source, target string) {
	requireNoError(t, filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		targetPath := filepath.Join(target, strings.TrimPrefix(path, source))
		var data []byte
		if err == nil && entry.IsDir() {
			err = os.MkdirAll(targetPath, 0o700)
		} else if data, err = os.ReadFile(path); err == nil {
			err = os.WriteFile(targetPath, data, 0o600)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

// loadedCluster has agents that repeat their turns through any outage.
type loadedCluster struct {
	*cluster.Cluster
	t          *testing.T
	agents     [8]agent
	turnCounts [8]atomic.Int64
}

func (c *loadedCluster) startAgents() (stop func()) {
	var group sync.WaitGroup
	var isStopped atomic.Bool
	for index := range c.agents {
		group.Go(func() {
			for !isStopped.Load() {
				if isConfirmed, _ := c.agents[index].runTurn(c.Cluster); isConfirmed {
					c.turnCounts[index].Add(1)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	stop = func() { isStopped.Store(true); group.Wait() }
	c.t.Cleanup(stop)
	return stop
}

func (c *loadedCluster) waitForTurns() {
	for index := range c.agents {
		count := c.turnCounts[index].Load()
		waitUntil(c.t, "an agent has had three more turns", func() bool { return c.turnCounts[index].Load() >= count+3 })
	}
}

func (c *loadedCluster) stopMembers(members ...*cluster.Member) {
	for _, member := range members {
		requireNoError(c.t, c.Signal(member, syscall.SIGTERM))
	}
	for _, member := range members {
		requireNoError(c.t, c.WaitForExit(c.t.Context(), member))
	}
}

func (c *loadedCluster) startWithStore(member *cluster.Member, store string) {
	member.SetFlag("store", store)
	requireNoError(c.t, c.Restart(c.t.Context(), member))
	requireNoError(c.t, c.WaitUntilReady(c.t.Context(), member))
}

// TestStoreIsMovedOrRestoredUnderLoad follows docs/store.md. A restore is a move without the second copy, and loses
// nothing here because all sessions are on nodes.
func TestStoreIsMovedOrRestoredUnderLoad(t *testing.T) {
	for name, isMove := range map[string]bool{"move": true, "restore": false} {
		t.Run(name, func(t *testing.T) {
			directory, target := t.TempDir(), t.TempDir()
			source := filepath.Join(directory, "store")
			_, local := launchCluster(t, directory, "--nodes=4", "--token-rate=200", "--block-size=1k", "--abandon-timeout=5s") // The last drain waits for the turns that got 503.
			c := &loadedCluster{Cluster: local, t: t}
			t.Cleanup(local.Stop)
			stopAgents := c.startAgents()
			c.waitForTurns()
			copyStore(t, source, target)
			c.waitForTurns()
			for _, node := range c.Nodes {
				c.stopMembers(node)
				c.startWithStore(node, target)
			}
			c.stopMembers(c.Gateways...)
			if isMove {
				copyStore(t, source, target)
			}
			requireNoError(t, os.RemoveAll(source))
			c.startWithStore(c.Gateways[0], target)
			c.waitForTurns()
			stopAgents()
			c.stopMembers(c.Nodes...) // That evicts all sessions.
			for index := range c.agents {
				c.agents[index].checkResponses(t, local)
			}
		})
	}
}
