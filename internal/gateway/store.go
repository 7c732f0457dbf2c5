package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/caldera-inference/tandem/internal/gateway/storesweep"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// StoreStatus is a gateway's view of its store.
type StoreStatus struct {
	Name        string `json:"name"`
	IsAvailable bool   `json:"available"`
	// The sweep that started at SweptAt has counted the sessions' objects.
	SweptAt     time.Time `json:"swept_at,omitzero"`
	ObjectCount int       `json:"objects"`
	Bytes       int64     `json:"bytes"`
}

// GetStoreStatus returns nil without a store.
func (g *Gateway) GetStoreStatus() *StoreStatus {
	if g.storeRunner == nil {
		return nil
	}
	summary := g.storeRunner.GetSummary()
	status := &StoreStatus{Name: g.config.Self.Store, IsAvailable: g.storeRunner.IsStoreAvailable(), SweptAt: summary.StartedAt, ObjectCount: summary.ObjectCount}
	for _, size := range summary.Tenants {
		status.Bytes += size
	}
	return status
}

// ListStoredSessions is storesweep.ListSessions.
func (g *Gateway) ListStoredSessions(ctx context.Context, tenantName string, shard int) (map[string]int64, error) {
	if g.config.Store == nil {
		return nil, errors.New("the gateway has no --store")
	}
	return storesweep.ListSessions(ctx, g.config.Store, tenantName, shard)
}

func (g *Gateway) newStoreRunner(usage *storesweep.Usage) *storesweep.Runner {
	runner := storesweep.NewRunner(storesweep.Config{
		Bucket: g.config.Store, ResidentTimeout: g.config.ResidentTimeout,
		Retention: g.retention, CheckSession: g.checkStoredSession, Logger: g.config.Logger,
	}, usage)
	addGauge := func(name, help string, getValue func(*StoreStatus) int64) {
		promauto.With(g.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help},
			func() float64 { return float64(getValue(g.GetStoreStatus())) })
	}
	addGauge("store_up", "1 while the store answers the gateway, otherwise 0.", func(status *StoreStatus) int64 { return map[bool]int64{true: 1}[status.IsAvailable] })
	addGauge("store_agreed", "1 while all members have this gateway's store, otherwise 0.", func(*StoreStatus) int64 {
		problem, _ := g.storeMismatch.Load().(string)
		return map[bool]int64{true: 1}[problem == ""]
	})
	addGauge("store_objects", "Objects of sessions in the store, as of the last sweep.", func(status *StoreStatus) int64 { return int64(status.ObjectCount) })
	addGauge("store_bytes", "Size of those objects.", func(status *StoreStatus) int64 { return status.Bytes })
	addGauge("store_sweep_timestamp_seconds", "Start of the last sweep of the store, or 0.", func(status *StoreStatus) int64 { return max(status.SweptAt.Unix(), 0) })
	return runner
}

// checkStoredSession is storesweep.Config.CheckSession. The status request does that work.
func (g *Gateway) checkStoredSession(ctx context.Context, key string, isDamaged bool) error {
	request := wire.Request{Operation: wire.OperationStatus, Key: key, IsSweep: true}
	_, err := g.service.Call(ctx, tenant.Tenant{}, request)
	if isDamaged && err != nil && err.Code == wire.CodeStoreCorrupt {
		request.Operation = wire.OperationDelete
		_, err = g.service.Call(ctx, tenant.Tenant{}, request)
	}
	if err != nil && err.Retryable {
		return err
	}
	return nil
}

func (g *Gateway) requestResidencyCheck() {
	if g.storeRunner != nil {
		g.storeRunner.RequestResidencyCheck()
	}
}

// isKeptInStore reports whether a session that has lost its nodes was idle, and so has lost nothing.
func (g *Gateway) isKeptInStore(ctx context.Context, key string) bool {
	if g.config.Store == nil {
		return false
	}
	_, err := g.service.Call(ctx, tenant.Tenant{}, wire.Request{Operation: wire.OperationStatus, Key: key, IsSweep: true})
	return err == nil
}

// observeStoreMembers elects the sweeper, and looks for a member that keeps the nodes from storing.
func (g *Gateway) observeStoreMembers(members []*wire.Member) {
	self := &g.config.Self
	if g.storeRunner != nil {
		g.storeGuard.SetMembers(members)
		g.storeRunner.SetElected(!slices.ContainsFunc(members, func(member *wire.Member) bool {
			return member.Kind == wire.KindGateway && member.Store == self.Store && member.ID < self.ID
		}))
	}
	var problem string
	if index := slices.IndexFunc(members, func(member *wire.Member) bool { return member.Store != self.Store }); index >= 0 && self.Store != "" {
		problem = fmt.Sprintf("sessions are not being stored: this gateway has --store %s, but %s has %s", self.Store, members[index].Name, cmp.Or(members[index].Store, "none"))
	}
	g.storeMismatch.Store(problem)
}

func (g *Gateway) listStoreProblems() (problems []string) {
	if g.storeRunner != nil {
		problems = g.storeRunner.ListProblems()
		if refusal := g.service.CheckStoreSpace(context.Background(), 0); refusal != nil {
			problems = append(problems, refusal.Message)
		}
	}
	if problem, _ := g.storeMismatch.Load().(string); problem != "" {
		problems = append(problems, problem)
	}
	return problems
}
