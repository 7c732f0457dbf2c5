package node

import (
	"context"
	"errors"

	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

func (e *environment) StartStoreJob(job *storage.Job) {
	n := e.node
	go func() {
		ctx, cancel := context.WithTimeout(e.ctx, job.Timeout)
		defer cancel()
		if job.IsLarge() {
			processors.Reserve()
		}
		job.Run(ctx, sessionstore.Store{Bucket: n.config.Store, Concurrency: sessionstore.DefaultConcurrency})
		if job.Err != nil && !errors.Is(job.Err, sessionstore.ErrConflict) && e.ctx.Err() == nil {
			e.storeErrorLog.Do(func() { n.config.Logger.Warn("store error", tenant.DescribeKey(job.GetKey()), "error", job.Err) })
		}
		e.updateHost(func(now clock.Monotonic) { n.host.HandleStoreJob(now, job) })
	}()
}
