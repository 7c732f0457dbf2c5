package sim

import (
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

var (
	errStoreTimeout = errors.New("the simulated store has not answered")
	// errAbandoned unwinds a coroutine at the end of its run.
	errAbandoned = errors.New("the run has ended")
)

// simulatedStore models an object store whose requests take time, fail, and take effect after their timeout.
type simulatedStore struct {
	// name is the wire.Member.Store of the members that start.
	name    string
	objects *objectstore.Memory
	// delay is the least one-way delay.
	delay  time.Duration
	faults []storeFault
	// isOff keeps the store from the members that start.
	isOff bool
	// requestCount counts the requests that members have sent.
	requestCount int

	idleHandovers map[idleHandover]bool

	calls []*storeCall
	keys  map[string]*keyModel
}

// storeFault makes requests fail until its end.
type storeFault struct {
	// memberName is the affected member, or empty for all.
	memberName string
	// keyPrefix starts the keys of the affected requests.
	keyPrefix string
	end       time.Duration
	// share of the requests is affected.
	share float64
	// isLost reports that none of those takes effect.
	isLost bool
}

// enableStore gives a store to the members that start from now on.
func (w *world) enableStore(delay time.Duration) {
	w.store = &simulatedStore{name: "simulated", objects: objectstore.NewMemory(), delay: delay, keys: map[string]*keyModel{}, idleHandovers: map[idleHandover]bool{}}
	w.store.objects.Now = w.getWallTime
}

// copyStore returns a backup of the store.
func (w *world) copyStore() *objectstore.Memory {
	backup := objectstore.NewMemory()
	for _, object := range w.listObjects("") {
		data, err := w.store.objects.Get(context.Background(), object.Key)
		backup.Now = func() time.Time { return object.ModTime }
		requireNoError(errors.Join(err, backup.Put(context.Background(), object.Key, data)))
	}
	backup.Now = w.getWallTime
	return backup
}

// idleHandover is the epoch that a move for the store has started between two turns.
type idleHandover struct {
	uid   wire.UID
	epoch uint64
}

// followsIdleHandover takes each event of n, and reports whether its epoch is an idleHandover. That may go to a buddy
// without the blocks, because the owner may never reach the store again.
func (n *node) followsIdleHandover(event telemetry.Event) bool {
	w := n.world
	if w.store == nil {
		return false
	}
	handover := idleHandover{w.directory.records[event.Key].UID, event.Epoch}
	if event.Kind == telemetry.EventReconfigured && event.Cause == telemetry.Cause(planner.ReasonStore) {
		summary, exists := n.host.GetSession(event.Key)
		w.store.idleHandovers[handover] = exists && !summary.Generating
	}
	return w.store.idleHandovers[handover]
}

func (w *world) getWallTime() time.Time { return time.Unix(1e9, 0).Add(w.now) }

// loadStoredSession reads the store without delay.
func (w *world) loadStoredSession(key string) *sessionstore.Session {
	session, err := sessionstore.Store{Bucket: readOnlyBucket{w.store.objects}}.Load(context.Background(), key)
	if err != nil {
		w.failCheck("damaged store", "%v", err)
	}
	return session
}

// readOnlyBucket keeps a check from completing a purge.
type readOnlyBucket struct{ objectstore.Bucket }

func (readOnlyBucket) Put(context.Context, string, []byte) error { return nil }

// coroutine runs a sequential procedure of a process in simulated time.
type coroutine struct {
	process *process
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
	// deadline ends its requests to the store.
	deadline time.Duration
}

// startCoroutine runs procedure at the process's next opportunity.
func (p *process) startCoroutine(procedure func(*coroutine)) {
	c := &coroutine{process: p}
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != any(errAbandoned) {
				panic(cause)
			}
		}()
		c.yield = yield
		procedure(c)
	})
	c.resume, p.world.stopCoroutines = resume, append(p.world.stopCoroutines, stop)
	c.resumeAfter(0)
}

func (c *coroutine) resumeAfter(delay time.Duration) {
	c.process.scheduleInput(delay, localSource, func(clock.Monotonic) { c.resume() })
}

