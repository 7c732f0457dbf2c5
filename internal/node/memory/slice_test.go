package memory_test

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

const sliceBlocks = 100

// runSlices fails if one slice lists or frees too many blocks, and returns the completed sessions.
func runSlices(t *testing.T, n *nodetest.Node) (listed []wire.UID) {
	t.Helper()
	for next := n.Now.Monotonic; next != clock.Never; {
		n.Now.Monotonic = next
		before := n.Index.GetTotals().Listed
		next = n.Memory.RunSlice(next, func(uid wire.UID) { listed = append(listed, uid) })
		if change := n.Index.GetTotals().Listed - before; max(change, -change) > sliceBlocks {
			t.Fatalf("a slice changed the listed blocks by %d, expected at most %d", change, sliceBlocks)
		}
	}
	return listed
}

func addLongSession(n *nodetest.Node, role wire.Role, token uint32) *nodetest.Session {
	n.Settings.SliceBlocks = sliceBlocks
	s := n.AddSession("tenant/id", role)
	s.StartTurn(token, 4*sliceBlocks, 1)
	reconcile(n, s)
	return s
}

func TestLongContextsAreListedAndFreedInSlices(t *testing.T) {
	n := nodetest.NewNode(1)
	standby, owned := addLongSession(n, wire.RoleStandby, 1), addLongSession(n, wire.RoleOwner, 2)
	nodetest.RequireEqual(t, "turn waits", owned.Blocks.IsLoading(), true)
	reservedBytes := n.Ledger.GetReservedBytes()
	nodetest.RequireEqual(t, "order", runSlices(t, n), []wire.UID{owned.UID, standby.UID})
	nodetest.RequireEqual(t, "reserved bytes", n.Ledger.GetReservedBytes(), reservedBytes)

	owned.StoreBlocks(0, 4*sliceBlocks)
	owned.Blocks.TruncateBlocks(0)
	nodetest.RequireEqual(t, "at most one slice is freed at once", len(n.Released) <= sliceBlocks, true)
	nodetest.RequireEqual(t, "pinned blocks", n.Index.GetTotals().Pinned, 0)
	runSlices(t, n)
	nodetest.RequireEqual(t, "freed blocks", len(n.Released), 4*sliceBlocks)
}

func TestUnlistedSharedBlocksCauseNoRefusal(t *testing.T) {
	n := nodetest.NewNode(1)
	for range 5 {
		addLongSession(n, wire.RoleOwner, 1)
		nodetest.RequireEqual(t, "IsMemoryExhausted", n.Ledger.IsMemoryExhausted(), false)
	}
}
