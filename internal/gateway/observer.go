package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/gateway/cellpool"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// cellObserver implements cellpool.Observer.
type cellObserver struct {
	gateway *Gateway
	cell    *cellpool.Cell
	sweeper *sweeper
	losses  lossTracker // guarded by the cell's lock
	// nodeNames holds the nodes of the last call of SetMembers.
	nodeNames map[wire.MemberID]string
}

func (g *Gateway) newCellObserver(cell *cellpool.Cell) cellpool.Observer {
	return &cellObserver{gateway: g, cell: cell, sweeper: newSweeper(g, cell)}
}

func (o *cellObserver) Run(ctx context.Context, client *directory.Client) {
	var group sync.WaitGroup
	var validUntil atomic.Pointer[time.Time]
	group.Go(func() {
		o.gateway.maintainRegistration(ctx, client, func(registration wire.Registration, expiryTime time.Time) {
			if registration == 0 { // The directory may have been restored.
				o.gateway.requestResidencyCheck()
			}
			validUntil.Store(&expiryTime)
			o.cell.SetRegistration(registration, expiryTime)
		})
	})
	group.Go(func() { o.recordOutages(ctx, client, &validUntil) })
	group.Go(func() { o.sweeper.run(ctx, client) })
	group.Go(func() { o.gateway.followRetention(ctx, client, o.cell.ID) })
	if o.gateway.config.Store != nil {
		group.Go(func() { o.moveUsageBacklog(ctx, client) })
	}
	if o.gateway.keys != nil {
		group.Go(func() { o.gateway.watchUsage(ctx, client) })
	}
	group.Wait()
	o.gateway.requestResidencyCheck() // The cell has been removed or has another directory.
}

// recordOutages asks etcd for its quorum only while the renewal of the registration that expires at validUntil is overdue.
func (o *cellObserver) recordOutages(ctx context.Context, client *directory.Client, validUntil *atomic.Pointer[time.Time]) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wire.RenewalInterval):
		}
		expiryTime := validUntil.Load()
		if expiryTime == nil {
			continue
		}
		renewalTime := expiryTime.Add(-wire.RegistrationTTL)
		if time.Since(renewalTime) > 2*wire.RenewalInterval && client.CheckQuorum(ctx) != nil && ctx.Err() == nil {
			o.gateway.history.Record(history.Event{Kind: history.Outage, Cause: "no_quorum", Peer: o.cell.ID.String(), Seconds: time.Since(renewalTime).Seconds()})
		}
	}
}

func (o *cellObserver) SetMembers(members []*wire.Member) {
	o.sweeper.setMembers(members)
	nodeNames := map[wire.MemberID]string{}
	for _, member := range members {
		if member.Kind == wire.KindNode {
			nodeNames[member.ID] = member.Name
		}
	}
	for id, name := range o.nodeNames {
		if _, isRegistered := nodeNames[id]; !isRegistered {
			o.gateway.history.Record(history.Event{Kind: history.Departure, Peer: name})
		}
	}
	o.nodeNames = nodeNames
}

func (o *cellObserver) ReportPause(key string, epoch uint64, pause time.Duration) {
	o.gateway.pauses.Observe(pause.Seconds())
	o.gateway.history.Record(history.Event{Kind: history.Pause, Seconds: pause.Seconds(), Key: key, Epoch: epoch})
	if epoch != 0 { // Logging can block, and the cell's lock is held.
		go o.gateway.config.Logger.Info("stream resumed", tenant.DescribeKey(key), "epoch", epoch, "pause", pause)
	}
}

func (o *cellObserver) ReportStall(key string) {
	o.gateway.stalls.Inc()
	o.gateway.history.Record(history.Event{Kind: history.Stall, Key: key})
}

func (o *cellObserver) ReportLoss(key string) {
	o.gateway.history.Record(history.Event{Kind: history.GetLossKind(key), Cause: string(wire.CodeSessionLost), Key: key})
}

func (o *cellObserver) ObserveResult(request *wire.DirectoryRequest, result *wire.DirectoryResult) {
	isLoss := o.losses.observeResult(o.gateway.config.Self.ID, request, result)
	if !isLoss {
		return
	}
	event := history.Event{Kind: history.GetLossKind(request.Key), Cause: string(result.Record.Failure), Key: request.Key, Epoch: result.Record.Epoch}
	go func() {
		if event.Kind != history.Failure || !o.gateway.isKeptInStore(context.Background(), event.Key) {
			o.gateway.history.Record(event)
		}
	}()
}
