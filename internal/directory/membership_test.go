package directory

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestWatchSharesUnchangedMembers(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	watcher := openClient(t, endpoints...)
	watcher.startWatch()
	watcher.waitForMembers()
	watcher.registerNode(2, "b")
	watcher.waitForMembers(2)
	first := (*watcher.members.Load())[0]

	deregister := openClient(t, endpoints...).registerNode(1, "a")
	watcher.waitForMembers(1, 2)
	deregister()
	watcher.waitForMembers(2)
	if (*watcher.members.Load())[0] != first {
		t.Fatal("an unchanged member was decoded again")
	}
}

func TestPreviousIncarnationCannotDisplaceSuccessor(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	previous, successor := openClient(t, endpoints...), openClient(t, endpoints...)
	deregisterPrevious := previous.registerNode(1, "a")
	successor.registerNode(2, "a")
	assertEqual(t, []wire.MemberID{2}, successor.listMemberIDs())

	expired := previous.getRegistration()
	waitUntil(t, "the lease is revoked", func() bool { return successor.revokeLease(t.Context(), int64(expired)) == nil })
	previous.waitForNewRegistration(expired)
	assertEqual(t, []wire.MemberID{2}, successor.listMemberIDs())
	deregisterPrevious()
	assertEqual(t, []wire.MemberID{2}, successor.listMemberIDs())
}

func TestMemberReclaimsNameFromExitedDuplicate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	original := openClient(t, endpoints...)
	original.startWatch()
	original.registerNode(1, "a")
	deregisterDuplicate := openClient(t, endpoints...).registerNode(2, "a")
	original.waitForMembers(2)
	deregisterDuplicate()
	original.waitForMembers(1)
}

func TestWatchSurvivesCompaction(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	link := startProxy(t, endpoints[0])
	watcher, other := openClient(t, link.address, link.address), openClient(t, endpoints...)
	deregister := other.registerNode(1, "a")
	watcher.startWatch()
	watcher.waitForMembers(1)

	link.isFrozen.Store(true)
	time.Sleep(watchTimeout + requestTimeout + hedgeDelay)
	deregister()
	other.registerNode(2, "b")
	response, err := other.endpoints[0].Put(t.Context(), &pb.PutRequest{Key: []byte("unrelated")})
	assertNoError(t, err)
	_, err = other.endpoints[0].Compact(t.Context(), &pb.CompactionRequest{Revision: response.Header.Revision, Physical: true})
	assertNoError(t, err)
	assertEqual(t, []wire.MemberID{1}, listIDs(*watcher.members.Load()))
	link.isFrozen.Store(false)
	watcher.waitForMembers(2)
}

func TestWatchLosesNoChangeInBurst(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	client.startWatch()
	client.waitForMembers()
	var expected []wire.MemberID
	for id := wire.MemberID(1); id <= 5*maxMessageBurst; id++ {
		member := &wire.Member{ID: id, Kind: wire.KindNode, Name: fmt.Sprintf("%03d", id), MaxProtocol: wire.MaxProtocolVersion}
		assertNoError(t, client.commitOperations(t.Context(), newPut(formatMemberKey(member), encodeMember(member), 0)))
		expected = append(expected, id)
	}
	client.waitForMembers(expected...)
}

func TestIdleWatchStaysOpen(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	members := newMirror(client.Client, memberPrefix, decodeMember)
	waitUntil(t, "the list succeeds", func() bool { return members.loadValues(t.Context()) == nil })
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(watchTimeout+requestTimeout+hedgeDelay, cancel)
	if _, err := members.watchEndpoint(ctx, client.endpoints[0]); ctx.Err() == nil {
		t.Fatalf("the watch ended early: %v", err)
	}
}

func TestUsageEndsWithRegistration(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	var latest atomic.Value
	runInBackground(t, func(ctx context.Context) {
		client.WatchUsage(ctx, func(usage map[wire.MemberID][]byte) { latest.Store(string(usage[7])) })
	})
	if client.PublishUsage(t.Context(), 7, 0, []byte("unregistered")) == nil {
		t.Fatal("PublishUsage succeeded without a registration")
	}
	deregister := client.registerNode(7, "a")
	for _, usage := range []string{"first", "second"} {
		waitUntil(t, "the watch reports "+usage, func() bool {
			return client.PublishUsage(t.Context(), 7, client.getRegistration(), []byte(usage)) == nil && latest.Load() == usage
		})
	}
	deregister()
	waitUntil(t, "the usage is removed", func() bool { return latest.Load() == "" })
}
