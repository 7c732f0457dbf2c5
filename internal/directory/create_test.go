package directory

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The create is the node's first request to a directory that has been reset, and still has its registration.
func TestCreateAfterResetIsNotLost(t *testing.T) {
	t.Parallel()
	for _, reset := range []string{"restore", "restore without a new generation", "rollback"} {
		t.Run(reset, func(t *testing.T) {
			t.Parallel()
			coordinators, path := coordinatortest.NewCluster(t, 1), filepath.Join(t.TempDir(), "snapshot")
			coordinators.Start()
			client := openClient(t, coordinators.ListEndpoints()...)
			// This lease needs no renewal, which would find the reset first.
			lease, err := client.grantLease(t.Context(), 10*testTimeout)
			assertNoError(t, err)
			registrar := newRegistrar(client.Client, &wire.Member{ID: 1, Kind: wire.KindNode, Name: "a"}, client.storeRegistration)
			registrar.leaseID, registrar.clusterID, registrar.wasRegistered = lease.ID, lease.Header.ClusterId, true
			assertNoError(t, registrar.startRegistration(t.Context()))
			client.createRecord("t/earlier", newRecord(1, 1))
			if reset == "rollback" {
				rollBack(t, coordinators, func() { client.createRecord("t/lost", newRecord(2, 1)) })
			} else {
				assertNoError(t, coordinator.SaveSnapshot(t.Context(), coordinators.ListEndpoints(), nil, path))
				restoreSnapshot(t, coordinators, path)
				if reset != "restore" { // as with an external etcd
					assertNoError(t, os.Remove(filepath.Join(datadir.ToMemberDir(coordinators[0].Config.DataDirectory), "restored")))
				}
				coordinators.Start()
			}
			for index := range 2 {
				assertEqual(t, newRecord(3, 1), client.createRecord(fmt.Sprint("t/later-", index), newRecord(3, 1)).Record)
			}
			assertEqual(t, newLostRecord(1), client.readRecord("t/earlier").Record)
		})
	}
}
