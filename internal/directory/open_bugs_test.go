package directory

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// A client creates and deletes the ID of a rolled-back session before any node has read that session.
func TestIDReusedAfterRollbackStaysDeleted(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	client, start := openClient(t, coordinators.ListEndpoints()...), time.Now()
	client.failureLease.ttl = time.Hour
	client.registerNode(1, "a")
	rollBack(t, coordinators, func() { client.createRecord("t/s", newRecord(1, 1)) })
	var reused wire.DirectoryResult
	waitUntil(t, "the ID has a new session", func() bool {
		reused = client.createRecord("t/s", newRecord(2, 1))
		return reused.Record.UID == 2
	})
	client.swapRecord("t/s", reused.Version, wire.Record{})
	client.callUntilSuccess(wire.DirectoryRequest{Key: "t/s", Known: wire.KnownSession{UID: 1, Age: time.Since(start)}})
	var violations []string
	if record := client.readRecord("t/s").Record; record.Exists() {
		violations = append(violations, fmt.Sprintf("the deleted ID has UID %d with the failure %q", uint64(record.UID), record.Failure))
	}
	knownissue.Issue{Violation: `^the deleted ID has UID 1 with the failure "session_lost"$`}.CheckViolations(t, violations...)
}

// startGRPCProxy serves the KV API as "etcd grpc-proxy" does, through backend.
func startGRPCProxy(t *testing.T, endpoints []string) (address string, backend *clientv3.Client) {
	backend, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	assertNoError(t, err)
	t.Cleanup(func() { backend.Close() })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assertNoError(t, err)
	server := grpc.NewServer()
	kvServer, _ := grpcproxy.NewKvProxy(backend)
	pb.RegisterKVServer(server, kvServer)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), backend
}

// This is the restore of TestCreateAfterResetIsNotLost, during which the client's connection stays open.
func TestCreateThroughProxyAfterRestoreIsNotLost(t *testing.T) {
	t.Parallel()
	coordinators, path := coordinatortest.NewCluster(t, 1), filepath.Join(t.TempDir(), "snapshot")
	coordinators.Start()
	address, backend := startGRPCProxy(t, coordinators.ListEndpoints())
	client, direct := openClient(t, address), openClient(t, coordinators.ListEndpoints()...)
	lease, err := direct.grantLease(t.Context(), 10*testTimeout)
	assertNoError(t, err)
	registrar := newRegistrar(client.Client, &wire.Member{ID: 1, Kind: wire.KindNode, Name: "a"}, client.storeRegistration)
	registrar.leaseID, registrar.clusterID, registrar.wasRegistered = lease.ID, lease.Header.ClusterId, true
	assertNoError(t, registrar.startRegistration(t.Context()))
	client.createRecord("t/earlier", newRecord(1, 1))
	assertNoError(t, coordinator.SaveSnapshot(t.Context(), coordinators.ListEndpoints(), nil, path))
	restoreSnapshot(t, coordinators, path)
	coordinators.Start()
	_, err = backend.Get(t.Context(), unusedKey) // It waits until the proxy has reconnected.
	assertNoError(t, err)
	client.createRecord("t/later", newRecord(2, 1))
	var violations []string
	if record := direct.readRecord("t/later").Record; record.Failure != "" || !record.Exists() {
		violations = append(violations, fmt.Sprintf("the new session has the failure %q", record.Failure))
	}
	knownissue.Issue{Violation: `^the new session has the failure "session_lost"$`}.CheckViolations(t, violations...)
}

// Without the address of a crashed node of 6a90e0b, a new gateway has no proof of its end for membership.ReturnTimeout.
func TestDepartedNodeHasAddressAfterCompaction(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	node := &wire.Member{ID: 1, Kind: wire.KindNode, Name: "old", Address: "127.0.0.1:7000"}
	entry := RosterEntry{ID: node.ID, Kind: node.Kind, Name: node.Name}
	assertNoError(t, client.commitOperations(t.Context(),
		newPut(formatMemberKey(node), encodeMember(node), 0), newPut(entry.formatKey(rosterPrefix), entry.encodeValue(), 0)))
	etcd := client.preferred.Load()
	deletion, err := etcd.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte(formatMemberKey(node))})
	assertNoError(t, err)
	_, err = etcd.Compact(t.Context(), &pb.CompactionRequest{Revision: deletion.Header.Revision})
	assertNoError(t, err)
	var departed []*wire.Member
	waitUntil(t, "the node is listed", func() bool {
		departed = client.ListDepartedNodes(t.Context())
		return len(departed) == 1
	})
	var violations []string
	if departed[0].Address != node.Address {
		violations = append(violations, fmt.Sprintf("the address is %q", departed[0].Address))
	}
	knownissue.Issue{Violation: `^the address is ""$`}.CheckViolations(t, violations...)
}
