package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// DefaultDrainTimeout is the default of Config.DrainTimeout. It covers a stream of
	// 90 minutes that starts at the end of handoverAdmissionPeriod.
	DefaultDrainTimeout = 2 * time.Hour
	// handoverAdmissionPeriod is how long after a handover each remaining connection
	// may start one more stream. It exceeds the idle timeout of connections.
	handoverAdmissionPeriod = 5 * time.Minute
	// handoverExitDelay lets busy connections end with a response that announces it.
	handoverExitDelay = time.Second
	drainPollInterval = 100 * time.Millisecond
)

// Drain fails readiness and refuses new streams. Run returns when the running
// requests have finished, or at Config.DrainTimeout. Drain does not block.
func (g *Gateway) Drain() {
	g.drainOnce.Do(func() {
		g.service.RefuseStreamsAfter(0)
		g.startDrain()
	})
}

// HandOver drains a gateway whose successor accepts all new connections. It still
// serves the next request on each open connection. It remains a member as self,
// because the successor has its name and addresses. HandOver must be called once at most.
func (g *Gateway) HandOver(self wire.Member) {
	g.busyCount.Add(1)
	time.AfterFunc(handoverExitDelay, func() { g.busyCount.Add(-1) })
	g.drainOnce.Do(g.startDrain)
	g.service.RefuseStreamsAfter(handoverAdmissionPeriod)
	g.renamedSelf = self
	close(g.renamed)
}

// IsDraining reports whether Drain or HandOver has been called.
func (g *Gateway) IsDraining() bool {
	select {
	case <-g.drainStarted:
		return true
	default:
		return false
	}
}

// CheckDrainResult returns an error if the drain has ended running requests.
func (g *Gateway) CheckDrainResult() error {
	if g.hasDrainTimedOut.Load() {
		return fmt.Errorf("drain-timeout %v expired, so the gateway ended its remaining requests with gateway_draining", g.config.DrainTimeout)
	}
	return nil
}

func (g *Gateway) startDrain() {
	close(g.drainStarted)
	g.config.Logger.Info("draining", "streams", g.server.CountStreams(), "timeout", g.config.DrainTimeout)
}

func (g *Gateway) waitForRequests(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, g.config.DrainTimeout)
	defer cancel()
	// A handler creates its stream before it returns, so this order misses neither.
	for g.busyCount.Load() > 0 || g.server.CountStreams() > 0 {
		if ctx.Err() != nil {
			g.hasDrainTimedOut.Store(true)
			g.config.Logger.Warn("the drain ends open streams with gateway_draining", "streams", g.server.CountStreams())
			return
		}
		time.Sleep(drainPollInterval)
	}
}

// maintainRegistration keeps the gateway in the membership of one cell until ctx ends.
func (g *Gateway) maintainRegistration(ctx context.Context, client *directory.Client, onRenewal func(wire.Registration, time.Time)) {
	original, endOriginal := context.WithCancel(ctx)
	defer endOriginal()
	select {
	case <-g.renamed:
		endOriginal() // The original name would displace the successor in a new cell.
	default:
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		client.Register(original, g.config.Self, onRenewal)
	}()
	select {
	case <-ctx.Done():
		<-ended
	case <-g.renamed:
		endOriginal()
		<-ended
		client.Register(ctx, g.renamedSelf, onRenewal)
	}
}
