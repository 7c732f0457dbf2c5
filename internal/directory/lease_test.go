package directory

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// A new leader gives each lease its whole TTL again.
func TestElectionKeepsExpiryOfFailedRecord(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	client := openClient(t, coordinators.ListEndpoints()...)
	client.registerNode(1, "a")
	for key, ttl := range map[string]time.Duration{"t/overdue": 2 * time.Second, "t/recent": time.Hour} {
		client.setFailedRecordTTL(ttl)
		client.swapRecord(key, client.createRecord(key, newRecord(1, 1)).Version, newLostRecord(1))
	}
	coordinators[0].Stop()
	time.Sleep(3500 * time.Millisecond) // A deadline is in whole seconds.
	coordinators.Start()
	assertEqual(t, newLostRecord(1), client.readRecord("t/overdue").Record)
	assertNoError(t, client.RevokeOverdueLeases(t.Context()))
	assertEqual(t, "", client.readRecord("t/overdue").Version)
	assertEqual(t, newLostRecord(1), client.readRecord("t/recent").Record)
}
