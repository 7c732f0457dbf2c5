package memory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// reconcile does what the reconcile of a session does, with a log of one block's size.
func reconcile(n *nodetest.Node, s *nodetest.Session) {
	n.AdvanceClocks(time.Second)
	s.Blocks.Reconcile(n.Now.Monotonic, false, 0)
	s.Blocks.SetUsage(&admission.Usage{LogBytes: nodetest.BlockSize, IsSpare: s.Role == wire.RoleStandby})
}

// addSession adds a session with four blocks that no other has.
func addSession(n *nodetest.Node, role wire.Role, isRunning bool) *nodetest.Session {
	s := n.AddSession("tenant/id", role)
	s.StartTurn(uint32(s.UID), 4, 1)
	if !isRunning {
		s.FinishTurn()
	}
	reconcile(n, s)
	return s
}

type eviction struct {
	UID  wire.UID
	Kind memory.Eviction
}

// shrinkMemory sets the memory to just over blockCount blocks, and returns the distinct evictions.
func shrinkMemory(n *nodetest.Node, blockCount int64) (evictions []eviction) {
	n.Settings.MemoryBytes = blockCount*nodetest.BlockSize + 1
	n.Memory.EnforceLimit(func(uid wire.UID, kind memory.Eviction) {
		evictions = append(evictions, eviction{uid, kind})
		blocks := &n.Sessions[uid-1].Blocks
		usage := *blocks.GetUsage()
		if kind == memory.EvictionLog {
			usage = admission.Usage{}
		}
		blocks.SetUsage(&usage)
	})
	return slices.Compact(evictions)
}

func TestEvictionOrder(t *testing.T) {
	n := nodetest.NewNode(1)
	backedTurn, ownedTurn := addSession(n, wire.RoleBuddy, true), addSession(n, wire.RoleOwner, true)
	recent, old := addSession(n, wire.RoleOwner, true), addSession(n, wire.RoleBuddy, false)
	recent.FinishTurn()
	reconcile(n, recent)
	reconcile(n, old) // only a change of the log counts as use
	moved := addSession(n, wire.RoleBuddy, false)
	moved.Blocks.ApplyRecency(memory.Recency{LogLength: moved.Log.GetLength(), ChangedAt: 1})
	reconcile(n, moved)
	standby := addSession(n, wire.RoleStandby, true)

	nodetest.RequireEqual(t, "evictions at the limit", shrinkMemory(n, 30), nil)
	nodetest.RequireEqual(t, "evictions", shrinkMemory(n, 9), []eviction{
		{standby.UID, memory.EvictionBlocks},
		{moved.UID, memory.EvictionBlocks}, {old.UID, memory.EvictionBlocks}, {recent.UID, memory.EvictionBlocks},
		{standby.UID, memory.EvictionLog},
		{backedTurn.UID, memory.EvictionTurn}, {backedTurn.UID, memory.EvictionBlocks},
	})
	nodetest.RequireEqual(t, "blocks of the owned turn", ownedTurn.Blocks.CountListed(), 4)
}

func TestIdleSessionLosesOnlyTheExcessUntilItsNextTurn(t *testing.T) {
	n := nodetest.NewNode(1)
	s := addSession(n, wire.RoleOwner, false)
	s.StoreBlocks(0, 4)
	shrinkMemory(n, 4)
	nodetest.RequireEqual(t, "released handles", n.Released, []blockstore.Handle{nodetest.NewBlock(3).Handle})
	reconcile(n, s)
	nodetest.RequireEqual(t, "blocks after a reconcile", s.Blocks.CountListed(), 3)
	s.StartTurn(1, 1, 1)
	nodetest.RequireEqual(t, "blocks of the next turn", s.Blocks.CountListed(), 5)
}

func TestSuspendedTurnResumesOnceItFits(t *testing.T) {
	n := nodetest.NewNode(1)
	first, second := addSession(n, wire.RoleOwner, true), addSession(n, wire.RoleOwner, true)
	shrinkMemory(n, 9)
	reconcile(n, second)
	nodetest.RequireEqual(t, "IsSuspended beside the first turn", second.Blocks.IsSuspended(), true)
	first.FinishTurn()
	reconcile(n, first)
	reconcile(n, second)
	nodetest.RequireEqual(t, "IsSuspended", second.Blocks.IsSuspended(), false)
	nodetest.RequireEqual(t, "evictions", shrinkMemory(n, 9), []eviction{{first.UID, memory.EvictionBlocks}})
}

