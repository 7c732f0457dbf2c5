package node

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// usageRepeatPeriod is how long after a failed write usage is published even
	// if unchanged. That write may still be applied, over a later one.
	usageRepeatPeriod = 10 * time.Second
	usageTimeout      = time.Second
)

// publishUsage keeps the tenants' usage of this node in the directory, where
// gateways sum it to enforce quotas.
func (n *Node) publishUsage(ctx context.Context) {
	var (
		published    map[string]tenant.Report
		registration wire.Registration
		repeatUntil  time.Time
	)
	for interval := tenant.GetReportInterval(0); waitForInterval(ctx, interval); {
		var usage map[string]tenant.Report
		n.driver.View(func() {
			n.host.SetUsageQueueFull(n.events.usage.IsFull())
			usage = n.collectUsage()
			interval = tenant.GetReportInterval(n.memberCount)
			if n.registration != registration {
				registration, published = n.registration, nil // Usage ends with its registration.
			}
		})
		if registration == 0 {
			continue
		}
		if maps.EqualFunc(usage, published, tenant.Report.Equal) && time.Now().After(repeatUntil) {
			continue
		}
		if published = usage; n.writeUsage(ctx, registration, usage) != nil {
			repeatUntil = time.Now().Add(interval + usageRepeatPeriod)
		}
	}
}

func (n *Node) writeUsage(ctx context.Context, registration wire.Registration, usage map[string]tenant.Report) error {
	encoded, err := json.Marshal(usage)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	return n.config.Directory.PublishUsage(ctx, n.config.Session.Self.ID, registration, encoded)
}

// collectUsage requires the driver's lock.
func (n *Node) collectUsage() map[string]tenant.Report {
	reports := map[string]tenant.Report{}
	for name, usage := range n.host.GetTenantUsage() {
		if expiry, exists := n.host.FindNextExpiry(name); exists {
			usage.NextExpiry = n.driver.GetWallTime(expiry).Unix() + 1
		}
		reports[name] = tenant.Report{Usage: usage, Turns: n.host.GetTurnUsage(name)}
	}
	return reports
}
