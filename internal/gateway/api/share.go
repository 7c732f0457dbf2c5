package api

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The resources of one gateway that its tenants share, with or without quotas.
// journal/tenant-isolation.md has the measurements.
const (
	// bodyMemorySize limits the bodies of all requests in progress.
	bodyMemorySize = 512 << 20
	// One tenant alone can have half of the body and output memory and 7/8 of the connections.
	bodyMemoryRatio = 1
	connectionRatio = 7
	// One part in unsharedConnectionDivisor of the connections is left for refusals and health checks.
	unsharedConnectionDivisor = 16
	// maxTenantProcessors limits a tenant's CPU slots, which are otherwise a quarter of
	// the cores. All tenants together have twice as many.
	maxTenantProcessors = 4
	// backlogWindowSize is the number of batches of past events that a tenant's
	// streams may be fetching at once. Live tokens queue behind no more than these.
	backlogWindowSize = 16

	// The readers of a session beyond readersPerStream count against
	// maxSurplusReaders. A tenant with a streams quota may also have only
	// readersPerStream readers for each of those streams, and at least minReaderLimit.
	readersPerStream  = 4
	maxSurplusReaders = 1000
	minReaderLimit    = 64
)

// sharedPool divides a resource by the dynamic threshold of Choudhury and Hahne: a
// tenant may hold at most ratio times what remains free. So no tenant can exhaust
// the pool, and a tenant that holds little is refused last.
type sharedPool struct {
	ratio int64

	mutex sync.Mutex
	free  int64
}

// poolAccount is one tenant's part of a sharedPool, whose mutex guards it.
type poolAccount struct {
	pool *sharedPool
	held int64
}

func (a *poolAccount) tryAcquire(amount int64) bool {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if a.held+amount > a.pool.ratio*(a.pool.free-amount) {
		return false
	}
	a.held += amount
	a.pool.free -= amount
	return true
}

// acquire is tryAcquire for what the tenant holds already, even if that exceeds its share.
func (a *poolAccount) acquire(amount int64) { a.release(-amount) }

func (a *poolAccount) release(amount int64) {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	a.held -= amount
	a.pool.free += amount
}

// shareTable holds the share of each tenant. It is safe for concurrent use.
type shareTable struct {
	bodyMemory, outputMemory, connections sharedPool
	processorSlots                        chan struct{}
	loadMemory                            *semaphore.Weighted

	mutex  sync.Mutex
	shares map[string]*share
}

// share is one tenant's access to the gateway's resources. Its channels are
// first-in, first-out semaphores.
type share struct {
	bodyMemory, outputMemory, connections poolAccount
	// A request takes one of tenantSlots and then one of gatewaySlots, so the
	// gateway's queue alternates between tenants.
	tenantSlots, gatewaySlots chan struct{}
	backlogWindow             chan struct{}
	sourceWindow, storeWindow *semaphore.Weighted
	loadMemory                *semaphore.Weighted

	mutex sync.Mutex
	// sessionReaders is indexed by session key.
	sessionReaders            map[string]int
	readerCount, surplusCount int64
	// keyCheckTime is the time, in Unix nanoseconds, from which Service.checkNewTurn asks the store again.
	keyCheckTime atomic.Int64
	// restores has the keys of Service.continueRestore.
	restores sync.Map
}

func newShareTable() *shareTable {
	connectionCount := httpstream.GetConnectionLimit()
	return &shareTable{
		bodyMemory:     sharedPool{ratio: bodyMemoryRatio, free: bodyMemorySize},
		outputMemory:   sharedPool{ratio: bodyMemoryRatio, free: getOutputMemorySize()},
		connections:    sharedPool{ratio: connectionRatio, free: connectionCount - connectionCount/unsharedConnectionDivisor},
		processorSlots: make(chan struct{}, 2*min(max(runtime.GOMAXPROCS(0)/4, 1), maxTenantProcessors)),
		loadMemory:     semaphore.NewWeighted(gatewayLoadSize),
		shares:         map[string]*share{},
	}
}

func (t *shareTable) getShare(tenantName string) *share {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shares[tenantName] == nil {
		t.shares[tenantName] = &share{
			bodyMemory:     poolAccount{pool: &t.bodyMemory},
			outputMemory:   poolAccount{pool: &t.outputMemory},
			connections:    poolAccount{pool: &t.connections},
			tenantSlots:    make(chan struct{}, cap(t.processorSlots)/2),
			gatewaySlots:   t.processorSlots,
			backlogWindow:  make(chan struct{}, backlogWindowSize),
			sourceWindow:   semaphore.NewWeighted(maxTenantSourceParts),
			storeWindow:    semaphore.NewWeighted(maxTenantStoreCalls),
			loadMemory:     semaphore.NewWeighted(tenantLoadSize),
			sessionReaders: map[string]int{},
		}
	}
	return t.shares[tenantName]
}

// addReader admits one more reader of the session key, and its connection.
func (s *share) addReader(owner tenant.Tenant, key string) *Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := max(owner.Quota.Streams*readersPerStream, minReaderLimit)
	if owner.Quota.Streams > 0 && s.readerCount >= limit {
		return NewError(CodeQuotaExceeded, fmt.Sprintf("tenant %s has reached its limit of %d readers on this gateway", owner.Name, limit))
	}
	isSurplus := s.sessionReaders[key] >= readersPerStream
	if isSurplus && s.surplusCount >= maxSurplusReaders {
		return NewError(CodeQuotaExceeded, fmt.Sprintf(
			"the tenant has reached its limit on this gateway of %d readers for each session and %d more in all", readersPerStream, maxSurplusReaders))
	}
	if !s.connections.tryAcquire(1) {
		return newConnectionLimitError()
	}
	if isSurplus {
		s.surplusCount++
	}
	s.readerCount++
	s.sessionReaders[key]++
	return nil
}

func (s *share) removeReader(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections.release(1)
	s.readerCount--
	s.sessionReaders[key]--
	if s.sessionReaders[key] >= readersPerStream {
		s.surplusCount--
	} else if s.sessionReaders[key] == 0 {
		delete(s.sessionReaders, key)
	}
}

func newConnectionLimitError() *Error {
	return newCapacityError(wire.ResourceConnections, "the tenant's open requests have used its share of the gateway's file descriptors")
}
