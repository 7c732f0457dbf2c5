package follower

import (
	"fmt"
	"testing"

	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

// fixture follows owner 2, with the log but no block of a stream of 40 blocks and one token.
type fixture struct {
	*nodetest.Node
	*nodetest.Session
	Follower
	source *nodetest.Session
}

func newFixture(t *testing.T, assignment Assignment) *fixture {
	f := &fixture{Node: nodetest.NewNode(2), source: nodetest.NewNode(1).AddSession("tenant/id", wire.RoleOwner)}
	f.Session = f.AddSession("tenant/id", assignment.Role)
	f.Follower = New(&Services{Settings: f.Settings, Sender: f.Peers}, &wire.Record{UID: 1, Epoch: 1, Owner: 2}, &f.Log, &f.Blocks, wire.Checkpoint{})
	f.Blocks.SetPermittedLag(16 * nodetest.TokensPerBlock)
	f.SetAssignment(assignment)
	f.source.StartTurn(1, 40, 1000)
	f.receiveTokens(t, 1)
	return f
}

// receiveTokens applies the Append of count more tokens, from an owner with all blocks.
func (f *fixture) receiveTokens(t *testing.T, count int) {
	f.source.GenerateTokens(count)
	_, index := f.GetApplied()
	length := f.source.Log.GetLength()
	err := f.ApplyAppend(&wire.Append{
		Index: index + 1, Checkpoint: wire.Checkpoint{Length: length},
		Entries: f.source.Log.ReadRange(f.Log.GetLength(), length), HeldBlocks: f.source.Blocks.CountListed(),
	})
	nodetest.RequireEqual(t, "error", err, nil)
	f.FollowLog()
}

func (f *fixture) requireRanges(t *testing.T, isVoter bool, expected ...string) {
	t.Helper()
	var actual []string
	for _, missing := range f.AppendMissingRanges(nil, isVoter, isVoter) {
		actual = append(actual, fmt.Sprintf("%s %d-%d", transcript.PriorityNames[missing.Priority], missing.From, missing.To))
	}
	nodetest.RequireEqual(t, "missing ranges", actual, expected)
}

func TestBlocksForWhichTokensWaitAreFetchedFirst(t *testing.T) {
	f := newFixture(t, Assignment{Role: wire.RoleBuddy})
	f.receiveTokens(t, 12*nodetest.TokensPerBlock)
	f.requireRanges(t, true, "live 40-52", "repair 0-40")
	f.receiveTokens(t, 2*nodetest.TokensPerBlock)
	f.requireRanges(t, true, "tail 40-42", "live 40-54", "repair 0-40")
	f.StoreBlocks(40, 54)
	f.StoreBlocks(0, 10)
	f.requireRanges(t, true, "repair 10-40")
	nodetest.RequireEqual(t, "progress", f.GetBlockProgress(), wire.BlockProgress{Missing: 30, Frontier: 54})

	length := f.Log.GetLength()
	nodetest.RequireEqual(t, "error", f.ApplyAppend(&wire.Append{Checkpoint: wire.Checkpoint{Length: length + 100}, HeldBlocks: 54}), nil)
	nodetest.RequireEqual(t, "ranges of an incomplete log", f.AppendMissingRanges(nil, true, true),
		[]copier.Range{{Source: 2, Object: wire.ObjectLog, Priority: wire.TransferTail, From: length, To: length + 100}})
}

func TestOnlyVotersGetTheLivePriority(t *testing.T) {
	for role, priority := range map[wire.Role]string{wire.RoleStandby: "standby", wire.RoleLearner: "repair"} {
		f := newFixture(t, Assignment{Role: role, Priority: wire.AdmissionRepair})
		f.receiveTokens(t, nodetest.TokensPerBlock)
		f.requireRanges(t, false, priority+" 40-41", priority+" 0-40")
		f.requireRanges(t, true, "live 40-41", "repair 0-40")
	}
}

func TestOnlyTheLogOfAStandbyIsUrgent(t *testing.T) {
	f := newFixture(t, Assignment{Role: wire.RoleStandby, Priority: wire.AdmissionRepair, IsUrgent: true})
	nodetest.RequireEqual(t, "priority of the blocks", f.AppendMissingRanges(nil, true, false)[0].Priority, wire.TransferStandby)
	nodetest.RequireEqual(t, "error", f.ApplyAppend(&wire.Append{Index: 2, Checkpoint: wire.Checkpoint{Length: f.Log.GetLength() + 32}}), nil)
	for isVoter, expected := range map[bool]wire.TransferPriority{false: wire.TransferRepair, true: wire.TransferTail} {
		nodetest.RequireEqual(t, "priority of the log", f.AppendMissingRanges(nil, isVoter, false)[0].Priority, expected)
	}
}

func TestInputKeepsItsPriorityAfterTheFirstToken(t *testing.T) {
	f := newFixture(t, Assignment{Role: wire.RoleBuddy})
	f.StoreBlocks(0, 30)
	f.ResetBase()
	f.requireRanges(t, true, "input 30-40")
	f.receiveTokens(t, 4*nodetest.TokensPerBlock)
	f.requireRanges(t, true, "tail 30-32", "input 30-44")
	f.StoreBlocks(30, 40)
	f.requireRanges(t, true, "live 40-44")
}

func TestBlocksAreAcknowledgedOnlyIfTheOwnerMayBeWaiting(t *testing.T) {
	f := newFixture(t, Assignment{Role: wire.RoleBuddy})
	requireReports := func(expected ...string) {
		t.Helper()
		_, appliedIndex := f.GetApplied()
		for index, blocks := range expected {
			expected[index] = fmt.Sprintf("2: Ack UID=1 Epoch=1 Index=%d Length=%d Blocks={%s} LagTokens=256", appliedIndex, f.Log.GetLength(), blocks)
		}
		f.ReportBlocks()
		f.RequireMessages(t, expected...)
	}
	requireReports("Missing=40 Frontier=40")
	requireReports()
	f.StoreBlocks(0, 40)
	f.SetSealed(true)
	requireReports()
	f.SetSealed(false)
	requireReports("Frontier=40")
	f.receiveTokens(t, 8*nodetest.TokensPerBlock)
	f.StoreBlocks(40, 48)
	requireReports() // within half of the lag bound
	f.receiveTokens(t, nodetest.TokensPerBlock)
	requireReports("Frontier=48")
	f.Index.DropBlock(f.Blocks.GetList(), 47)
	requireReports("Frontier=47")
	f.Index.DropBlock(f.Blocks.GetList(), 30)
	requireReports("Missing=10 Frontier=47")
	f.receiveTokens(t, 16*nodetest.TokensPerBlock)
	f.Blocks.SetPermittedLag(1000)
	f.ReportBlocks()
	if f.acknowledgedLag != 1000 {
		t.Errorf("an owner that may be waiting knows only of the lag %d", f.acknowledgedLag)
	}
}

func TestPromotedStandbyKeepsHalfOfTheLagFree(t *testing.T) {
	for lagBlocks, expected := range map[int]wire.BlockProgress{8: {Frontier: 40}, 9: {Missing: 9, Frontier: 49}} {
		f := newFixture(t, Assignment{Role: wire.RoleStandby})
		f.StoreBlocks(0, 40)
		f.receiveTokens(t, lagBlocks*nodetest.TokensPerBlock)
		f.SetAssignment(Assignment{Role: wire.RoleBuddy})
		f.ExtendBase()
		nodetest.RequireEqual(t, "progress", f.GetBlockProgress(), expected)
	}
}

func TestNewEpochLeavesBlocksBeyondASmallLagToRepair(t *testing.T) {
	f := newFixture(t, Assignment{Role: wire.RoleBuddy})
	f.StoreBlocks(0, 30)
	f.Blocks.SetPermittedLag(4 * nodetest.TokensPerBlock)
	f.SetAssignment(Assignment{Role: wire.RoleBuddy})
	nodetest.RequireEqual(t, "progress", f.GetBlockProgress(), wire.BlockProgress{Missing: 10, Frontier: 40})
}
