package gateway

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// usageReport is what one node last published.
type usageReport struct {
	encoded []byte
	tenants map[string]tenant.Report
}

// countRunningTurns returns those of each tenant that has any, as the nodes have reported them.
func (g *Gateway) countRunningTurns() map[string]int {
	counts := map[string]int{}
	for name, usage := range g.ledger.GetReportedUsage() {
		if usage.Streams > 0 {
			counts[name] = int(usage.Streams)
		}
	}
	return counts
}

// watchUsage feeds the usage reports of one cell's nodes to the ledger until ctx ends. It
// decodes only the reports that changed.
func (g *Gateway) watchUsage(ctx context.Context, client *directory.Client) {
	reports := map[wire.MemberID]usageReport{}
	defer func() {
		for _, report := range reports {
			g.ledger.ReplaceReport(report.tenants, nil)
		}
	}()
	client.WatchUsage(ctx, func(published map[wire.MemberID][]byte) {
		for id, previous := range reports {
			if _, exists := published[id]; !exists {
				g.ledger.ReplaceReport(previous.tenants, nil)
				delete(reports, id)
			}
		}
		for id, encoded := range published {
			if bytes.Equal(encoded, reports[id].encoded) {
				continue
			}
			next := usageReport{encoded: encoded}
			if err := json.Unmarshal(encoded, &next.tenants); err != nil {
				g.config.Logger.Warn("malformed usage report", "member", id, "error", err)
			}
			g.ledger.ReplaceReport(reports[id].tenants, next.tenants)
			reports[id] = next
		}
	})
}
