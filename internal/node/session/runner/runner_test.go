package runner

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// fixture is a Runner with a scripted engine.
type fixture struct {
	*nodetest.Node
	*nodetest.Session
	runner Runner
	// start is the latest engine.CommandStart.
	start generation.Command
}

// newFixture adds a session to n whose turn has an input of 20 blocks and at most three tokens.
func newFixture(n *nodetest.Node) *fixture {
	f := &fixture{Node: n, Session: n.AddSession("tenant/id", wire.RoleOwner)}
	f.StartTurn(1, 20, 3)
	reporter := telemetry.NewReporter(&n.Recorder, "tenant/id", &wire.Record{}, &f.Log)
	f.runner = New(&Services{
		Settings: n.Settings, Now: &n.Now, Scheduler: n.Scheduler, Index: n.Index, Engine: f,
		FindBlocks: func(uid wire.UID) *memory.Context { return &n.Sessions[uid-1].Blocks },
	}, f.UID, &f.Log, &f.Blocks, &reporter, nil)
	return f
}

func (f *fixture) SendCommands(commands []generation.Command) {
	for _, command := range commands {
		if command.Kind == engine.CommandStart {
			f.start = command
		}
	}
}

func (f *fixture) requirePhase(t *testing.T, expected Phase) {
	t.Helper()
	nodetest.RequireEqual(t, "phase", f.runner.Reconcile(false, true), expected)
	if expected == PhaseRunning {
		f.runner.SetCeiling(1000)
	}
}

// emitEvent passes event for the latest sequence, which publishes the blocks in [from, to).
func (f *fixture) emitEvent(event engine.Event, from, to int) Outcome {
	event.ID = f.start.ID
	output := &generation.Output{Event: event}
	for index := from; index < to; index++ {
		output.Blocks = append(output.Blocks, nodetest.NewBlock(index))
	}
	sequence, err := f.Scheduler.HandleOutput(f.Now.Running, output)
	if sequence == nil || !f.runner.UsesSequence(sequence) {
		return OutcomePrefill
	}
	return f.runner.HandleOutput(output, err)
}

var token = engine.Event{Kind: engine.EventToken, State: []byte("state")}

func TestTurnEndsWithItsReason(t *testing.T) {
	for finish, reason := range map[engine.Finish]wire.FinishReason{
		engine.FinishNone: wire.FinishLength, engine.FinishStop: wire.FinishStop, engine.FinishToolCalls: wire.FinishToolCalls,
	} {
		f := newFixture(nodetest.NewNode(1))
		f.StoreBlocks(0, 5)
		f.requirePhase(t, PhaseRunning)
		outcomes := []Outcome{f.emitEvent(token, 5, 20), f.emitEvent(token, 0, 0), f.emitEvent(engine.Event{Kind: engine.EventToken, Finish: finish}, 0, 0)}
		nodetest.RequireEqual(t, "outcomes", outcomes, []Outcome{OutcomeToken, OutcomeToken, OutcomeFinished})
		nodetest.RequireEqual(t, "done event", f.Log.ReadDone(f.Log.GetLastTurn()), wire.Done{Reason: reason, InputTokens: 320, CachedTokens: 80, OutputTokens: 3, ContextTokens: 323})
		f.requirePhase(t, PhaseIdle)
	}
}

// newGroup returns an event of tokenCount tokens.
func newGroup(tokenCount int, finish engine.Finish) engine.Event {
	group := token
	group.Preceding, group.Finish = slices.Repeat([]engine.Event{{Kind: engine.EventToken}}, tokenCount-1), finish
	return group
}

