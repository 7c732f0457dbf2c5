package membership

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestDepartedNodeIsKeptUntilItIsReplacedOrTimesOut(t *testing.T) {
	const start = clock.Monotonic(1)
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
	if member, isRegistered := index.FindMember(lastInstant, frozen.ID); member != frozen || isRegistered {
		t.Errorf("the frozen node is %+v with isRegistered %t", member, isRegistered)
	}
	if member, _ := index.FindMember(lastInstant, restarted.ID); member != nil {
		t.Errorf("the replaced node is %+v, expected nil", member)
	}
	if member, _ := index.FindMember(lastInstant+1, frozen.ID); member != nil {
		t.Errorf("after ReturnTimeout the frozen node is %+v, expected nil", member)
	}
}
