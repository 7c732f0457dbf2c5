package storesweep

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// A request waits for a count of at most maxCountedObjects, which are ten pages of S3, and for at most countTimeout.
const (
	maxCountedObjects = 10_000
	countTimeout      = 5 * time.Second
)

// Usage enforces the tenants' quotas of stored bytes. It adds this gateway's estimates to the last count, and counts
// again before it refuses. So no estimate causes a refusal, and a delete takes effect at once unless the tenant has more than
// maxCountedObjects. A nil Usage has no limits. It is safe for concurrent use.
type Usage struct {
	bucket objectstore.Bucket

	mutex    sync.Mutex
	summary  *Summary
	accounts map[string]*account
}

// account is one tenant's part of a Usage, whose mutex guards it.
type account struct {
	// The count that started at countedAt has found countedBytes. One that has reached the limit is not repeated before retryAt.
	countedBytes       int64
	countedAt, retryAt time.Time
	// estimatedBytes is what this gateway's turns may have added since its last count.
	estimatedBytes int64
	counts         singleflight.Group
}

// NewUsage returns the Usage of bucket.
func NewUsage(bucket objectstore.Bucket) *Usage {
	return &Usage{bucket: bucket, summary: new(Summary), accounts: map[string]*account{}}
}

func (u *Usage) applySummary(summary *Summary) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.summary = summary
}

// getAccount needs the mutex.
func (u *Usage) getAccount(tenantName string) *account {
	a := u.accounts[tenantName]
	if a == nil {
		a = new(account)
		u.accounts[tenantName] = a
	}
	if u.summary.StartedAt.After(a.countedAt) {
		a.countedBytes, a.countedAt = u.summary.Tenants[tenantName], u.summary.StartedAt
	}
	return a
}

// AddEstimate records that a turn of owner may add size bytes.
func (u *Usage) AddEstimate(owner tenant.Tenant, size int64) {
	if u == nil || owner.StoredBytes == 0 {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.getAccount(owner.Name).estimatedBytes += size
}

// CheckQuota returns an error if owner has reached its limit.
func (u *Usage) CheckQuota(ctx context.Context, owner tenant.Tenant) error {
	if u == nil || owner.StoredBytes == 0 {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	a := u.getAccount(owner.Name)
	if a.countedAt.IsZero() || a.countedBytes+a.estimatedBytes >= owner.StoredBytes && time.Now().After(a.retryAt) {
		u.mutex.Unlock()
		_, _, _ = a.counts.Do("", func() (any, error) { return nil, u.countBytes(ctx, owner) }) // After an error, the last count applies.
		u.mutex.Lock()
	}
	if a.countedBytes >= owner.StoredBytes {
		return fmt.Errorf("tenant %s has %d stored bytes, and its stored-bytes limit is %d; delete responses or sessions, or send store: false", owner.Name, a.countedBytes, owner.StoredBytes)
	}
	return nil
}

func (u *Usage) countBytes(ctx context.Context, owner tenant.Tenant) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), countTimeout)
	defer cancel()
	start, byteCount, objectCount := time.Now(), int64(0), 0
	for object, err := range u.bucket.List(ctx, sessionstore.FormatTenantPrefix(owner.Name)) {
		if err != nil {
			return err
		}
		if byteCount, objectCount = byteCount+object.Size, objectCount+1; objectCount == maxCountedObjects {
			break
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	a := u.getAccount(owner.Name)
	a.estimatedBytes = 0
	if objectCount == maxCountedObjects {
		a.countedBytes, a.countedAt = max(byteCount, a.countedBytes), cmp.Or(a.countedAt, start)
		a.retryAt = time.Now().Add(pauseFactor * time.Since(start))
	} else {
		a.countedBytes, a.countedAt = byteCount, start
	}
	return nil
}
