package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// drainGracePeriod follows Config.DrainTimeout, for the last handovers.
	drainGracePeriod  = 3 * time.Second
	drainPollInterval = 20 * time.Millisecond
	drainLogInterval  = time.Second
)

// Drain starts moving the node's sessions to other nodes, after which Run
// returns. It does not wait, and further calls do nothing.
func (n *Node) Drain() { n.drainOnce.Do(func() { close(n.drainStart) }) }

func (n *Node) waitUntilDrained(ctx context.Context) error {
	logger, timeout, start := n.config.Logger, n.config.DrainTimeout, time.Now()
	n.driver.Update(func(now clock.Monotonic) { n.host.Drain(now, timeout) })
	progress := rate.Sometimes{Interval: drainLogInterval}
	for waitForInterval(ctx, drainPollInterval) {
		var isDrained bool
		var forcedCount int
		n.driver.View(func() { isDrained, forcedCount = n.host.GetDrainStatus() })
		elapsed := time.Since(start).Round(time.Millisecond)
		if isDrained && forcedCount > 0 {
			return fmt.Errorf("drain-timeout %v forced %d sessions to move before their blocks were copied; none ended", timeout, forcedCount)
		}
		if isDrained {
			logger.Info("drained", "elapsed", elapsed)
			return nil
		}
		if elapsed > timeout+drainGracePeriod {
			stats := n.GetStats()
			return fmt.Errorf("drain-timeout %v expired while the node was owner of %d sessions and buddy of %d; each ends unless its other member finds a new buddy", timeout, stats.Owned+stats.Cached, stats.Backed)
		}
		progress.Do(func() {
			stats := n.GetStats()
			logger.Info("draining", "owned", stats.Owned, "backed", stats.Backed, "held_bytes", stats.HeldBytes, "elapsed", elapsed, "timeout", timeout)
		})
	}
	return nil
}
