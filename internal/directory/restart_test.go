package directory

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// registerSilentNode registers a node that renews and reports only in calls of maintainRegistration.
// Its lease lasts ttl, and its address accepts connections until the listener is closed.
func (c *testClient) registerSilentNode(ttl time.Duration) (*registrar, net.Listener) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assertNoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	lease, err := c.grantLease(c.t.Context(), ttl)
	assertNoError(c.t, err)
	node := newRegistrar(c.Client, &wire.Member{ID: 1, Kind: wire.KindNode, Name: "silent", Address: listener.Addr().String(), MinProtocol: wire.MinProtocolVersion, MaxProtocol: wire.MaxProtocolVersion}, c.storeRegistration)
	node.leaseID, node.clusterID, node.wasRegistered = lease.ID, lease.Header.ClusterId, true
	assertNoError(c.t, node.startRegistration(c.t.Context()))
	return node, listener
}

// requireHeldSwap repeats the swap of base to epoch 2 until it is refused. No attempt may be applied.
func (c *testClient) requireHeldSwap(key string, base wire.DirectoryResult) {
	c.t.Helper()
	waitUntil(c.t, "the swap is held", func() bool {
		result := c.callOnce(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: base.Version, Next: newRecord(1, 2)})[0]
		if result.Err == nil {
			c.t.Fatalf("the swap returns the record %+v", result.Record)
		}
		return result.Refused && errors.Is(result.Err, errRestartUnchecked)
	})
	assertEqual(c.t, base.Record, c.readRecord(key).Record)
}

// A member that has missed the lost write reaches etcd before the only one that has seen it.
func TestSwapAfterRollbackWaitsForWitness(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, coordinatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(coordinatorCount), func(t *testing.T) {
			t.Parallel()
			coordinators := coordinatortest.NewCluster(t, coordinatorCount)
			coordinators.Start()
			witness, paused := openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
			node, _ := witness.registerSilentNode(10 * testTimeout)
			created := witness.createRecord("t/s", newRecord(1, 1))
			paused.readRecord("t/s")
			rollBack(t, coordinators, func() {
				waitUntil(t, "the witness has reported", func() bool { return node.maintainRegistration(t.Context()) == nil && node.reportedRestart.value != "" })
				witness.swapRecord("t/s", created.Version, newRecord(1, 2))
			})
			paused.requireHeldSwap("t/s", created)
			waitUntil(t, "the witness has found the rollback", func() bool {
				return node.maintainRegistration(t.Context()) == nil && witness.resets.getState().resetCount > 0
			})
			assertEqual(t, newLostRecord(1), paused.swapRecord("t/s", created.Version, newRecord(1, 2)).Record)
		})
	}
}

// The only member that has seen the lost write has no registration, and does not reach etcd.
func TestSwapAfterRollbackWithoutWitness(t *testing.T) {
	t.Parallel()
	var violations []string
	if _, _, record := forkAfterRollback(t); record.Failure != wire.CodeSessionLost {
		violations = append(violations, fmt.Sprintf("epoch %d has the second owner %d", record.Epoch, uint64(record.Owner)))
	}
	knownissue.Issue{Violation: "^epoch 2 has the second owner 3$"}.CheckViolations(t, violations...)
}

// The coordinator restarts with its latest data.
func TestRestartHoldsSwapsOnlyForSilentMembers(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"report", "crash", "lapse"} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			coordinators := coordinatortest.NewCluster(t, 1)
			coordinators.Start()
			silent, running := openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
			node, listener := silent.registerSilentNode(10 * testTimeout)
			running.registerNode(2, "running")
			created := running.createRecord("t/s", newRecord(1, 1))
			coordinators[0].Stop()
			coordinators.Start()
			running.requireHeldSwap("t/s", created)
			assertEqual(t, wire.Record{}, running.swapRecord("t/new", running.createRecord("t/new", newRecord(2, 1)).Version, wire.Record{}).Record)
			switch event {
			case "report":
				waitUntil(t, "the node has reported", func() bool { return node.maintainRegistration(t.Context()) == nil && node.reportedRestart.value != "" })
			case "crash":
				assertNoError(t, listener.Close())
			case "lapse":
				assertNoError(t, running.revokeLease(t.Context(), node.leaseID))
			}
			assertEqual(t, newRecord(1, 2), running.swapRecord("t/s", created.Version, newRecord(1, 2)).Record)
		})
	}
}

// The leader is among the coordinators that restart, one at a time. One of them has missed the restart of the quorum.
func TestRestartBesideQuorumHoldsNoSwap(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 3)
	coordinators.Start()
	for _, member := range coordinators {
		member.Stop()
	}
	coordinators[:2].Start()
	client := openClient(t, coordinators.ListEndpoints()...)
	client.registerSilentNode(10 * testTimeout)
	stored := client.createRecord("t/s", newRecord(1, 1))
	mark := client.resets.getState().latest.restart
	for _, index := range []int{2, 0, 1, 2} {
		coordinators[index].Stop()
		coordinators[index : index+1].Start()
		next := newRecord(1, stored.Record.Epoch+1)
		stored = client.swapRecord("t/s", stored.Version, next)
		assertEqual(t, next, stored.Record)
		assertEqual(t, mark.value, client.resets.getState().latest.restart.value)
	}
}
