package directory

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// One of three coordinators is replaced without its list of peers, and starts a cluster of its own.
func TestForeignCoordinatorEndsNoSession(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 3)
	coordinators.Start()
	client := openClient(t, coordinators.ListEndpoints()...)
	client.registerNode(1, "a")
	client.createRecord("t/s", newRecord(1, 1))
	foreign := coordinators[0]
	foreign.Stop()
	assertNoError(t, os.RemoveAll(foreign.Config.DataDirectory))
	foreign.Config.InitialCluster = nil
	coordinators[:1].Start()
	waitUntil(t, "the foreign endpoint is connected", func() bool { return checkSameCluster(client.probeConfiguredCoordinators(t.Context())) != nil })

	client.preferred.Store(client.endpoints[0])
	_, err := client.renewLease(t.Context(), int64(client.getRegistration()))
	assertEqual(t, false, isLeaseNotFound(err))
	client.preferred.Store(client.endpoints[0])
	assertEqual(t, newRecord(1, 1), client.readRecord("t/s").Record)
	assertEqual(t, newRecord(1, 1), openClient(t, coordinators.ListEndpoints()...).readRecord("t/s").Record)
	assertEqual(t, true, slices.ContainsFunc(client.ProbeCoordinators(t.Context()), func(status CoordinatorStatus) bool {
		return errors.Is(status.Err, errForeignCluster)
	}))

	coordinators[1].Stop()
	coordinators[2].Stop()
	time.Sleep(wire.RenewalInterval)
	assertEqual(t, true, client.callOnce(wire.DirectoryRequest{Key: "t/s"})[0].Err != nil)
	coordinators[1:].Start()
	assertEqual(t, newRecord(1, 1), client.readRecord("t/s").Record)
	assertEqual(t, 0, client.resets.getState().resetCount)
}
