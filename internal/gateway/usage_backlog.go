package gateway

import (
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
)

// usageBacklogInterval is the pause between two attempts to move a cell's backlog, and usageBacklogTimeout limits each.
const usageBacklogInterval, usageBacklogTimeout = 5 * time.Second, time.Minute

// moveUsageBacklog stores the usage records that nodes have left in the cell's directory, until ctx ends.
func (o *cellObserver) moveUsageBacklog(ctx context.Context, client *directory.Client) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(usageBacklogInterval):
		}
		if o.sweeper.view.Load().isElected {
			attempt, cancel := context.WithTimeout(ctx, usageBacklogTimeout)
			_ = client.MoveUsageBacklog(attempt, o.gateway.config.Store.Put) // The status reports an outage of either.
			cancel()
		}
	}
}
