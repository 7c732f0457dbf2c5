package tracker

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// fixture owns a stream of 40 blocks and one token, with buddy 2 and standby 3.
type fixture struct {
	*nodetest.Node
	*nodetest.Session
	Tracker
}

func newFixture() *fixture {
	f := &fixture{Node: nodetest.NewNode(3)}
	f.Session = f.AddSession("tenant/id", wire.RoleOwner)
	f.StartTurn(1, 40, 100)
	f.GenerateTokens(1)
	f.StoreBlocks(0, 40)
	services := &Services{Settings: f.Settings, Now: &f.Now, Peers: f.Peers, Ledger: f.Ledger, Pacer: background.NewPacer(), ProtectionDelay: &f.Recorder.ProtectionDelay}
	f.Tracker = New(services, wire.Record{Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2, 3}}, &f.Log, &f.Blocks, 0)
	return f
}

// replicateLog sends an Append, which the follower id acknowledges with blocks. The standby acknowledges the log too.
func (f *fixture) replicateLog(id wire.MemberID, blocks wire.BlockProgress) {
	ack := &wire.Ack{Epoch: 1, Index: f.GetNextIndex(), Length: f.Log.GetLength(), Blocks: blocks, LagTokens: 256}
	f.AnnounceCheckpoint(&wire.Checkpoint{Length: ack.Length})
	f.RecordAck(f.FindFollower(3), &wire.Ack{Epoch: 1, Index: ack.Index, Length: ack.Length, Blocks: f.FindFollower(3).Ack.Blocks})
	f.RecordAck(f.FindFollower(id), ack)
	f.CommitAppends()
}

func TestGenerationWaitsOnlyForTheBuddysBlocks(t *testing.T) {
	f := newFixture()
	requireCeiling := func(expected int) {
		t.Helper()
		ceiling, isKnown := f.ComputeCeiling()
		nodetest.RequireEqual(t, "ceiling", ceiling, expected)
		nodetest.RequireEqual(t, "isKnown", isKnown, expected != 0)
	}
	requireCeiling(0)
	f.replicateLog(2, wire.BlockProgress{Frontier: 25})
	requireCeiling(25*nodetest.TokensPerBlock + 256)
	f.replicateLog(2, wire.BlockProgress{Frontier: 40})
	requireCeiling(641 + maxUncommittedTokens)
	f.GenerateTokens(80)
	requireCeiling(641 + maxUncommittedTokens)
	f.replicateLog(2, wire.BlockProgress{Frontier: 40})
	requireCeiling(640 + 100)
	f.FinishTurn()
	f.StartTurn(2, 1, 100)
	requireCeiling(0)
}

func TestWindowAppliesWhileAFollowerLacksCPU(t *testing.T) {
	f := newFixture()
	for range 2 {
		f.AnnounceCheckpoint(&wire.Checkpoint{Length: f.Log.GetLength()})
	}
	nodetest.RequireEqual(t, "IsWindowFull without contention", f.IsWindowFull(), false)
	f.Peers.GetPeer(3).SetCPUState(wire.CPUContended)
	for _, follower := range f.ListFollowers() {
		nodetest.RequireEqual(t, "IsWindowFull before a commit", f.IsWindowFull(), true)
		f.RecordAck(follower, &wire.Ack{Epoch: 1, Index: 1})
		f.CommitAppends()
	}
	nodetest.RequireEqual(t, "IsWindowFull after a commit", f.IsWindowFull(), false)
}

