package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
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
	n.driver.Update(func(now wire.Instant) { n.host.Drain(now, timeout) })
	progress := rate.Sometimes{Interval: drainLogInterval}
	for waitForInterval(ctx, drainPollInterval) {
		var isDrained bool
		n.driver.View(func() { isDrained = n.host.IsDrained() })
		elapsed := time.Since(start).Round(time.Millisecond)
		if isDrained {
			logger.Info("drained", "elapsed", elapsed)
			return nil
		}
		if elapsed > timeout+drainGracePeriod {
			stats := n.GetStats()
			return fmt.Errorf("drain-timeout %v expired while the node was owner of %d sessions and buddy of %d", timeout, stats.Owned, stats.Backed)
		}
		progress.Do(func() {
			stats := n.GetStats()
			logger.Info("draining", "owned", stats.Owned, "backed", stats.Backed, "held_bytes", stats.HeldBytes, "elapsed", elapsed, "timeout", timeout)
		})
	}
	return nil
}
