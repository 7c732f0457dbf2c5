package gateway_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// usageRefusingStore fails the writes of usage records while isRefusing is set.
type usageRefusingStore struct {
	*gatewaytest.Store
	isRefusing atomic.Bool
}

func (s *usageRefusingStore) Put(ctx context.Context, key string, data []byte) error {
	if s.isRefusing.Load() && strings.HasPrefix(key, usage.ArchivePrefix) {
		return errors.New("the credentials have expired")
	}
	return s.Store.Put(ctx, key, data)
}

func TestUsageRecordsOutliveNodesThatExitDuringOutage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store := &usageRefusingStore{Store: gatewaytest.NewStore()}
	store.isRefusing.Store(true)
	cluster := gatewaytest.StartClusterWithStore(t, store, 2, 0)
	newClient(t, cluster.StartGateway(nil)).createSession("a", 3).expectStatus(http.StatusOK).readBody()
	cluster.WaitForLog(`"msg":"usage"`)
	cluster.CrashNodes("node-0", "node-1")
	cluster.WaitForLog("a gateway will store the remaining usage records")
	store.isRefusing.Store(false)
	gatewaytest.WaitUntil(t, "the directory has no backlog", func() bool {
		return cluster.Directory.MoveUsageBacklog(t.Context(), func(context.Context, string, []byte) error { return errors.ErrUnsupported }) == nil
	})
	var period usage.Period
	if err := period.ReadArchive(t.Context(), store); err != nil || len(period.ListLines()) != 1 {
		t.Errorf("the store has the records %v (error %v), expected one", period.ListLines(), err)
	}
}
