package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/openai"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GetTenantUsage returns each tenant's usage in the whole cluster.
func (g *Gateway) GetTenantUsage() map[string]tenant.Usage { return g.ledger.GetReportedUsage() }

// QueueStatus describes the turns that wait for capacity.
type QueueStatus struct {
	Count int `json:"count"`
	// LongestSeconds is the wait of the oldest, and Resource what it waits for.
	LongestSeconds float64       `json:"longest_seconds"`
	Resource       wire.Resource `json:"resource,omitempty"`
}

// Add adds the turns of other.
func (s *QueueStatus) Add(other QueueStatus) {
	if s.Count += other.Count; other.LongestSeconds > s.LongestSeconds {
		s.LongestSeconds, s.Resource = other.LongestSeconds, other.Resource
	}
}

// GetQueueStatus returns the sum over all models.
func (g *Gateway) GetQueueStatus() (status QueueStatus) {
	stats, _ := g.queue.ListStats()
	for _, current := range stats {
		status.Add(QueueStatus{Count: current.Count, LongestSeconds: current.LongestWait.Seconds(), Resource: current.Resource})
	}
	return status
}

// ListTenants returns the names of the tenants that have a key or usage, some of them twice.
func (g *Gateway) ListTenants() []string {
	if g.keys == nil {
		return nil
	}
	return slices.AppendSeq(g.keys.ListTenants(), maps.Keys(g.GetTenantUsage()))
}

// ListCellEndpoints returns the etcd endpoints of all cells.
func (g *Gateway) ListCellEndpoints() (endpoints []string) {
	for _, entry := range g.cells.GetTable().Entries {
		endpoints = append(endpoints, entry.Endpoints...)
	}
	return endpoints
}

// ListProblems describes the faults that the gateway's readiness does not show.
func (g *Gateway) ListProblems() (problems []string) {
	problems = g.listStoreProblems()
	if g.keys != nil && g.keys.GetError() != "" {
		problems = append(problems, g.keys.GetError())
	}
	if !g.IsReady() {
		return problems
	}
	readiness := g.getCellReadiness()
	for _, id := range slices.Sorted(maps.Keys(readiness)) {
		if !readiness[id] {
			problems = append(problems, fmt.Sprint("cannot start sessions in ", id))
		}
	}
	return problems
}

// getCellReadiness reports for each active cell whether the gateway can start sessions in it.
func (g *Gateway) getCellReadiness() map[wire.CellID]bool {
	readiness := map[wire.CellID]bool{}
	for _, current := range g.cells.ListCells() {
		if entry, _ := g.cells.GetTable().FindEntry(current.ID); entry.State == cell.Active {
			stats := current.GetStats()
			readiness[current.ID] = stats.IsRegistered && stats.ReadyNodes > 0
		}
	}
	return readiness
}

// DeleteSession deletes the session with key for an operator.
func (g *Gateway) DeleteSession(ctx context.Context, key string) *api.Error {
	tenantName, id := tenant.SplitKey(key)
	if id == "" || len(key) > wire.MaxKeySize {
		return api.NewError(wire.CodeNotFound, "")
	}
	if err := g.service.ActForTenant(ctx, tenantName, func(request *api.Request) *api.Error { return openai.SettleConversations(g.service, request, id) }); err != nil {
		return err
	}
	_, err := g.service.Call(ctx, tenant.Tenant{}, wire.Request{Operation: wire.OperationDelete, Key: key})
	if err == nil {
		g.config.Logger.Info("session deleted by an operator", tenant.DescribeKey(key))
	}
	return err
}