// suspend returns after the next resumeAfter.
func (c *coroutine) suspend() {
	if !c.yield(struct{}{}) {
		panic(errAbandoned)
	}
}

// callStore passes the store to call, whose requests fail after timeout.
func (c *coroutine) callStore(timeout time.Duration, call func(context.Context, sessionstore.Store)) {
	c.deadline = c.process.world.now + timeout
	call(context.Background(), sessionstore.Store{Bucket: &storeConnection{Bucket: c.process.world.store.objects, coroutine: c}})
}

// StartStoreJob implements host.Environment.
func (n *node) StartStoreJob(job *storage.Job) {
	n.startCoroutine(func(c *coroutine) {
		c.callStore(job.Timeout, job.Run)
		n.world.writeTrace("%s completes a store job of %s: %v", n.member.Name, job.GetKey(), job.Err)
		if errors.Is(job.Err, sessionstore.ErrConflict) {
			n.world.counts["store conflicts"]++
		}
		n.host.HandleStoreJob(n.readClock(), job)
	})
}

// storeConnection is the objectstore.Bucket of a coroutine.
type storeConnection struct {
	objectstore.Bucket
	*coroutine
}

// sendRequest returns the result of apply, or an error that says nothing of whether or when apply runs.
func (s *storeConnection) sendRequest(operation, key string, apply func() error) error {
	w, name := s.process.world, s.process.member.Name
	drawDelay := func() time.Duration { return w.store.delay + w.drawOffset(2*w.store.delay) }
	sendDelay, returnDelay, remaining := drawDelay(), drawDelay(), max(s.deadline-w.now, 0)
	isApplied, isAnswered := true, sendDelay+returnDelay <= remaining
	for _, fault := range w.store.faults {
		if w.now < fault.end && (fault.memberName == "" || fault.memberName == name) && strings.HasPrefix(key, fault.keyPrefix) && w.drawBool(fault.share) {
			isApplied, isAnswered = !fault.isLost && w.drawBool(0.6), false
			sendDelay, remaining = w.drawDuration(w.store.delay, 12*time.Second), drawElement(w, remaining, min(remaining, returnDelay))
			w.extendFaults(sendDelay)
		}
	}
	w.store.requestCount++
	var result error
	if isApplied {
		w.scheduleEvent(sendDelay, func() {
			result = apply()
			w.writeTrace("store applies %s %s of %s (answered: %t): %v", operation, key, name, isAnswered, result)
		})
	}
	if !isAnswered {
		w.counts["store timeouts"]++
		s.resumeAfter(remaining)
		s.suspend()
		return errStoreTimeout
	}
	s.resumeAfter(sendDelay + returnDelay)
	s.suspend()
	return result
}

func (s *storeConnection) Get(ctx context.Context, key string) ([]byte, error) {
	var data []byte
	err := s.sendRequest("get", key, func() (err error) {
		data, err = s.Bucket.Get(ctx, key)
		return err
	})
	return data, err
}

func (s *storeConnection) CheckExistence(ctx context.Context, key string) error {
	return s.sendRequest("head", key, func() error { return s.Bucket.CheckExistence(ctx, key) })
}

func (s *storeConnection) Create(ctx context.Context, key string, data []byte) error {
	return s.sendRequest("create", key, func() error { return s.Bucket.Create(ctx, key, data) })
}

func (s *storeConnection) Put(ctx context.Context, key string, data []byte) error {
	return s.sendRequest("put", key, func() error { return s.Bucket.Put(ctx, key, data) })
}

func (s *storeConnection) Delete(ctx context.Context, key string) error {
	return s.sendRequest("delete", key, func() error { return s.Bucket.Delete(ctx, key) })
}

func (s *storeConnection) List(_ context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		var objects []objectstore.Object
		err := s.sendRequest("list", prefix, func() error {
			objects = s.process.world.listObjects(prefix)
			return nil
		})
		if err != nil {
			yield(objectstore.Object{}, err)
			return
		}
		for _, object := range objects {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func (w *world) listObjects(prefix string) (objects []objectstore.Object) {
	for object, err := range w.store.objects.List(context.Background(), prefix) {
		requireNoError(err)
		objects = append(objects, object)
	}
	return objects
}
