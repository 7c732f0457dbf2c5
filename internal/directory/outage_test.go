package directory

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/connectivity"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const failoverLimit = 3 * time.Second

func assertWithinFailoverLimit(t *testing.T, operation func()) {
	t.Helper()
	stopwatch := hoststall.Start()
	if operation(); stopwatch.Elapsed() > failoverLimit {
		t.Fatalf("the operation took %v, expected at most %v", stopwatch.Elapsed(), failoverLimit)
	}
}

func TestFrozenEndpoint(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	link := startProxy(t, endpoints[0])
	// The idle client has to detect the frozen endpoint by its renewals alone.
	busy, idle := openClient(t, link.address, endpoints[0]), openClient(t, link.address, endpoints[0])
	busy.registerNode(1, "a")
	idle.registerNode(2, "b")
	idle.startWatch()
	idle.waitForMembers(1, 2)
	registration := idle.getRegistration()
	busy.createRecord("t/s", newRecord(1, 1))

	link.isFrozen.Store(true)
	expiry := time.After(wire.RegistrationTTL + time.Second)
	assertWithinFailoverLimit(t, func() {
		assertEqual(t, newRecord(1, 2), busy.swapRecord("t/s", busy.readRecord("t/s").Version, newRecord(1, 2)).Record)
	})
	openClient(t, endpoints...).registerNode(3, "c")
	idle.waitForMembers(1, 2, 3)
	<-expiry
	assertEqual(t, 1, slices.Index(busy.endpoints, busy.preferred.Load()))
	assertEqual(t, false, busy.callUntilSuccess(wire.DirectoryRequest{Key: "t/s", Registration: registration})[0].RegistrationEnded)

	link.isFrozen.Store(false)
	waitUntil(t, "the client returns to its endpoint", func() bool { return busy.preferred.Load() == busy.assigned })
}

func TestLeaderAndQuorumLoss(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	client := openClient(t, members.ListEndpoints()...)
	leader, follower := members[0], members[1]
	for index, target := range client.endpoints {
		status, err := pb.NewMaintenanceClient(target.connection).Status(t.Context(), &pb.StatusRequest{})
		assertNoError(t, err)
		if status.Leader == status.Header.MemberId {
			client.preferred.Store(target)
			leader, follower = members[index], members[(index+1)%len(members)]
		}
	}
	client.registerNode(1, "a")
	client.startWatch()
	client.waitForMembers(1)
	registration := client.getRegistration()
	created := client.createRecord("t/s", newRecord(1, 1))

	leader.Stop()
	assertWithinFailoverLimit(t, func() {
		assertEqual(t, newRecord(1, 2), client.swapRecord("t/s", created.Version, newRecord(1, 2)).Record)
	})
	client.createRecord("t/other", newRecord(2, 1)) // tells both members that the swap is committed

	follower.Stop()
	assertWithinFailoverLimit(t, func() {
		results := client.callOnce(
			wire.DirectoryRequest{Action: wire.DirectoryReadStale, Key: "t/s", Registration: registration},
			wire.DirectoryRequest{Action: wire.DirectoryRead, Key: "t/s"},
			client.newCreate("t/new", newRecord(3, 1)))
		assertNoError(t, results[0].Err)
		assertEqual(t, newRecord(1, 2), results[0].Record)
		if results[1].Err == nil || results[2].Err == nil {
			t.Fatalf("a linearizable request succeeded without a quorum: %+v", results[1:])
		}
	})
	assertEqual(t, []wire.MemberID{1}, listIDs(*client.members.Load()))

	leader.Start()
	assertEqual(t, newRecord(3, 1), client.createRecord("t/new", newRecord(3, 1)).Record)
	openClient(t, members.ListEndpoints()...).registerNode(2, "b")
	client.waitForMembers(1, 2)
	assertEqual(t, registration, client.getRegistration())
}

func TestRestoredRecordsReadAsFailedAndExpire(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 1)
	members.Start()
	client := openClient(t, members.ListEndpoints()...)
	client.registerNode(1, "a")
	client.startWatch()
	registration := client.getRegistration()
	created := client.createRecord("t/s", newRecord(1, 1))
	client.createRecord("t/expiring", newRecord(1, 1))
	path := filepath.Join(t.TempDir(), "snapshot")
	assertNoError(t, coordinator.SaveSnapshot(t.Context(), members.ListEndpoints(), nil, path))
	for epoch := range uint64(10) {
		client.swapRecord("t/s", client.readRecord("t/s").Version, newRecord(1, 2+epoch))
	}
	openClient(t, members.ListEndpoints()...).registerNode(2, "b")
	client.waitForMembers(1, 2)

	members[0].Stop()
	assertNoError(t, os.RemoveAll(members[0].Config.DataDirectory))
	assertNoError(t, coordinator.RestoreSnapshot(members[0].Config, path))
	members.Start()

	lost := wire.Record{UID: 1, Epoch: restoredEpoch, Failure: wire.CodeSessionLost}
	assertEqual(t, lost, client.readRecord("t/s").Record)
	assertEqual(t, lost, client.swapRecord("t/s", created.Version, newRecord(1, 2)).Record)
	client.waitForNewRegistration(registration)
	openClient(t, members.ListEndpoints()...).registerNode(3, "c")
	client.waitForMembers(1, 2, 3)

	client.createRecord("t/new", newRecord(2, 1))
	client.setFailedRecordTTL(time.Second)
	assertEqual(t, map[string]wire.Record{"t/s": lost, "t/expiring": lost, "t/new": newRecord(2, 1)}, client.scanAllRecords())
	waitUntil(t, "the restored record expires", func() bool { return client.readRecord("t/expiring").Version == "" })
}