func TestGroupIsAppendedAtOnce(t *testing.T) {
	for _, test := range []struct {
		group    engine.Event
		expected wire.Done
	}{
		{newGroup(2, engine.FinishNone), wire.Done{OutputTokens: 2}},
		{newGroup(2, engine.FinishStop), wire.Done{OutputTokens: 2, Reason: wire.FinishStop}},
		{newGroup(3, engine.FinishNone), wire.Done{OutputTokens: 3, Reason: wire.FinishLength}},
		{newGroup(40, engine.FinishStop), wire.Done{OutputTokens: 3, Reason: wire.FinishLength}},
	} {
		for _, isAheadOfClaim := range []bool{false, true} {
			f := newFixture(nodetest.NewNode(1))
			nodetest.RequireEqual(t, "phase", f.runner.Reconcile(false, true), PhaseRunning)
			f.runner.SetCeiling(321)
			if isAheadOfClaim && f.runner.WithholdLastToken(&generation.Output{Event: test.group}) {
				nodetest.RequireEqual(t, "output tokens of a withheld group", f.Log.CountOutputTokens(), 0)
				nodetest.RequireEqual(t, "result of ReleaseLastToken", f.runner.ReleaseLastToken(), true)
			} else {
				f.emitEvent(test.group, 0, (321+len(test.group.Preceding))/nodetest.TokensPerBlock)
				nodetest.RequireEqual(t, "turn has ended ahead of its claim", isAheadOfClaim && !f.Log.IsRunning(), false)
			}
			actual := wire.Done{OutputTokens: f.Log.CountOutputTokens()}
			if f.Log.IsRunning() {
				nodetest.RequireEqual(t, "state", f.runner.GetState(), token.State)
			} else {
				actual.Reason = f.Log.ReadDone(f.Log.GetLastTurn()).Reason
			}
			nodetest.RequireEqual(t, "result", actual, test.expected)
		}
	}
}

func TestCancelledTurnKeepsLateBlocksButNoToken(t *testing.T) {
	f := newFixture(nodetest.NewNode(1))
	f.requirePhase(t, PhaseRunning)
	f.runner.FinishTurn(wire.FinishCancelled)
	f.emitEvent(token, 0, 20)
	nodetest.RequireEqual(t, "output tokens", f.Log.CountOutputTokens(), 0)
	nodetest.RequireEqual(t, "checksums", len(f.Log.GetChecksums()), 20)
}

func TestSharedPrefixIsComputedOnce(t *testing.T) {
	n := nodetest.NewNode(1)
	first, second := newFixture(n), newFixture(n)
	first.requirePhase(t, PhaseRunning)
	second.requirePhase(t, PhaseWaiting)
	first.emitEvent(engine.Event{Kind: engine.EventProgress}, 0, 12)
	second.requirePhase(t, PhaseWaiting)
	first.runner.FinishTurn(wire.FinishCancelled)
	second.requirePhase(t, PhaseRunning)
	nodetest.RequireEqual(t, "blocks at the start", len(second.start.Blocks), 12)
}

func TestSequenceRestartsBeforeADamagedBlock(t *testing.T) {
	f := newFixture(nodetest.NewNode(1))
	f.requirePhase(t, PhaseRunning)
	f.emitEvent(token, 0, 20)
	f.Index.DropBlock(f.Blocks.GetList(), 2)
	f.requirePhase(t, PhaseRunning)
	nodetest.RequireEqual(t, "blocks at the start", len(f.start.Blocks), 2)
	nodetest.RequireEqual(t, "sequence", *f.start.Sequence, engine.Sequence{Model: "model", Tokens: f.Log.GetTokens(), OutputStart: 320, MaxTokens: 3, State: token.State, IsRebuild: true, IsPlainText: true,
		CacheScope: f.Blocks.ComputeCacheScope()})
	nodetest.RequireEqual(t, "outcome", f.emitEvent(token, 2, 20), OutcomeToken)
	nodetest.RequireEqual(t, "BlocksRebuilt", f.Recorder.BlocksRebuilt, 18)
}

