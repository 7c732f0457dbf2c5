package gateway

import (
	"context"
	"sync"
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
}

func (g *Gateway) newCellObserver(cell *cellpool.Cell) cellpool.Observer {
	return &cellObserver{gateway: g, cell: cell, sweeper: newSweeper(&g.config, cell, &g.sweptLossCount)}
}

func (o *cellObserver) Run(ctx context.Context, client *directory.Client) {
	var group sync.WaitGroup
	group.Go(func() { o.gateway.maintainRegistration(ctx, client, o.cell.SetRegistration) })
	group.Go(func() { o.sweeper.run(ctx, client) })
	if o.gateway.keys != nil {
		group.Go(func() { o.gateway.watchUsage(ctx, client) })
	}
	group.Wait()
}

func (o *cellObserver) SetMembers(members []*wire.Member) { o.sweeper.setMembers(members) }

func (o *cellObserver) ReportPause(key string, epoch uint64, pause time.Duration) {
	o.gateway.pauses.Observe(pause.Seconds())
	o.gateway.history.Record(history.Event{Kind: history.Pause, Seconds: pause.Seconds(), Key: key, Epoch: epoch})
	// Logging can block, and the cell's lock is held.
	go o.gateway.config.Logger.Info("stream resumed", tenant.DescribeKey(key), "epoch", epoch, "pause", pause)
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
	if isLoss {
		o.gateway.history.Record(history.Event{Kind: history.GetLossKind(request.Key), Cause: string(result.Record.Failure), Key: request.Key, Epoch: result.Record.Epoch})
	}
}
