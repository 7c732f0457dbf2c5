package node

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// watchRetention passes the tenants' idle timeouts to the Host until ctx ends.
func (n *Node) watchRetention(ctx context.Context) {
	var applied []byte
	var wasCurrent bool
	n.config.Directory.WatchRetention(ctx, func(current directory.Retention) {
		isCurrent := len(current.Digests) > 0
		if len(current.Table) == 0 || bytes.Equal(current.Table, applied) && isCurrent == wasCurrent {
			return
		}
		applied, wasCurrent = current.Table, isCurrent
		var table retention.Table
		if err := json.Unmarshal(current.Table, &table); err != nil {
			n.config.Logger.Warn("malformed table of idle timeouts", "error", err)
			return
		}
		options := table.GetOptions()
		n.driver.Update(func(now clock.Monotonic) { n.host.SetIdleTimeouts(now, options, isCurrent) })
	})
}
