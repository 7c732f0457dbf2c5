package upstream

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	monitorInterval = 100 * time.Millisecond
	// healthCheckInterval is the silence after which the server's health is checked.
	healthCheckInterval = 500 * time.Millisecond
)

// monitor detects a server that has crashed or is frozen.
type monitor struct {
	driver  Driver
	timeout time.Duration
	// silentTicks counts the intervals without output or a reply. A ticker drops the ticks
	// that this process misses, so its own stall does not count against the server.
	silentTicks atomic.Int64
}

func (m *monitor) recordOutput() { m.silentTicks.Store(0) }

// watchServer returns when the server has failed or ctx has ended.
func (m *monitor) watchServer(ctx context.Context) error {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	var reply chan error
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-reply:
			if err != nil {
				return fmt.Errorf("the health check failed: %w", err)
			}
			reply = nil
			m.recordOutput()
		case <-ticker.C:
			silence := time.Duration(m.silentTicks.Add(1)) * monitorInterval
			switch {
			case reply != nil && silence >= m.timeout:
				return fmt.Errorf("the server has sent nothing for %v", silence)
			case reply == nil && silence >= min(healthCheckInterval, m.timeout/2):
				reply = make(chan error, 1)
				go func(reply chan<- error) { reply <- m.driver.CheckHealth(ctx) }(reply)
			}
		}
	}
}
