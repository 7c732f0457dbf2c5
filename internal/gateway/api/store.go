package api

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/caldera-inference/tandem/internal/gateway/cellpool"
	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/gateway/storerouter"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

const (
	// storeTimeout limits how long one load or change of a stored session may be without progress.
	storeTimeout = 7500 * time.Millisecond
	// finishTimeout replaces it for the error of a stream.
	finishTimeout = 2 * time.Second
	// After a check of an idempotency key has exceeded keyCheckTimeout, there is none for keyCheckPause.
	keyCheckTimeout, keyCheckPause = 500 * time.Millisecond, 10 * time.Second
	// maxTenantStoreCalls of one tenant's loads and changes run at once.
	maxTenantStoreCalls = 64
)

// storeEnvironment implements storerouter.Environment.
type storeEnvironment struct {
	*cellpool.Pool
	service *Service
	key     string
	handler cellpool.Handler
	timeout time.Duration
}

func (s *Service) newStoreEnvironment(key string, handler cellpool.Handler) storeEnvironment {
	return storeEnvironment{s.config.Cells, s, key, handler, storeTimeout}
}

func (e storeEnvironment) RouteToCell(ctx context.Context, request wire.Request) *wire.Reply {
	return e.Call(ctx, request, e.handler)
}

func (e storeEnvironment) CallStore(parent context.Context, call func(context.Context, sessionstore.Store) error) error {
	ctx, cancel := objectstore.WithStallTimeout(parent, e.timeout)
	defer cancel()
	tenantName, _ := tenant.SplitKey(e.key)
	share := e.service.shares.getShare(tenantName)
	window := share.storeWindow
	if err := window.Acquire(ctx, 1); err != nil {
		return err
	}
	defer window.Release(1)
	memory := loadReservation{pools: [2]*semaphore.Weighted{share.loadMemory, e.service.shares.loadMemory}}
	defer memory.releaseMemory()
	err := call(ctx, sessionstore.Store{Bucket: e.service.config.Store, Concurrency: sessionstore.DefaultConcurrency, ReserveMemory: memory.reserveMemory})
	if errors.Is(err, sessionstore.ErrCorrupt) {
		e.service.config.Logger.Error("stored session is damaged", tenant.DescribeKey(e.key), "error", err)
	}
	return err
}

func (storeEnvironment) GetTime() time.Time { return time.Now() }

// routeOperation returns the reply of a cell or of the store. Any events go to c.
func (c *Call) routeOperation(ctx context.Context, operation wire.Request) *wire.Reply {
	s, handler := c.service, (*callHandler)(c)
	tenantName, _ := tenant.SplitKey(operation.Key)
	operation.IdleTimeout = s.config.Keys.GetKeys().GetIdleTimeout(tenantName)
	if s.config.Store == nil {
		reply := s.config.Cells.Call(ctx, operation, handler)
		if reply.Code == wire.CodeNameStored { // Only a gateway with the store can continue that chain.
			return &wire.Reply{Code: wire.CodeStoreUnavailable, Message: "this id has been used in the store, and this gateway has no --store"}
		}
		return reply
	}
	result := s.routeThroughStore(ctx, &operation, handler)
	if result.Session != nil && c.hasEvents {
		startStoredStream(handler, result.Reply, &result.Session.Log, operation.After)
	}
	return result.Reply
}

// routeThroughStore loads a session only once for a request that refers to many of its turns.
func (s *Service) routeThroughStore(ctx context.Context, operation *wire.Request, handler cellpool.Handler) storerouter.Result {
	loaded := &getRequest(ctx).storedSession
	if session := loaded.Load(); session != nil {
		if result, isAnswered := storerouter.ReadFinishedTurn(operation, session); isAnswered {
			return result
		}
	}
	if refusal := s.checkNewTurn(ctx, operation); refusal != nil {
		return storerouter.Result{Reply: &wire.Reply{Code: refusal.Code, Message: refusal.Message}}
	}
	result := storerouter.Route(ctx, s.newStoreEnvironment(operation.Key, handler), *operation)
	if result.Code != wire.CodeOK && operation.Lifetime.IsStored() && !operation.KeyIsNew && errors.Is(context.Cause(ctx), queue.ErrTimeout) {
		s.continueRestore(operation.Key)
	}
	if result.Session != nil {
		loaded.Store(result.Session)
	}
	return result
}

// checkNewTurn refuses a stored turn for which the store has no room, and an unstored one whose idempotency key is that
// of a session in the store. An unstored turn proceeds unless the store answers in time.
func (s *Service) checkNewTurn(parent context.Context, operation *wire.Request) *Error {
	tenantName, _ := tenant.SplitKey(operation.Key)
	switch keyCheckTime := &s.shares.getShare(tenantName).keyCheckTime; {
	case operation.Operation >= wire.OperationRead:
	case operation.Lifetime.IsStored():
		return s.CheckStoreSpace(parent, len(operation.Source)+len(operation.Parameters)+wire.TokenSize*len(operation.Input))
	case operation.Lifetime == wire.LifetimeReplayable && time.Now().UnixNano() >= keyCheckTime.Load():
		ctx, cancel := context.WithTimeout(parent, keyCheckTimeout)
		defer cancel()
		isTaken := storerouter.IsKeyOnlyStored(ctx, s.newStoreEnvironment(operation.Key, nil), operation.Key)
		if isTaken {
			return NewError(wire.CodeConflict, "a session with this id was created by a different request")
		}
		if ctx.Err() != nil && parent.Err() == nil {
			keyCheckTime.Store(time.Now().Add(keyCheckPause).UnixNano())
		}
	}
	return nil
}

