package coordinator

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// maintenanceTimeout bounds an operation that reads or rewrites one member's whole
	// database. It allows 5 MB/s for one of quotaBytes.
	maintenanceTimeout = 30 * time.Minute
	// livenessTimeout is how long that member may meanwhile leave a probe unanswered.
	livenessTimeout = 10 * time.Second
)

// runMaintenance runs operation on the only endpoint of client, and cancels it once that
// stops answering. clientv3 would wait for the endpoint to return.
func runMaintenance(ctx context.Context, client clientv3.Cluster, operation func(context.Context) error) error {
	ctx, stopTimer := context.WithTimeoutCause(ctx, maintenanceTimeout, fmt.Errorf("the coordinator has not finished within %v; check its disk", maintenanceTimeout))
	defer stopTimer()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(waitForSilence(ctx, client)) }()
	err := operation(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// waitForSilence returns the error of the first failed probe. A probe needs neither a quorum nor the database.
func waitForSilence(ctx context.Context, client clientv3.Cluster) error {
	for ticks := time.Tick(probeTimeout); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		probeCtx, cancel := context.WithTimeout(ctx, livenessTimeout)
		_, err := client.MemberList(probeCtx, clientv3.WithSerializable())
		cancel()
		if err != nil {
			return fmt.Errorf("the coordinator has stopped responding: %w", err)
		}
	}
}
