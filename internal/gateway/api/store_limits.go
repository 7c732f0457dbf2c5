package api

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	// The loads in progress read up to tenantLoadSize bytes for a tenant, and gatewayLoadSize for all, and take about three
	// times that. Those below minChargedLoadSize wait for no large one, because maxTenantStoreCalls bounds them.
	tenantLoadSize     = wire.MaxLogSize
	gatewayLoadSize    = 3 * tenantLoadSize
	minChargedLoadSize = 1 << 20
	// maxLoadWait is only a safeguard: each load that a waiting one follows ends unless it has progress.
	maxLoadWait = 10 * time.Minute
	// spaceCheckTimeout is that of a file system's answer. Without one, the write decides.
	spaceCheckTimeout = time.Second
)

// loadReservation is the memory of one storeEnvironment.CallStore.
type loadReservation struct {
	// A load takes its size from the tenant's pool first, so the gateway's queue alternates between tenants.
	pools [2]*semaphore.Weighted
	size  int64
}

// reserveMemory is sessionstore.Store.ReserveMemory.
func (r *loadReservation) reserveMemory(ctx context.Context, size int64) error {
	if size = min(size, tenantLoadSize); size < minChargedLoadSize || size <= r.size {
		return nil
	}
	r.releaseMemory()
	defer objectstore.AllowDelay(ctx, maxLoadWait)()
	if err := r.pools[0].Acquire(ctx, size); err != nil {
		return err
	}
	if err := r.pools[1].Acquire(ctx, size); err != nil {
		r.pools[0].Release(size)
		return err
	}
	r.size = size
	return nil
}

func (r *loadReservation) releaseMemory() {
	if r.size > 0 {
		r.pools[1].Release(r.size)
		r.pools[0].Release(r.size)
		r.size = 0
	}
}

// CheckStoreSpace refuses size further bytes if they would leave the store no room for deletions.
func (s *Service) CheckStoreSpace(parent context.Context, size int) *Error {
	ctx, cancel := context.WithTimeout(parent, spaceCheckTimeout)
	defer cancel()
	if err := s.config.Store.CheckSpace(ctx, int64(size)); errors.Is(err, objectstore.ErrFull) {
		return NewError(wire.CodeStoreUnavailable, "the store's volume is nearly full, so it takes nothing new until sessions are deleted or expire")
	}
	return nil
}
