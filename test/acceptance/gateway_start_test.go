package acceptance

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// TestStartingGatewayKeepsIDsUnique sends creates with IDs that are in use to a gateway as it starts.
func TestStartingGatewayKeepsIDsUnique(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--cells 2 --nodes 4 --gateways 2 --block-size 256")
	sessions, gateway := c.createIdleSessions(16, 10), c.Gateways[1]
	for round := 0; round < 40 && !t.Failed(); round++ {
		c.sendSignal(syscall.SIGKILL, gateway)
		var isReady atomic.Bool
		var group sync.WaitGroup
		for _, s := range sessions {
			rival := c.newSession()
			rival.id = s.id
			q := rival.newTurn("rival", 1).request
			q.gateway = gateway
			group.Go(func() {
				for ; !isReady.Load(); time.Sleep(2 * time.Millisecond) {
					if r := c.sendRequest(q); !r.isRetryable() && r.Status != 409 {
						t.Errorf("restart %d: second create of %s, expected 409: %s", round, s.id, encodeJSON(r.exchange))
						return
					}
				}
			})
		}
		c.restartMembers(gateway)
		isReady.Store(true)
		group.Wait()
	}
}
