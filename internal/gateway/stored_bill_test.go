package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// silentStore applies the writes of sessions' objects, but confirms none while isSilent holds.
type silentStore struct {
	*gatewaytest.Store
	isSilent, hasApplied atomic.Bool
}

func (s *silentStore) Create(ctx context.Context, key string, data []byte) error {
	err := s.Store.Create(ctx, key, data)
	if s.isSilent.Load() && strings.HasPrefix(key, sessionstore.RootPrefix) {
		s.hasApplied.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}
	return err
}

// TestStoredTurnOfLostNodesIsBilledOnce crashes all nodes between the write of a turn's end and its reply.
func TestStoredTurnOfLostNodesIsBilledOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store := &silentStore{Store: gatewaytest.NewStore()}
	cluster := gatewaytest.StartClusterWithStore(t, store, 3, 20)
	client := newClient(t, cluster.StartGateway(nil))
	restartNodes := func() {
		cluster.CrashNodes("node-0", "node-1", "node-2")
		store.isSilent.Store(false)
		for index := range 3 {
			cluster.StartNode(index, 20)
		}
	}
	continueSession := func(after int) {
		gatewaytest.WaitUntil(t, "the next turn ends", func() bool {
			return strings.Contains(client.startTurn("a", after, 2).readBody(), "event: done")
		})
	}
	response := client.createSession("a", 100).expectStatus(http.StatusOK)
	store.isSilent.Store(true)
	gatewaytest.WaitUntil(t, "the end of the turn is stored", store.hasApplied.Load)
	restartNodes()
	response.readBody()
	continueSession(101)
	waitForBill(t, cluster, 2, 102)

	restartNodes() // These have billed their turn.
	continueSession(104)
	waitForBill(t, cluster, 3, 104)
}

func TestKeyedTurnOfUpgradeIsBilledOnceAfterItsLoss(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartClusterWithStore(t, gatewaytest.NewStore(), 3, 0, func(config *nodeconfig.Config) {
		config.Self.MaxProtocol = wire.KeyedBillProtocolVersion - 1
	})
	client := newKeyedClient(t, cluster.StartGateway(nil))
	response := client.sendRequest("POST /v1/responses", `{"model":"fake","input":"Hi","max_output_tokens":3}`).expectStatus(http.StatusOK)
	response.readBody()
	cluster.CrashNodes("node-0", "node-1", "node-2")
	gatewaytest.WaitUntil(t, "the session is deleted", func() bool {
		deletion := client.sendRequest("DELETE /v1/sessions/"+response.Header.Get("Tandem-Session-Id"), "")
		deletion.readBody()
		return deletion.StatusCode != http.StatusServiceUnavailable
	})
	cluster.WaitForLog(`"msg":"usage","member":"gateway-0"`)
	if bills := cluster.ListBilledTurns(); len(bills) != 1 {
		t.Errorf("the bills are %+v, expected one", bills)
	}
}