// AreHomesAvailable reports whether a session with key could be created or restored now.
func (s *Service) AreHomesAvailable(key string) bool { return s.config.Cells.AreHomesAvailable(key) }

// continueRestore follows a turn whose time has ended, perhaps during a slow restore. The client's retry then finds the
// session resident.
func (s *Service) continueRestore(key string) {
	tenantName, _ := tenant.SplitKey(key)
	restores := &s.shares.getShare(tenantName).restores
	if _, isRunning := restores.LoadOrStore(key, nil); !isRunning {
		go func() {
			defer restores.Delete(key)
			storerouter.Restore(s.serving, s.newStoreEnvironment(key, nil), key)
		}()
	}
}

// Restore is storerouter.Restore.
func (s *Service) Restore(ctx context.Context, key string) {
	if !s.AreHomesAvailable(key) {
		return
	}
	if slot := &getRequest(ctx).slot; slot.release() {
		defer slot.acquire(context.WithoutCancel(ctx))
	}
	storerouter.Restore(ctx, s.newStoreEnvironment(key, nil), key)
}

// Branch is storerouter.Branch for sessions of owner.
func (s *Service) Branch(ctx context.Context, owner tenant.Tenant, source wire.Request, key string) (*wire.Reply, *Error) {
	if s.config.Store == nil {
		return nil, NewError(wire.CodeInvalidRequest, "a branch needs a cluster with --store")
	}
	getRequest(ctx).slot.release()
	if err := s.config.StoredUsage.CheckQuota(ctx, owner); err != nil {
		return nil, NewError(CodeQuotaExceeded, err.Error())
	}
	if refusal := s.CheckStoreSpace(ctx, 0); refusal != nil {
		return nil, refusal
	}
	reply := storerouter.Branch(ctx, s.newStoreEnvironment(key, nil), source, key, wire.UID(rand.Uint64()|1)).Reply
	if reply.Code != wire.CodeOK {
		return nil, NewError(reply.Code, reply.Message)
	}
	s.config.StoredUsage.AddEstimate(owner, int64(reply.Status.ContextTokens)*logBytesPerToken+turnOverheadBytes)
	return reply, nil
}

// storedStream is the eventStream of a finished turn from the store. It holds back the done event until the
// consumer has taken the tokens, so that the call counts as a reader for as long as it keeps them in memory.
type storedStream struct {
	// mutex takes the place of a cell's lock.
	mutex   sync.Mutex
	handler *callHandler
	doneID  uint64
	// done is nil once the call has ended.
	done *wire.Entry
}

// readStoredEvents returns the rest of the finished turn that has event after+1.
func readStoredEvents(log *sessionlog.Log, after uint64) (tokens router.Backlog, done *wire.Entry) {
	turn := log.FindTurn(after)
	done = &wire.Entry{Kind: wire.EntryDone, Done: log.ReadDone(turn)}
	done.Done.State = bytes.Clone(log.ReadDoneState(turn))
	tokens = router.Backlog{FirstID: after + 1, TokenCount: turn.DoneID - 1 - after}
	if tokens.TokenCount > 0 {
		tokens.Entries, _ = log.ReadEvents(after, turn.DoneID-1, wire.MaxLogSize)
	}
	return tokens, done
}

// endsResidency reports whether a stream's error may only mean that its session has left the nodes.
func endsResidency(code wire.Code) bool {
	return code == wire.CodeSessionDeleted || code == wire.CodeSessionUnavailable || code == wire.CodeSessionLost || code == wire.CodeProtectionLost
}

// finishFromStore gives the call the result of storerouter.FinishStream.
func (c *Call) finishFromStore(cursor uint64, code wire.Code, message string) {
	environment := c.service.newStoreEnvironment(c.Reply.Key, nil)
	environment.timeout = finishTimeout
	result := storerouter.FinishStream(c.service.serving, environment, c.Reply, cursor, &wire.Reply{Code: code, Message: message})
	handler := (*callHandler)(c)
	if result.Session == nil {
		c.endEvents(func() { handler.endWithError(result.Code, result.Message) })
		return
	}
	tokens, done := readStoredEvents(&result.Session.Log, cursor)
	c.endEvents(func() {
		handler.HandleBacklog(tokens)
		handler.HandleEvent(result.Turn.DoneID, done)
	})
}

// startStoredStream gives handler reply, and the events that follow the event after.
func startStoredStream(handler *callHandler, reply *wire.Reply, log *sessionlog.Log, after uint64) {
	backlog, done := readStoredEvents(log, after)
	stream := &storedStream{handler: handler, doneID: reply.Turn.DoneID, done: done}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	handler.events = stream
	handler.HandleReply(reply)
	handler.HandleBacklog(backlog)
}

func (*storedStream) Pause() {}

func (s *storedStream) Resume(_ bool, isOutdated func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if done := s.done; done != nil && !isOutdated() {
		s.done = nil
		s.handler.HandleEvent(s.doneID, done)
	}
}

func (s *storedStream) Close(onClose func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.done = nil
	onClose()
}
