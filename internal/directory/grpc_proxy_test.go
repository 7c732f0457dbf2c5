package directory

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// startGRPCProxy serves the KV and lease APIs as "etcd grpc-proxy" does, through backend.
func startGRPCProxy(t *testing.T, endpoints []string) (address string, backend *clientv3.Client) {
	backend, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	assertNoError(t, err)
	t.Cleanup(func() { backend.Close() })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assertNoError(t, err)
	server := grpc.NewServer()
	kvServer, _ := grpcproxy.NewKvProxy(backend)
	pb.RegisterKVServer(server, kvServer)
	leaseServer, _ := grpcproxy.NewLeaseProxy(t.Context(), backend)
	pb.RegisterLeaseServer(server, leaseServer)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), backend
}

// createThroughProxy returns the record of a create that is a node's first request after reset,
// during which its connection stays open.
func createThroughProxy(t *testing.T, reset func(coordinators coordinatortest.Cluster, lostWrites func())) wire.Record {
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	address, backend := startGRPCProxy(t, coordinators.ListEndpoints())
	client, direct := openClient(t, address), openClient(t, coordinators.ListEndpoints()...)
	lease, err := direct.grantLease(t.Context(), 10*testTimeout)
	assertNoError(t, err)
	registrar := newRegistrar(client.Client, &wire.Member{ID: 1, Kind: wire.KindNode, Name: "a"}, client.storeRegistration)
	registrar.leaseID, registrar.clusterID, registrar.wasRegistered = lease.ID, lease.Header.ClusterId, true
	assertNoError(t, registrar.startRegistration(t.Context()))
	client.createRecord("t/earlier", newRecord(1, 1))
	reset(coordinators, func() { client.createRecord("t/lost", newRecord(2, 1)) })
	_, err = backend.Get(t.Context(), unusedKey) // It waits until the proxy has reconnected.
	assertNoError(t, err)
	client.createRecord("t/later", newRecord(3, 1))
	assertEqual(t, newLostRecord(1), direct.readRecord("t/earlier").Record)
	return direct.readRecord("t/later").Record
}

// restoreEtcd restores a snapshot from before lostWrites. An external etcd starts no generation.
func restoreEtcd(t *testing.T, coordinators coordinatortest.Cluster, isExternal bool, lostWrites func()) {
	path := filepath.Join(t.TempDir(), "snapshot")
	assertNoError(t, coordinator.SaveSnapshot(t.Context(), coordinators.ListEndpoints(), nil, path))
	lostWrites()
	restoreSnapshot(t, coordinators, path)
	if isExternal {
		assertNoError(t, os.Remove(filepath.Join(datadir.ToMemberDir(coordinators[0].Config.DataDirectory), "restored")))
	}
	coordinators.Start()
}

func TestCreateThroughProxyAfterRestoreIsNotLost(t *testing.T) {
	t.Parallel()
	for _, reset := range []string{"restore of the latest state", "external restore", "rollback"} {
		t.Run(reset, func(t *testing.T) {
			t.Parallel()
			assertEqual(t, newRecord(3, 1), createThroughProxy(t, func(coordinators coordinatortest.Cluster, lostWrites func()) {
				switch reset {
				case "external restore":
					restoreEtcd(t, coordinators, true, lostWrites)
				case "rollback":
					rollBack(t, coordinators, lostWrites)
				default:
					restoreEtcd(t, coordinators, false, func() {})
				}
			}))
		})
	}
}

// The snapshot has every write that the node has seen.
func TestCreateThroughProxyAfterExternalRestoreIsNotLost(t *testing.T) {
	t.Parallel()
	record := createThroughProxy(t, func(coordinators coordinatortest.Cluster, _ func()) { restoreEtcd(t, coordinators, true, func() {}) })
	var violations []string
	if record.Failure != "" || !record.Exists() {
		violations = append(violations, fmt.Sprintf("the new session has the failure %q", record.Failure))
	}
	knownissue.Issue{Violation: `^the new session has the failure "session_lost"$`}.CheckViolations(t, violations...)
}