func TestProtectionFollowsTheBuddysBlocks(t *testing.T) {
	type protection struct {
		CompleteCopies          int
		IsRepairing, MayRelease bool
	}
	for name, test := range map[string]struct {
		isIdle   bool
		blocks   wire.BlockProgress
		expected protection
	}{
		"with the whole input":   {false, wire.BlockProgress{Frontier: 40}, protection{2, false, true}},
		"input in transit":       {false, wire.BlockProgress{Frontier: 39}, protection{1, false, true}},
		"beyond the lag bound":   {false, wire.BlockProgress{Frontier: 23}, protection{1, false, true}},
		"older block absent":     {false, wire.BlockProgress{Frontier: 40, Missing: 1}, protection{1, true, false}},
		"evicted during a turn":  {false, wire.BlockProgress{Missing: 40, IsEvicted: true}, protection{1, true, false}},
		"evicted within the lag": {false, wire.BlockProgress{Frontier: 24, IsEvicted: true}, protection{1, false, true}},
		"lagging while idle":     {true, wire.BlockProgress{Frontier: 39}, protection{1, false, true}},
		"complete while idle":    {true, wire.BlockProgress{Frontier: 40}, protection{2, false, true}},
		"copying while idle":     {true, wire.BlockProgress{Missing: 40}, protection{1, true, true}},
		"evicted while idle":     {true, wire.BlockProgress{Missing: 40, IsEvicted: true}, protection{1, false, true}},
	} {
		f := newFixture()
		f.Settings.HoldUntilCopied = true
		if test.isIdle {
			f.FinishTurn()
		}
		f.replicateLog(2, test.blocks)
		nodetest.RequireEqual(t, name, protection{f.CountCompleteCopies(), f.IsRepairing(), f.MayRelease()}, test.expected)
	}
}

func TestCompleteCopyMayLackOutputWithinTheLagBound(t *testing.T) {
	for outputBlocks, expectedCount := range map[int]int{16: 2, 17: 1} {
		f := newFixture()
		f.FinishTurn()
		f.StartTurn(2, 0, 1000)
		f.GenerateTokens(outputBlocks * nodetest.TokensPerBlock)
		f.StoreBlocks(40, 40+outputBlocks)
		f.replicateLog(2, wire.BlockProgress{Frontier: 40})
		nodetest.RequireEqual(t, "complete copies", f.CountCompleteCopies(), expectedCount)
	}
}

func TestFailedBuddyIsNoCopy(t *testing.T) {
	for name, fail := range map[string]func(*fixture){
		"crash":     func(f *fixture) { f.Peers.HandleRefused(2) },
		"rejection": func(f *fixture) { f.FindFollower(2).HasRejected = true },
		"ack timeout": func(f *fixture) {
			f.AdvanceClocks(1)
			nodetest.RequireEqual(t, "failed buddy while the Append is in a queue", f.FindFailedMember(), 0)
			header := wire.Header{SentAt: 1, Echo: f.Now.Monotonic}
			nodetest.RequireEqual(t, "error", f.Peers.HandleFrame(2, header.Encode(nil)), nil)
		},
	} {
		f := newFixture()
		f.replicateLog(3, wire.BlockProgress{Frontier: 40})
		f.replicateLog(2, wire.BlockProgress{Frontier: 40})
		f.AnnounceCheckpoint(&wire.Checkpoint{Length: f.Log.GetLength()})
		f.RecordAck(f.FindFollower(3), &f.FindFollower(3).Ack)
		f.AdvanceClocks(3 * f.Settings.SuspectTimeout)
		nodetest.RequireEqual(t, "copies before the "+name, f.CountCompleteCopies(), 3)
		fail(f)
		nodetest.RequireEqual(t, "failed buddy after the "+name, f.FindFailedMember(), 2)
		nodetest.RequireEqual(t, "copies after the "+name, f.CountCompleteCopies(), 2)
	}
}

func TestRepairEndsOnceWithTheBuddysReport(t *testing.T) {
	f := newFixture()
	f.StartRepair()
	var durations []time.Duration
	for _, missingCount := range []int{40, 0, 0, 0} {
		f.AdvanceClocks(time.Second)
		duration, hasEnded := f.ReconcileRepair()
		if hasEnded {
			durations = append(durations, duration)
		}
		f.replicateLog(2, wire.BlockProgress{Frontier: 40, Missing: missingCount})
	}
	nodetest.RequireEqual(t, "durations", durations, []time.Duration{3 * time.Second})
}