func TestExactEngineYieldsNoTokenFromAWrongRebuild(t *testing.T) {
	type result struct {
		Outcome                                  Outcome
		OutputTokens, HeldBlocks, ReleasedBlocks int
	}
	for isExact, expected := range map[bool]result{true: {OutcomeFailed, 1, 0, 20}, false: {OutcomeToken, 2, 20, 0}} {
		f := newFixture(nodetest.NewNode(1))
		f.Settings.Engine.IsExact = isExact
		f.GenerateTokens(1)
		f.requirePhase(t, PhaseRunning)
		outcome := f.emitEvent(token, 100, 120)
		nodetest.RequireEqual(t, fmt.Sprint("result with IsExact ", isExact), result{outcome, f.Log.CountOutputTokens(), f.Blocks.CountHeld(), len(f.Released)}, expected)
	}
}

func TestThirdFailureWithoutProgressEndsTheTurn(t *testing.T) {
	f := newFixture(nodetest.NewNode(1))
	for index, expected := range []Phase{PhaseWaiting, PhaseWaiting, PhaseWaiting, PhaseUnrecoverable} {
		f.requirePhase(t, PhaseRunning)
		if index == 1 {
			f.emitEvent(token, 0, 20)
		}
		nodetest.RequireEqual(t, "outcome", f.emitEvent(engine.Event{Kind: engine.EventClosed, Err: io.EOF}, 0, 0), OutcomeFailed)
		f.Scheduler.TakeCommands(f.Now, f.SendCommands) // starts a health probe, which passes
		f.emitEvent(token, 0, 0)
		f.emitEvent(engine.Event{Kind: engine.EventClosed}, 0, 0)
		f.requirePhase(t, expected)
		f.AdvanceClocks(localRetryDelay)
	}
}

func TestForcedFunctionIsCalledOnce(t *testing.T) {
	f := newFixture(nodetest.NewNode(1))
	f.runner.FinishTurn(wire.FinishCancelled)
	turn := &wire.Turn{Model: "model", MaxTokens: 1, Fingerprint: f.Settings.Fingerprint, ForcesSingleCall: true, Context: wire.Patch{Keep: 320}}
	f.Log.SetPatches(turn, []byte(`{"tool_choice":"required"}`), nil)
	f.Log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: turn})
	f.runner.StartTurn(nil)
	f.requirePhase(t, PhaseRunning)
	parameters, err := engine.DecodeParameters(f.start.Sequence.Parameters)
	nodetest.RequireEqual(t, fmt.Sprint("parameters with the error ", err), parameters, engine.Parameters{ToolChoice: engine.ToolChoiceRequired, SingleToolCall: true})
}

func TestUnavailableEngineCountsNoFault(t *testing.T) {
	f := newFixture(nodetest.NewNode(1))
	for index := range 5 {
		f.requirePhase(t, PhaseRunning)
		nodetest.RequireEqual(t, "FollowsFailure", f.start.Sequence.FollowsFailure, index > 0)
		nodetest.RequireEqual(t, "outcome", f.emitEvent(engine.Event{Kind: engine.EventClosed, Err: engine.ErrUnavailable}, 0, 0), OutcomeFailed)
		nodetest.RequireEqual(t, "faults", f.Log.CountFaults(), 0)
		f.AdvanceClocks(localRetryDelay)
	}
}

func TestCacheScopeIdentifiesTenantAndSalt(t *testing.T) {
	n, scopes := nodetest.NewNode(1), map[string]int{}
	for _, key := range []string{"a/1", "a/2", "b/1", "/1"} {
		for _, salt := range []wire.CacheSalt{0, 1} {
			s := n.AddSession(key, wire.RoleOwner)
			s.Log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 1, CacheSalt: salt}})
			scopes[s.Blocks.ComputeCacheScope()]++
			nodetest.RequireEqual(t, fmt.Sprintf("IsDefaultScope of %s with salt %d", key, salt), s.Blocks.IsDefaultScope(), key == "/1" && salt == 0)
		}
	}
	nodetest.RequireEqual(t, "sessions of each scope", slices.Sorted(maps.Values(scopes)), []int{1, 1, 1, 1, 2, 2})
}
