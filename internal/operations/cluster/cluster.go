// Package cluster starts and controls a local cluster on loopback, in which each
// member is its own process.
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

// DefaultDirectory is the default of the commands' --dir flag.
const DefaultDirectory = ".tandem"

const (
	// lockFile is locked by the launcher for as long as its cluster runs.
	lockFile = "cluster.lock"
	// lockTimeout covers the exit of an earlier cluster's members, which briefly
	// share the lock.
	lockTimeout = time.Second
)

var errStopped = errors.New("the cluster has been stopped")

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Manifest
	// Directory holds the manifest and the logs.
	Directory string

	options Options
	lock    *flock.Flock // nil in a cluster returned by Load
	ports   PortSet

	mutex     sync.Mutex
	processes map[*Member]*Process // each member's latest child of this process
	stopped   bool
}

// Start starts a cluster and returns once every gateway can place sessions and
// the manifest is written. ctx bounds only the start. The caller must call Stop.
// Members that exit are reaped and not restarted.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(ctx, options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Directory: options.Directory, options: options, lock: lock, processes: map[*Member]*Process{}}
	if err := c.startMembers(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func lockDirectory(ctx context.Context, directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// Load trusts any manifest while the lock is held, so that of a killed launcher must be gone before.
	if !flags.IsLauncherRunning(filepath.Join(directory, lockFile)) {
		os.Remove(filepath.Join(directory, ManifestFile))
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock := flock.New(filepath.Join(directory, lockFile))
	_, err := lock.TryLockContext(ctx, pollInterval)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("another cluster is running in %s; stop it or choose another --dir", directory)
	}
	return lock, err
}

func (c *Cluster) startMembers(ctx context.Context) error {
	os.Remove(c.getManifestPath())
	if err := c.planMembers(); err != nil {
		return err
	}
	// Each tier starts once the previous one is ready. So no member backs off from
	// an absent etcd, and a gateway's first membership contains every node.
	if err := c.startTier(ctx, c.Coordinators, c.checkReadiness); err != nil {
		return err
	}
	if err := c.addCells(ctx); err != nil {
		return err
	}
	if err := c.startTier(ctx, c.Nodes, c.checkReadiness); err != nil {
		return err
	}
	if err := c.startTier(ctx, c.Gateways, c.checkPlacement); err != nil {
		return err
	}
	c.startEngineWatchers()
	return c.writeManifest()
}

func (c *Cluster) startTier(ctx context.Context, members []*Member, check checkFunc) error {
	for _, member := range members {
		if err := ctx.Err(); err != nil {
			return err
		}
		os.Remove(member.LogPath)
		if err := c.startMember(member); err != nil {
			return err
		}
	}
	return c.waitUntil(ctx, members, check)
}

// Load returns the cluster that another process runs in directory. The path of
// the manifest itself is accepted too.
func Load(directory string) (*Cluster, error) {
	if filepath.Base(directory) == ManifestFile {
		directory = filepath.Dir(directory)
	}
	// The PIDs in a dead launcher's manifest may now belong to other programs.
	if !flags.IsLauncherRunning(filepath.Join(directory, lockFile)) {
		return nil, fmt.Errorf("no local cluster is running in %s", directory)
	}
	c := &Cluster{Directory: directory, processes: map[*Member]*Process{}}
	content, err := os.ReadFile(c.getManifestPath())
	if err != nil {
		return nil, fmt.Errorf("the cluster in %s is not ready: %w", directory, err)
	}
	if err := json.Unmarshal(content, &c.Manifest); err != nil {
		return nil, fmt.Errorf("parse %s: %w", c.getManifestPath(), err)
	}
	for _, member := range c.ListMembers() {
		if member == nil || member.PID <= 1 || len(member.Command) == 0 {
			return nil, fmt.Errorf("%s has a member without a pid or a command", c.getManifestPath())
		}
	}
	return c, nil
}

// Stop kills all members without draining them, waits for their exit and removes
// the manifest. It keeps the logs. It has no effect on a cluster returned by Load.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lock == nil || c.stopped {
		return
	}
	c.stopped = true
	os.Remove(c.getManifestPath())
	var group sync.WaitGroup
	for _, process := range c.processes {
		group.Go(process.Kill)
	}
	group.Wait()
	c.ports.ReleaseAll()
	c.lock.Close()
}
