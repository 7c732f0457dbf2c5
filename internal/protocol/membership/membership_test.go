package membership

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestDepartedNodeIsKeptUntilItIsReplacedOrTimesOut(t *testing.T) {
	const start = clock.Running(1)
	frozen := &wire.Member{ID: 1, Kind: wire.KindNode, Name: "frozen"}
	restarted := &wire.Member{ID: 2, Kind: wire.KindNode, Name: "restarted"}
	var index Index
	index.SetMembers(start, []*wire.Member{frozen, restarted, {ID: 3, Kind: wire.KindGateway}})
	index.SetMembers(start, nil)
	if departed := index.ListDeparted(); !slices.Equal(departed, []wire.MemberID{1, 2}) {
		t.Fatalf("departed nodes are %v, expected 1 and 2", departed)
	}
	lastInstant := start.Add(ReturnTimeout - 1)
	index.SetMembers(lastInstant, []*wire.Member{{ID: 4, Kind: wire.KindNode, Name: restarted.Name}})
	if member, isRegistered := index.FindMember(frozen.ID); member != frozen || isRegistered || !index.IsExpected(lastInstant, frozen.ID) {
		t.Errorf("the frozen node is %+v with isRegistered %t", member, isRegistered)
	}
	if member, _ := index.FindMember(restarted.ID); member != nil {
		t.Errorf("the replaced node is %+v, expected nil", member)
	}
	if index.IsExpected(lastInstant+1, frozen.ID) || !index.HasExpired(lastInstant+1, frozen.ID) {
		t.Error("the frozen node has not expired after ReturnTimeout")
	}
}

func TestFrameRestartsReturnTimeoutOfExpiredNode(t *testing.T) {
	node := &wire.Member{ID: 1, Kind: wire.KindNode}
	var index Index
	index.AddDeparted(1, []*wire.Member{node})
	now := clock.Running(1).Add(ReturnTimeout)
	index.SetMembers(now, nil)
	if member, _ := index.FindMember(node.ID); member != node || len(index.ListDeparted()) > 0 {
		t.Fatalf("the expired node is %+v, and the departed nodes are %v", member, index.ListDeparted())
	}
	index.RecordFrame(now, node.ID)
	index.RecordFrame(now+1, node.ID)
	if now = now.Add(ReturnTimeout); index.HasExpired(now, node.ID) || !index.HasExpired(now+1, node.ID) {
		t.Error("the node does not expire exactly ReturnTimeout after its last frame")
	}
	if departed := index.ListDeparted(); !slices.Equal(departed, []wire.MemberID{node.ID}) {
		t.Errorf("departed nodes are %v, expected 1", departed)
	}
}
