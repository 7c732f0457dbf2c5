package directory

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func (c *testClient) newRangeRegistrar(minProtocol, maxProtocol uint16) *registrar {
	member := &wire.Member{ID: 1, Kind: wire.KindNode, Name: fmt.Sprint(minProtocol, "-", maxProtocol), MinProtocol: minProtocol, MaxProtocol: maxProtocol}
	return newRegistrar(c.Client, member, func(wire.Registration, time.Time) {})
}

func assertRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if !errors.Is(err, errIncompatible) || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error %v, expected %v with %q", err, errIncompatible, expected)
	}
}

func TestMemberJoinsOnlyIfItOverlapsEveryOther(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	oldest, newest := client.newRangeRegistrar(2, 2), client.newRangeRegistrar(3, 4)
	assertNoError(t, oldest.startRegistration(t.Context()))
	assertNoError(t, client.newRangeRegistrar(2, 3).startRegistration(t.Context()))
	assertRefusal(t, newest.startRegistration(t.Context()), "registered node 2-2 speaks versions 2 to 2; "+wire.UpgradeAdvice)
	assertEqual(t, 2, len(client.listMemberIDs()))

	assertNoError(t, oldest.endRegistration(t.Context()))
	assertNoError(t, newest.startRegistration(t.Context()))
	assertRefusal(t, client.newRangeRegistrar(2, 2).startRegistration(t.Context()), "registered node 3-4")
	assertNoError(t, oldest.startRegistration(t.Context())) // as after an expiry
}

func TestOneOfSimultaneousIncompatibleMembersJoins(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	var group sync.WaitGroup
	for version := uint16(2); version < 20; version++ {
		group.Go(func() {
			if err := client.newRangeRegistrar(version, version).startRegistration(t.Context()); err != nil && !errors.Is(err, errIncompatible) {
				t.Error(err)
			}
		})
	}
	group.Wait()
	assertEqual(t, 1, len(client.listMemberIDs()))
}

func TestIncompatibleMemberAppearsOnlyInRoster(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	client := openClient(t, endpoints...)
	client.registerNode(1, "a")
	client.startWatch()
	const version = wire.MaxProtocolVersion + 1
	incompatible := &wire.Member{ID: 11, Kind: wire.KindNode, Name: "c", MinProtocol: version, MaxProtocol: version}
	// joinCluster would refuse this registration.
	assertNoError(t, client.commitOperations(t.Context(), newPut(memberPrefix+"node/c", encodeMember(incompatible), 0)))
	openClient(t, endpoints...).registerNode(2, "b")
	client.waitForMembers(1, 2)
	assertEqual(t, []wire.MemberID{1, 2}, listIDs(client.requireRoster().Members))
	assertEqual(t, []wire.MemberID{11}, listIDs(client.requireRoster().Incompatible))
}

func TestRefusedMemberCannotFailASession(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	running, refused := openClient(t, endpoints...), openClient(t, endpoints...)
	deregister := running.registerNode(1, "a")
	created := running.createRecord("t/s", newRecord(1, 1))
	runInBackground(t, func(ctx context.Context) {
		self := wire.Member{ID: 2, Kind: wire.KindGateway, Name: "b", MinProtocol: 99, MaxProtocol: 99}
		refused.Register(ctx, self, func(registration wire.Registration, _ time.Time) { refused.registration.Store(int64(registration)) })
	})
	waitUntil(t, "Register runs", refused.isJoining.Load)
	failed := wire.Record{UID: 1, Epoch: 2, Failure: wire.CodeSessionLost}
	refused.callOnce(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/s", Version: created.Version, Next: failed})
	assertEqual(t, created.Record, running.readRecord("t/s").Record)

	deregister()
	refused.waitForNewRegistration(0)
}
