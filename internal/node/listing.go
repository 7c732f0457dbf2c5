package node

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/node/session"
)

// pageInterval is the time for which all listings leave the Host alone after each page.
const pageInterval = 500 * time.Microsecond

// GetSession describes the session with key, if the node is its owner or buddy.
func (n *Node) GetSession(key string) (summary session.Summary, exists bool) {
	n.driver.View(func() { summary, exists = n.host.GetSession(key) })
	return summary, exists
}

// GetTenantUsage returns the usage of each named tenant among the owned sessions.
func (n *Node) GetTenantUsage() (usage map[string]tenant.Usage) {
	n.driver.View(func() { usage = n.host.GetTenantUsage() })
	return usage
}

// GetNewSessionLimits returns the reserved memory, and the memory of logs, that new sessions may reach.
func (n *Node) GetNewSessionLimits() (reservedBytes, logBytes int64) {
	n.driver.View(func() { reservedBytes, logBytes = n.host.GetNewSessionLimits() })
	return reservedBytes, logBytes
}

// ListSessions describes, ordered by key, the sessions whose key starts with keyPrefix and of
// which the node is owner or buddy throughout the call. The result is incomplete if ctx ends.
func (n *Node) ListSessions(ctx context.Context, keyPrefix string) []session.Summary {
	summaries := []session.Summary{}
	for cursor := host.FirstPage; cursor != 0 && ctx.Err() == nil; {
		var page []session.Summary
		n.pageMutex.Lock()
		n.driver.View(func() { page, cursor = n.host.ListSessionPage(keyPrefix, cursor) })
		time.Sleep(pageInterval)
		n.pageMutex.Unlock()
		summaries = append(summaries, page...)
	}
	slices.SortFunc(summaries, func(a, b session.Summary) int { return strings.Compare(a.Key, b.Key) })
	return slices.CompactFunc(summaries, func(a, b session.Summary) bool { return a.Key == b.Key })
}
