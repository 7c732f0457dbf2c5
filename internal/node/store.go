package node

import (
	"errors"

	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// CheckStore returns an error while the node's store is not the gateways' one.
func (n *Node) CheckStore() error {
	if n.storeGuard == nil {
		return nil
	}
	return n.storeGuard.GetProblem()
}

func (n *Node) updateStoreProblem() {
	n.driver.Update(func(now clock.Monotonic) { n.host.SetStoreCopy(now, n.CheckStore() != nil) })
}

func (e *environment) StartStoreJob(job *storage.Job) {
	n := e.node
	go func() {
		ctx, cancel := objectstore.WithStallTimeout(e.ctx, job.Timeout)
		defer cancel()
		if job.IsLarge() {
			processors.Reserve()
		}
		job.Run(ctx, sessionstore.Store{Bucket: n.storeGuard, Concurrency: sessionstore.DefaultConcurrency})
		if job.Err != nil && !errors.Is(job.Err, sessionstore.ErrConflict) && e.ctx.Err() == nil {
			e.storeErrorLog.Do(func() { n.config.Logger.Warn("store error", tenant.DescribeKey(job.GetKey()), "error", job.Err) })
		}
		e.updateHost(func(now clock.Monotonic) { n.host.HandleStoreJob(now, job) })
	}()
}