func TestOrderOfSuspension(t *testing.T) {
	n := nodetest.NewNode(1)
	addTurn := func(role wire.Role, maxTokens int, isComplete bool) eviction {
		s := n.AddSession("tenant/id", role)
		s.StartTurn(uint32(s.UID), 40, maxTokens)
		s.GenerateTokens(1)
		if isComplete {
			s.StoreBlocks(0, 40)
		}
		reconcile(n, s)
		return eviction{s.UID, memory.EvictionTurn}
	}
	const reserved, unreserved = 2, nodeconfig.GrowthHorizon + 1
	expected := []eviction{
		addTurn(wire.RoleBuddy, reserved, false), addTurn(wire.RoleBuddy, unreserved, true), addTurn(wire.RoleBuddy, reserved, true),
		addTurn(wire.RoleOwner, unreserved, true), addTurn(wire.RoleOwner, reserved, false),
	}
	actual := slices.DeleteFunc(shrinkMemory(n, 5), func(e eviction) bool { return e.Kind != memory.EvictionTurn })
	nodetest.RequireEqual(t, "suspensions", actual, expected)
}

func TestOwnedTurnTakesTheMemoryOfABackedOne(t *testing.T) {
	n := nodetest.NewNode(1)
	first, second := addSession(n, wire.RoleBuddy, true), addSession(n, wire.RoleBuddy, true)
	shrinkMemory(n, 9)
	reconcile(n, second)
	nodetest.RequireEqual(t, "IsSuspended as a buddy", second.Blocks.IsSuspended(), true)
	second.Role = wire.RoleOwner
	reconcile(n, second)
	nodetest.RequireEqual(t, "evictions", shrinkMemory(n, 9), []eviction{{first.UID, memory.EvictionTurn}, {first.UID, memory.EvictionBlocks}})
}

func TestStandbyBlocksTakeOnlyFreeMemory(t *testing.T) {
	n := nodetest.NewNode(1)
	shrinkMemory(n, 8)
	nodetest.RequireEqual(t, "blocks of the first standby", addSession(n, wire.RoleStandby, true).Blocks.CountListed(), 4)
	second := addSession(n, wire.RoleStandby, false)
	nodetest.RequireEqual(t, "blocks of the second standby", second.Blocks.CountListed(), 0)
	second.Role = wire.RoleBuddy
	second.Blocks.RestoreBlocks()
	nodetest.RequireEqual(t, "its blocks as a buddy", second.Blocks.CountListed(), 4)
}

func TestBlocksAreSharedWithinATenantAndFollowTheLog(t *testing.T) {
	n := nodetest.NewNode(1)
	for _, key := range []string{"a/first", "a/second", "b/first"} {
		n.AddSession(key, wire.RoleOwner).StartTurn(7, 4, 1)
	}
	n.Sessions[0].StoreBlocks(0, 4)
	s := n.Sessions[1]
	nodetest.RequireEqual(t, "blocks of the same tenant", s.Blocks.CountHeld(), 4)
	nodetest.RequireEqual(t, "blocks of another tenant", n.Sessions[2].Blocks.CountHeld(), 0)
	s.FinishTurn()
	edit := wire.Patch{Keep: 3*nodetest.TokensPerBlock - 1, Suffix: make([]byte, 100*wire.TokenSize)}
	s.AppendEntry(wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 1, Fingerprint: n.Settings.Fingerprint, Context: edit}})
	nodetest.RequireEqual(t, "blocks after an edit of the third", s.Blocks.CountHeld(), 2)
}

func TestOldestCachesExpireOnceLogsExceedTheirShare(t *testing.T) {
	n := nodetest.NewNode(1)
	var expired []wire.UID
	for _, isCache := range []bool{false, true, true, true} {
		s := addSession(n, wire.RoleOwner, false)
		if isCache {
			s.AppendEntry(wire.Entry{Kind: wire.EntryErase})
		}
		s.Blocks.SetUsage(&admission.Usage{LogBytes: n.Settings.MemoryBytes * 7 / 100})
		n.Memory.ExpireCaches(func(uid wire.UID, _ memory.Eviction) { expired = append(expired, uid) })
	}
	nodetest.RequireEqual(t, "expired sessions", expired, []wire.UID{2})
}

func TestLargestTenantIsEvicted(t *testing.T) {
	n := nodetest.NewNode(1)
	addIdleSession := func(key string, token uint32) *nodetest.Session {
		s := n.AddSession(key, wire.RoleOwner)
		s.StartTurn(token, 4, 1)
		s.FinishTurn()
		reconcile(n, s)
		return s
	}
	for range 3 {
		addIdleSession("small/id", 1) // shared blocks count once
	}
	oldest := addIdleSession("large/id", 1)
	addIdleSession("large/id", 2)
	nodetest.RequireEqual(t, "evictions", shrinkMemory(n, 16), []eviction{{oldest.UID, memory.EvictionBlocks}})
}

func TestSharedBlocksAreChargedOnce(t *testing.T) {
	n := nodetest.NewNode(1)
	for _, blockCount := range []int{4, 9, 6} {
		s := n.AddSession("tenant/id", wire.RoleOwner)
		s.StartTurn(1, blockCount, 1)
		reconcile(n, s)
	}
	for index, expectedCount := range []int64{10, 6, 0} {
		nodetest.RequireEqual(t, "duplicate bytes", n.Memory.GetDuplicateBytes("tenant"), expectedCount*nodetest.BlockSize)
		n.Sessions[index].Role = wire.RoleBuddy
		reconcile(n, n.Sessions[index])
	}
}
