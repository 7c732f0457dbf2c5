package memory_test

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

func TestFinishedReplayableTurnExpiresLikeACache(t *testing.T) {
	n := nodetest.NewNode(1)
	s := n.AddSession("tenant/id", wire.RoleOwner)
	isExpired := func() (result bool) {
		s.Blocks.SetUsage(&admission.Usage{LogBytes: n.Settings.MemoryBytes / 2})
		n.Memory.ExpireCaches(func(wire.UID, memory.Eviction) { result = true })
		return result
	}
	s.AppendEntry(wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 1, Fingerprint: n.Settings.Fingerprint, Lifetime: wire.LifetimeReplayable}})
	nodetest.RequireEqual(t, "the running turn expires", isExpired(), false)
	s.FinishTurn()
	nodetest.RequireEqual(t, "the finished turn expires", isExpired(), true)

	s.Blocks.SetUsage(&admission.Usage{LogBytes: 100})
	addSession(n, wire.RoleOwner, false).Blocks.SetUsage(&admission.Usage{LogBytes: n.Settings.MemoryBytes / 3})
	n.Memory.ExpireCaches(func(wire.UID, memory.Eviction) { t.Error("the turn expires for the size of a stored log") })

	for range 2 {
		s.AppendEntry(wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 1, Fingerprint: n.Settings.Fingerprint, Lifetime: wire.LifetimeEphemeral}})
		s.FinishTurn()
	}
	s.AppendEntry(wire.Entry{Kind: wire.EntryErase, TurnIndex: 2})
	nodetest.RequireEqual(t, "it expires while a later turn may have a reader", isExpired(), false)
}
