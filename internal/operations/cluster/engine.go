package cluster

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/admin"
)

const (
	// modelLoadTimeout replaces readyTimeout if nodes have engine processes or upstream servers.
	modelLoadTimeout    = 30 * time.Minute
	enginePollInterval  = 50 * time.Millisecond
	engineStatusTimeout = time.Second
)

func (o *Options) hasEngineProcesses() bool {
	return o.hasNodeFlag("--model") || o.hasNodeFlag("--engine-command")
}

func (o *Options) hasNodeFlag(flag string) bool {
	return slices.ContainsFunc(o.NodeArguments, func(argument string) bool {
		name, _, _ := strings.Cut(argument, "=")
		return name == flag
	})
}

// FetchEngineStatus asks node about its engine.
func FetchEngineStatus(ctx context.Context, node *Member) (status admin.EngineStatus, err error) {
	err = adminClient.GetJSON(ctx, node.AdminURL+admin.EnginePath, &status)
	return status, err
}

// watchEngine keeps node's EnginePID in the manifest current until the cluster stops.
func (c *Cluster) watchEngine(node *Member) {
	for range time.Tick(enginePollInterval) {
		c.mutex.Lock()
		isStopped := c.stopped
		c.mutex.Unlock()
		if isStopped {
			return
		}
		isRunning := node.EnginePID != 0 && syscall.Kill(node.EnginePID, 0) == nil
		if !isRunning && c.updateEnginePID(node) {
			_ = c.writeManifest() // The cluster works with an outdated manifest.
		}
	}
}

// updateEnginePID reports whether node has a new engine process.
func (c *Cluster) updateEnginePID(node *Member) bool {
	ctx, cancel := context.WithTimeout(context.Background(), engineStatusTimeout)
	defer cancel()
	status, err := FetchEngineStatus(ctx, node)
	if err != nil || status.EnginePID == 0 || status.EnginePID == node.EnginePID {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.EnginePID = status.EnginePID
	if node.PID != status.NodePID {
		node.PID = status.NodePID // Another process has restarted the node.
	}
	return true
}

func (c *Cluster) startEngineWatchers() {
	if !c.options.hasEngineProcesses() {
		return
	}
	for _, node := range c.Nodes {
		c.updateEnginePID(node)
		go c.watchEngine(node)
	}
}
