package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/operations/admin"
)

const (
	pollInterval = 10 * time.Millisecond
	// readyTimeout is the longest wait for one member.
	readyTimeout = time.Minute
)

// adminClient has no certificate, because loopback admin listeners serve plain HTTP.
var adminClient = admin.NewClient(nil)

// checkFunc returns nil if member is ready, and otherwise the reason.
type checkFunc func(ctx context.Context, member *Member) error

// WaitUntilReady blocks until members pass their readiness check. If a member
// exits or times out, the error includes the tail of its log.
func (c *Cluster) WaitUntilReady(ctx context.Context, members ...*Member) error {
	return c.waitUntil(ctx, members, c.checkReadiness)
}

func (c *Cluster) waitUntil(ctx context.Context, members []*Member, check checkFunc) error {
	timeout := readyTimeout
	if c.options.hasEngineProcesses() || len(c.options.Upstreams) > 0 {
		timeout = modelLoadTimeout
	}
	waitForMember := func(member *Member) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		for {
			problem := check(ctx, member)
			if problem == nil {
				return nil
			}
			if state := c.getExitState(member); state != nil {
				return fmt.Errorf("%s failed to start (%s); %s ends with:\n%s", member.Name, state, member.LogPath, ReadLogTail(member.LogPath))
			}
			if err := waitForNextPoll(ctx); err != nil {
				return fmt.Errorf("%s is not ready (%w): %w; %s ends with:\n%s", member.Name, err, problem, member.LogPath, ReadLogTail(member.LogPath))
			}
		}
	}
	for _, member := range members {
		if err := waitForMember(member); err != nil {
			return err
		}
	}
	return nil
}

func waitForNextPoll(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(pollInterval):
		return nil
	}
}

// canPair reports whether there are enough nodes for an owner and its buddies.
// Otherwise the cluster starts anyway, but its gateways never pass /readyz.
func (c *Cluster) canPair() bool { return len(c.Nodes) > max(c.options.BuddyCount, 1) }

func (c *Cluster) checkReadiness(ctx context.Context, member *Member) error {
	if !c.canPair() {
		return adminClient.Probe(ctx, member.AdminURL+"/metrics") // /healthz passes while an engine loads.
	}
	return adminClient.Probe(ctx, member.AdminURL+"/readyz")
}

// checkPlacement returns nil once gateway can place sessions on all its nodes.
func (c *Cluster) checkPlacement(ctx context.Context, gateway *Member) error {
	var status struct {
		Stats struct {
			router.Stats
			ReadyCells int
		}
	}
	if err := adminClient.GetJSON(ctx, gateway.AdminURL+"/v1/gateway", &status); err != nil {
		return err
	}
	if stats := status.Stats; stats.PreferredNodes == 0 || c.canPair() && stats.ReadyNodes < stats.PreferredNodes {
		return fmt.Errorf("%d of %d nodes can accept sessions", stats.ReadyNodes, stats.PreferredNodes)
	}
	if c.options.CellCount > 1 && status.Stats.ReadyCells < c.options.CellCount {
		return fmt.Errorf("%d of %d cells can accept sessions", status.Stats.ReadyCells, c.options.CellCount)
	}
	return nil
}
