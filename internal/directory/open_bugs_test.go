package directory

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// A new leader gives each lease its whole TTL again.
func TestElectionKeepsExpiryOfFailedRecord(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	client := openClient(t, coordinators.ListEndpoints()...)
	client.failureLease.ttl = time.Hour
	client.registerNode(1, "a")
	client.swapRecord("t/s", client.createRecord("t/s", newRecord(1, 1)).Version, newLostRecord(1))
	failureTime := time.Now()
	stored, err := client.readRange(t.Context(), hedgeDelay, &pb.RangeRequest{Key: []byte(formatRecordKey("t/s"))})
	assertNoError(t, err)
	time.Sleep(3 * time.Second) // etcd reports a TTL in whole seconds.
	coordinators[0].Stop()
	coordinators.Start()
	client.readRecord("t/s") // waits for a new connection
	var violations []string
	waitUntil(t, "etcd reports the lease's TTL", func() bool {
		age := time.Since(failureTime)
		lease, err := client.preferred.Load().LeaseTimeToLive(t.Context(), &pb.LeaseTimeToLiveRequest{ID: stored.Kvs[0].Lease})
		if delay := age - time.Duration(lease.GetGrantedTTL()-lease.GetTTL())*time.Second; err == nil && delay > 0 {
			violations = append(violations, fmt.Sprintf("the expiry is postponed by %v", delay))
		}
		return err == nil
	})
	knownissue.Issue{Violation: `^the expiry is postponed by `}.CheckViolations(t, violations...)
}
