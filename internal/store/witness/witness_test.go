package witness

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// testCluster passes each change of its members to all guards.
type testCluster struct {
	t       *testing.T
	members []*wire.Member
	guards  map[wire.MemberID]*Guard
	stops   map[wire.MemberID]context.CancelFunc
}

func runCluster(t *testing.T, test func(c *testCluster, original objectstore.Bucket)) {
	synctest.Test(t, func(t *testing.T) {
		test(&testCluster{t: t, guards: map[wire.MemberID]*Guard{}, stops: map[wire.MemberID]context.CancelFunc{}}, objectstore.NewMemory())
	})
}

func (c *testCluster) addMember(kind wire.MemberKind, id wire.MemberID, bucket objectstore.Bucket) {
	c.members = append(c.members, &wire.Member{ID: id, Kind: kind, Store: "name"})
	ctx, stop := context.WithCancel(c.t.Context())
	c.guards[id], c.stops[id] = New(bucket, *c.members[len(c.members)-1], func() {}), stop
	go c.guards[id].Run(ctx)
}

func (c *testCluster) publishMembers() {
	for _, guard := range c.guards {
		guard.SetMembers(c.members)
	}
	time.Sleep(time.Second)
}

func (c *testCluster) startMember(kind wire.MemberKind, id wire.MemberID, bucket objectstore.Bucket) {
	c.addMember(kind, id, bucket)
	c.publishMembers()
}

func (c *testCluster) removeMembers(ids ...wire.MemberID) {
	for _, id := range ids {
		c.stops[id]()
		delete(c.guards, id)
	}
	c.members = slices.DeleteFunc(slices.Clone(c.members), func(member *wire.Member) bool { return slices.Contains(ids, member.ID) })
	c.publishMembers()
}

// startOriginal starts the gateway 1 and the nodes 10 to 12.
func (c *testCluster) startOriginal(bucket objectstore.Bucket) {
	c.addMember(wire.KindGateway, 1, bucket)
	for id := range wire.MemberID(3) {
		c.addMember(wire.KindNode, 10+id, bucket)
	}
	c.publishMembers()
}

func (c *testCluster) expectAccess(expected bool, ids ...wire.MemberID) {
	c.t.Helper()
	for _, id := range ids {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*gatewayProblemDelay)
		err := c.guards[id].CheckExistence(ctx, "absent")
		cancel()
		if problem := c.guards[id].GetProblem(); errors.Is(err, objectstore.ErrNotFound) != expected || (problem == nil) != expected {
			c.t.Errorf("member %d gets %v and has the problem %v, expected access: %t", id, err, problem, expected)
		}
	}
}

func (c *testCluster) copyBucket(original, copied objectstore.Bucket) objectstore.Bucket {
	for object := range original.List(c.t.Context(), "") {
		data, err := original.Get(c.t.Context(), object.Key)
		if err = errors.Join(err, copied.Put(c.t.Context(), object.Key, data)); err != nil {
			c.t.Fatal(err)
		}
	}
	return copied
}

func TestRefreshedCopyIsRefused(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.startOriginal(original)
		copied := c.copyBucket(original, objectstore.NewMemory())
		c.startMember(wire.KindNode, 13, copied)
		c.startMember(wire.KindGateway, 2, copied)
		c.copyBucket(original, copied)
		c.expectAccess(true, 1, 10, 11, 12)
		c.expectAccess(false, 2, 13)
	})
}

func TestCopyIsUsedOnceAllMembersHaveMoved(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.startOriginal(original)
		copied := c.copyBucket(original, objectstore.NewMemory())
		for id := range wire.MemberID(3) {
			c.removeMembers(10 + id)
			c.startMember(wire.KindNode, 20+id, copied)
		}
		c.expectAccess(true, 1)
		c.expectAccess(false, 20, 21, 22)
		c.removeMembers(1)
		c.startMember(wire.KindGateway, 2, copied)
		c.expectAccess(true, 2, 20, 21, 22)
	})
}

func TestGatewayOnACopyStaysRefusedWithoutTheOthers(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.startOriginal(original)
		c.startMember(wire.KindGateway, 2, c.copyBucket(original, objectstore.NewMemory()))
		c.expectAccess(false, 2)
		c.guards[2].SetMembers(c.members[len(c.members)-1:]) // It is the first to register in an empty directory.
		c.expectAccess(false, 2)
		c.removeMembers(1)
		c.startMember(wire.KindGateway, 3, original)
		c.expectAccess(true, 3, 10, 11, 12)
		c.expectAccess(false, 2)
	})
}

func TestMembersStartBesideOneWithAnotherStore(t *testing.T) {
	for _, kind := range []wire.MemberKind{wire.KindGateway, wire.KindNode} {
		runCluster(t, func(c *testCluster, original objectstore.Bucket) {
			c.addMember(kind, 5, objectstore.NewMemory())
			c.addMember(wire.KindGateway, 2, original)
			c.startOriginal(original)
			c.expectAccess(true, 1, 2, 10, 11, 12)
			c.expectAccess(false, 5)
		})
	}
}

func TestNodesBeyondTheAnchorsGetAProof(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.startMember(wire.KindGateway, 1, original)
		c.expectAccess(true, 1)
		for id := range wire.MemberID(2 * anchorCount) {
			c.startMember(wire.KindNode, 100-id, original)
		}
		c.startMember(wire.KindGateway, 2, original)
		c.removeMembers(1)
		c.expectAccess(true, 2, 100, 100-anchorCount)
	})
}

func TestNameSufficesBesideGatewayWithoutWitness(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.members, c.stops[1] = []*wire.Member{{ID: 1, Kind: wire.KindGateway, Store: "name", MaxProtocol: protocolVersion - 1}}, func() {}
		c.startMember(wire.KindNode, 10, original)
		c.expectAccess(true, 10)
		c.startMember(wire.KindGateway, 2, original)
		c.removeMembers(1)
		c.expectAccess(true, 2, 10)
	})
}

func TestNodesKeepTheStoreAfterAllGatewaysHaveLeft(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.startOriginal(original)
		c.guards[10].SetMembers(append(slices.Clone(c.members[1:]), &wire.Member{ID: 2, Kind: wire.KindGateway, Store: "name"}))
		c.removeMembers(1)
		c.expectAccess(true, 10)
	})
}
