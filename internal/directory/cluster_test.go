package directory

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// One of three coordinators is replaced without its list of peers, and starts a cluster of its own.
func TestForeignCoordinatorEndsNoSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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

// Of three endpoints, only a coordinator that was started without its list of peers answers.
func TestFirstClusterIDNeedsMoreThanOneForeignCoordinator(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 3)
	coordinators.Start()
	links := []*proxy{startProxy(t, coordinators[1].Config.Listen), startProxy(t, coordinators[2].Config.Listen)}
	writer := openClient(t, coordinators.ListEndpoints()...)
	writer.registerNode(1, "a")
	writer.createRecord("t/s", newRecord(1, 1))
	for _, link := range links {
		link.isFrozen.Store(true)
	}
	client := openClient(t, coordinatortest.Start(t)[0], links[0].address, links[1].address)
	waitUntil(t, "the foreign coordinator is refused", func() bool {
		_, err := pingEndpoint(t.Context(), client.endpoints[0])
		assertEqual(t, true, err != nil)
		return errors.Is(err, errUnconfirmedCluster)
	})
	// One member of the real cluster suffices, as in an outage.
	assertEqual(t, newRecord(1, 1), openClient(t, coordinators[0].Config.Listen, links[0].address, links[1].address).readRecord("t/s").Record)

	for _, link := range links {
		link.isFrozen.Store(false)
	}
	assertEqual(t, newRecord(1, 1), client.readRecord("t/s").Record)
	waitUntil(t, "only the real cluster's endpoints are listed", func() bool {
		endpoints, _ := client.ListVerifiedEndpoints(t.Context())
		return slices.Equal([]string{links[0].address, links[1].address}, endpoints)
	})
}
