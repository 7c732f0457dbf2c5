package witness

import (
	"context"
	"errors"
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

func (c *testCluster) removeFirstMember() {
	c.stops[c.members[0].ID]()
	delete(c.guards, c.members[0].ID)
	c.members = c.members[1:]
	c.publishMembers()
}

func (c *testCluster) expectAccess(expected bool, ids ...wire.MemberID) {
	c.t.Helper()
	for _, id := range ids {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*problemDelay)
		err := c.guards[id].CheckExistence(ctx, "absent")
		cancel()
		if problem := c.guards[id].GetProblem(); errors.Is(err, objectstore.ErrNotFound) != expected || (problem == nil) != expected {
			c.t.Errorf("member %d gets %v and has the problem %v, expected access: %t", id, err, problem, expected)
		}
	}
}

func (c *testCluster) copyBucket(original objectstore.Bucket) objectstore.Bucket {
	copied := objectstore.NewMemory()
	for object := range original.List(c.t.Context(), "") {
		data, err := original.Get(c.t.Context(), object.Key)
		if err = errors.Join(err, copied.Put(c.t.Context(), object.Key, data)); err != nil {
			c.t.Fatal(err)
		}
	}
	return copied
}

func TestCopyIsUsedOnlyAfterTheOriginalsGatewaysHaveLeft(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.startMember(wire.KindGateway, 1, original)
		c.startMember(wire.KindNode, 10, original)
		copied := c.copyBucket(original)
		c.startMember(wire.KindNode, 11, copied)
		c.startMember(wire.KindGateway, 2, copied)
		c.startMember(wire.KindGateway, 3, copied)
		c.expectAccess(true, 1, 10)
		c.expectAccess(false, 2, 3, 11)
		c.removeFirstMember()
		c.expectAccess(true, 2, 3, 11)
		c.expectAccess(false, 10)
	})
}

func TestOldestGatewayOnACopyStaysRefused(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.startMember(wire.KindGateway, 1, original)
		c.startMember(wire.KindNode, 10, original)
		c.startMember(wire.KindGateway, 2, c.copyBucket(original))
		c.startMember(wire.KindGateway, 3, original)
		c.removeFirstMember()
		c.expectAccess(true, 3, 10)
		c.expectAccess(false, 2)
	})
}

func TestMembersThatStartTogetherFindEachOther(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		for id := range wire.MemberID(6) {
			c.addMember([]wire.MemberKind{wire.KindGateway, wire.KindNode}[id%2], id+1, original)
		}
		c.publishMembers()
		c.expectAccess(true, 1, 2, 3, 4, 5, 6)
	})
}

func TestNameSufficesBesideGatewayWithoutWitness(t *testing.T) {
	runCluster(t, func(c *testCluster, original objectstore.Bucket) {
		c.members, c.stops[1] = []*wire.Member{{ID: 1, Kind: wire.KindGateway, Store: "name", MaxProtocol: protocolVersion - 1}}, func() {}
		c.startMember(wire.KindNode, 10, original)
		c.startMember(wire.KindGateway, 2, original)
		c.removeFirstMember()
		c.expectAccess(true, 2, 10)
	})
}
