package directory

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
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
)

// startGRPCProxy serves the KV and lease APIs as "etcd grpc-proxy" does, through backend. Without
// advertisedAddress it passes etcd's member list on, like a proxy that does not know etcd.
func startGRPCProxy(t *testing.T, endpoints []string, advertisedAddress string) (address string, backend *clientv3.Client) {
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
	clusterServer, _ := grpcproxy.NewClusterProxy(zap.NewNop(), backend, advertisedAddress, "")
	pb.RegisterClusterServer(server, clusterServer)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), backend
}

// createThroughProxy returns the record of a create that is a node's first request after reset,
// during which its connection stays open.
func createThroughProxy(t *testing.T, reset func(coordinators coordinatortest.Cluster, lostWrites func())) wire.Record {
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	address, backend := startGRPCProxy(t, coordinators.ListEndpoints(), "")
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

func TestGRPCProxyIsRefused(t *testing.T) {
	t.Parallel()
	address, _ := startGRPCProxy(t, coordinatortest.Start(t), "127.0.0.1:23790") // the default of --advertise-client-url
	if err := openClient(t, address).ClaimIdentity(t.Context(), Identity{}); !errors.Is(err, ErrWrongDirectory) || !strings.Contains(err.Error(), "grpc-proxy") {
		t.Fatalf("ClaimIdentity returns %v, expected a refusal that names grpc-proxy", err)
	}
}
