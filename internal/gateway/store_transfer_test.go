package gateway_test

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// slowStore takes readSeconds for each read of a session's object, and has progress throughout.
type slowStore struct {
	objectstore.Bucket
	readSeconds atomic.Int64
}

func (s *slowStore) Get(ctx context.Context, key string) ([]byte, error) {
	for count := s.readSeconds.Load(); count > 0 && strings.HasPrefix(key, sessionstore.RootPrefix); count-- {
		time.Sleep(time.Second)
		objectstore.ReportProgress(ctx)
	}
	return s.Bucket.Get(ctx, key)
}

// startWithEvictedSession returns a cluster whose session "a" has 4 events, and has left the nodes.
func startWithEvictedSession(t *testing.T, store objectstore.Bucket, configure func(*gateway.Config)) storedCluster {
	cluster := gatewaytest.StartClusterWithStore(t, store, 2, 0, evictAtOnce)
	c := storedCluster{Cluster: cluster, testClient: newClient(t, cluster.StartGateway(configure))}
	c.createSession("a", 3).readBody()
	c.waitForEviction()
	return c
}

func TestLargeSessionIsRestoredFromASlowStore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store, events := &slowStore{Bucket: objectstore.NewMemory()}, predictEvents(t, testPrompt, 3, 3)
	c := startWithEvictedSession(t, store, nil)
	store.readSeconds.Store(10)
	c.startTurn("a", 4, 3).expectEvents(joinEvents(events[4:]))
}

func TestRestoreContinuesAfterTheQueueTimeout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store := &slowStore{Bucket: objectstore.NewMemory()}
	c := startWithEvictedSession(t, store, func(config *gateway.Config) { config.QueueTimeout = time.Second })
	store.readSeconds.Store(12)
	c.startTurn("a", 4, 3).expectStatus(http.StatusServiceUnavailable)
	store.readSeconds.Store(1)
	c.WaitForLog(`"msg":"session restored"`)
}

// largeStore lists each object with the size of a full log, and counts the reads of the last one that overlap.
type largeStore struct {
	objectstore.Bucket
	isLarge                 atomic.Bool
	readCount, overlapCount atomic.Int64
}

func (s *largeStore) List(ctx context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		for object, err := range s.Bucket.List(ctx, prefix) {
			if s.isLarge.Load() {
				object.Size = wire.MaxLogSize
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

func (s *largeStore) Get(ctx context.Context, key string) ([]byte, error) {
	if s.isLarge.Load() && key == sessionstore.FormatObjectKey("/a", 1) {
		s.overlapCount.Add(s.readCount.Add(1) - 1)
		defer s.readCount.Add(-1)
		time.Sleep(10 * time.Millisecond)
	}
	return s.Bucket.Get(ctx, key)
}

func TestTenantLoadsOneLargeSessionAtATime(t *testing.T) {
	t.Parallel()
	store := &largeStore{Bucket: objectstore.NewMemory()}
	c := startWithEvictedSession(t, store, nil)
	store.isLarge.Store(true)
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() { c.sendRequest("GET /v1/sessions/a", "").expectStatus(http.StatusOK).readBody() })
	}
	if group.Wait(); store.overlapCount.Load() > 0 {
		t.Errorf("%d loads have overlapped", store.overlapCount.Load())
	}
}

// fullStore reports ErrFull while isFull is set.
type fullStore struct {
	objectstore.Bucket
	isFull atomic.Bool
}

func (s *fullStore) CheckSpace(context.Context, int64) error {
	if s.isFull.Load() {
		return objectstore.ErrFull
	}
	return nil
}

func TestNearlyFullStoreTakesOnlyDeletions(t *testing.T) {
	t.Parallel()
	store := &fullStore{Bucket: objectstore.NewMemory()}
	c := startWithEvictedSession(t, store, nil)
	store.isFull.Store(true)
	for route, body := range map[string]string{
		"POST /v1/responses": formatResponseBody("fake", "Hi", ""), "POST /v1/conversations": "{}", "POST /v1/sessions/a/branch": `{"after":4}`,
	} {
		c.expectErrorCode(route, body, http.StatusServiceUnavailable, "store_unavailable")
	}
	c.sendRequest("POST /v1/completions", fmt.Sprintf(`{"model":"fake","max_tokens":3,"prompt":%q}`, testPrompt)).expectStatus(http.StatusOK).readBody()
	c.sendRequest("DELETE /v1/sessions/a", "").expectStatus(http.StatusNoContent)
}

func TestBranchAtATurnThatARestoredStoreLacks(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	c := startStoredCluster(t, store, 2, 0)
	c.createSession("a", 3).readBody()
	c.startTurn("a", 4, 3).readBody()
	for _, sequence := range []uint64{4, 3} {
		if err := store.Delete(t.Context(), sessionstore.FormatObjectKey("/a", sequence)); err != nil {
			t.Fatal(err)
		}
	}
	var violations []string
	if branch := c.sendRequest("POST /v1/sessions/a/branch", `{"after":8}`); branch.StatusCode != http.StatusOK {
		violations = append(violations, branch.readBody())
	}
	knownissue.Issue{Violation: "the store does not have event 8"}.CheckViolations(t, violations...)
}
