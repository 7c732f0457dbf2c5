package gateway_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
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

func TestLargeSessionIsRestoredFromASlowStore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store, events := &slowStore{Bucket: objectstore.NewMemory()}, predictEvents(t, testPrompt, 3, 3)
	cluster := gatewaytest.StartClusterWithStore(t, store, 2, 0, evictAtOnce)
	c := storedCluster{Cluster: cluster, testClient: newClient(t, cluster.StartGateway(nil))}
	c.createSession("a", 3).readBody()
	c.waitForEviction()
	store.readSeconds.Store(10)
	c.startTurn("a", 4, 3).expectEvents(joinEvents(events[4:]))
}