func TestCloseFailsPendingAndLaterRequests(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.NewCluster(t, 1).ListEndpoints()...)
	pending := make(chan error, 1)
	client.Call(wire.DirectoryRequest{Key: "t/s"}, func(result wire.DirectoryResult) { pending <- result.Err })
	client.Close()
	if <-pending == nil {
		t.Error("a request succeeded without etcd")
	}
	if err := client.callOnce(wire.DirectoryRequest{Key: "t/s"})[0].Err; !errors.Is(err, errClosed) {
		t.Errorf("error %v, expected %v", err, errClosed)
	}
}

func TestMemberConnectsToEveryEndpoint(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	client := openClient(t, endpoints[0], startProxy(t, endpoints[0]).address)
	client.registerNode(1, "a")
	waitUntil(t, "the unused endpoint is connected", func() bool { return client.endpoints[1].connection.GetState() == connectivity.Ready })
}

// etcd raises this alarm itself when its database exceeds the quota.
func TestNoSpaceAlarmRefusesOnlyRequestsThatAddData(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	client.registerNode(1, "a")
	registration := client.getRegistration()
	kept, deleted := client.createRecord("t/kept", newRecord(1, 1)), client.createRecord("t/deleted", newRecord(2, 1))
	setAlarm := func(action pb.AlarmRequest_AlarmAction) {
		_, err := pb.NewMaintenanceClient(client.endpoints[0].connection).Alarm(t.Context(),
			&pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
		assertNoError(t, err)
	}

	setAlarm(pb.AlarmRequest_ACTIVATE)
	swap := wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/kept", Version: kept.Version, Next: newRecord(1, 2)}
	results := client.callOnce(swap, client.newCreate("t/new", newRecord(3, 1)))
	_, grantErr := client.grantLease(t.Context(), wire.RegistrationTTL)
	for _, err := range []error{results[0].Err, results[1].Err, grantErr} {
		if !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			t.Errorf("error is %v, expected %v", err, rpctypes.ErrGRPCNoSpace)
		}
	}
	assertEqual(t, []bool{true, false}, []bool{results[0].Refused, results[1].Refused})
	assertEqual(t, wire.Record{}, client.swapRecord("t/deleted", deleted.Version, wire.Record{}).Record)
	time.Sleep(wire.RegistrationTTL + time.Second)
	assertEqual(t, registration, client.getRegistration())
	assertEqual(t, map[string]wire.Record{"t/kept": newRecord(1, 1)}, client.scanAllRecords())

	setAlarm(pb.AlarmRequest_DEACTIVATE)
	assertEqual(t, newRecord(1, 2), client.callUntilSuccess(swap)[0].Record)
	assertEqual(t, newRecord(3, 1), client.createRecord("t/new", newRecord(3, 1)).Record)
}

// After a long partition, TCP retransmits so rarely that only new connections work.
func TestCoordinatorsReplaceSilentPeerConnections(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	var links []*proxy
	for index, member := range members {
		links = append(links, startProxy(t, member.Config.PeerListen))
		member.Config.PeerAdvertise = links[index].address
		member.Config.InitialCluster[index] = member.Config.Name + "=" + links[index].address
	}
	members.Start()
	client := openClient(t, members.ListEndpoints()...)
	client.registerNode(1, "a")
	created := client.createRecord("t/s", newRecord(1, 1))
	for _, link := range links {
		link.generation.Add(1)
	}
	assertEqual(t, newRecord(1, 2), client.swapRecord("t/s", created.Version, newRecord(1, 2)).Record)
}

// A member cannot install a snapshot from the leader while its compaction is pending.
func TestNoCoordinatorDelaysItsCompaction(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	client := openClient(t, members[2].Config.Listen)
	client.registerNode(1, "a")
	assertWithinFailoverLimit(t, func() {
		_, err := client.endpoints[0].Compact(t.Context(), &pb.CompactionRequest{Revision: 2, Physical: true})
		assertNoError(t, err)
	})
}
