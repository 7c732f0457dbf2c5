package call

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// fixture renders each byte of an input as one token.
type fixture struct {
	*nodetest.Node
	*nodetest.Session
	services *Services
}

func newFixture() *fixture {
	f := &fixture{Node: nodetest.NewNode(1)}
	f.Session = f.AddSession("", wire.RoleOwner)
	f.services = &Services{Settings: f.Settings, Scheduler: f.Scheduler, Ledger: f.Ledger, QueueJob: renderInPlace, Random: rand.New(rand.NewPCG(1, 1)), Report: f.Recorder.Report}
	return f
}

func renderInPlace(c *Call, job *RenderJob) {
	var tokens []uint32
	for _, character := range job.Request.Input {
		tokens = append(tokens, uint32(character))
	}
	job.SetResult(tokens, map[string]error{"invalid": engine.ErrInvalidInput, "crash": io.EOF}[string(job.Request.Input)])
	*c = *job.GetCall()
}

func (f *fixture) newCall(request wire.Request) *Call {
	c := New(f.services, 9, &request)
	c.StartRendering(request.Model)
	return c
}

// startTurn appends the turn of request with two tokens, and returns the reply.
func (f *fixture) startTurn(t *testing.T, request wire.Request) wire.Reply {
	t.Helper()
	c := f.newCall(request)
	turn, refusal := c.BuildTurn(&f.Log)
	nodetest.RequireEqual(t, "refusal", refusal, wire.Reply{})
	c.ChangeLog(&f.Log, func() { f.AppendEntry(wire.Entry{Kind: wire.EntryTurn, Turn: turn}) })
	f.GenerateTokens(2)
	return c.NewAcceptance("", &f.Log, f.Log.GetLastTurn())
}

func newRequest(operation wire.Operation, after uint64, input string) wire.Request {
	return wire.Request{Operation: operation, After: after, HasAfter: true, Model: "model", Input: []byte(input), MaxTokens: 10}
}

func TestEachRequestGetsItsTurnOrRefusal(t *testing.T) {
	f := newFixture()
	requireResult := func(request wire.Request, expected string) {
		t.Helper()
		turn, refusal := f.newCall(request).FindTurn(&f.Log)
		actual := cmp.Or(string(refusal.Code), "new turn")
		if turn != nil {
			actual = fmt.Sprint("turn ", turn.Index)
		}
		nodetest.RequireEqual(t, "result", actual, expected)
	}
	create, second := newRequest(wire.OperationCreate, 0, "first"), newRequest(wire.OperationTurn, 3, "second")
	f.startTurn(t, create)
	f.FinishTurn()
	f.startTurn(t, second) // turn 0 has the events 1 to 3, and turn 1 runs with 4 and 5
	requireResult(create, "turn 0")
	requireResult(second, "turn 1")
	for _, change := range []func(*wire.Request){
		func(r *wire.Request) { r.Input = nil },
		func(r *wire.Request) { r.Model = "endless" },
		func(r *wire.Request) { r.MaxTokens++ },
		func(r *wire.Request) { r.Seed++ },
		func(r *wire.Request) { r.HasSeed = true },
		func(r *wire.Request) { r.Nonce++ },
		func(r *wire.Request) { r.Stop = []string{"."} },
		func(r *wire.Request) { r.Parameters = []byte("{}") },
	} {
		other := create
		change(&other)
		requireResult(other, "conflict")
	}
	requireResult(newRequest(wire.OperationTurn, 5, "third"), "conflict")
	requireResult(newRequest(wire.OperationContinue, 0, "third"), "conflict")
	requireResult(newRequest(wire.OperationRead, 2, ""), "turn 0")
	requireResult(newRequest(wire.OperationRead, 5, ""), "turn 1")
	requireResult(newRequest(wire.OperationRead, 6, ""), "invalid_request")
	requireResult(newRequest(wire.OperationCancel, 2, ""), "turn 0")
	requireResult(newRequest(wire.OperationCancel, 3, ""), "turn 1")
	requireResult(newRequest(wire.OperationStatus, 0, ""), "turn 0")
	requireResult(wire.Request{Operation: wire.OperationStatus}, "turn 1")
	requireResult(newRequest(wire.OperationErase, 4, ""), "not_found")
	requireResult(newRequest(99, 0, ""), "invalid_request")

	f.FinishTurn()
	requireResult(newRequest(wire.OperationRead, 6, ""), "no_events")
	requireResult(newRequest(wire.OperationTurn, 3, "third"), "conflict")
	requireResult(newRequest(wire.OperationTurn, 5, "second"), "conflict")
	requireResult(newRequest(wire.OperationTurn, 6, "second"), "new turn")

	f.AppendEntry(wire.Entry{Kind: wire.EntryErase, TurnIndex: 0})
	requireResult(newRequest(wire.OperationRead, 0, ""), "not_found")
	requireResult(newRequest(wire.OperationErase, 0, ""), "turn 0")
	f.AppendEntry(wire.Entry{Kind: wire.EntryErase, TurnIndex: 1})
	requireResult(wire.Request{Operation: wire.OperationStatus}, "not_found")
	requireResult(newRequest(wire.OperationTurn, 6, "third"), "not_found")
	requireResult(newRequest(wire.OperationContinue, 0, "third"), "new turn")
}

func TestContinuationLogsOnlyWhatIsNew(t *testing.T) {
	f := newFixture()
	f.startTurn(t, newRequest(wire.OperationCreate, 0, "hello"))
	f.FinishTurn()
	for input, expected := range map[string]wire.Code{
		"hello you": wire.CodeOK, "hell, you": wire.CodeOK, "help, you": wire.CodeConflict, "hello": wire.CodeConflict,
		"invalid": wire.CodeInvalidRequest, "crash": wire.CodeNoCapacity,
	} {
		nodetest.RequireEqual(t, "code for "+input, f.newCall(newRequest(wire.OperationContinue, 0, input)).CheckContinuation("", &f.Log).Code, expected)
	}
	turn, _ := f.newCall(newRequest(wire.OperationContinue, 0, "hello!")).BuildTurn(&f.Log)
	nodetest.RequireEqual(t, "Context", turn.Context, wire.Patch{Keep: 5, Suffix: wire.EncodeTokens([]uint32{'!'})})
}

func TestOmittedSeedIsDrawnOnce(t *testing.T) {
	f := newFixture()
	seed := f.startTurn(t, newRequest(wire.OperationCreate, 0, "first")).Turn.Seed
	f.FinishTurn()
	nodetest.RequireEqual(t, "seed is drawn", seed != 0, true)
	nodetest.RequireEqual(t, "seed of the next turn", f.startTurn(t, newRequest(wire.OperationTurn, 3, "second")).Turn.Seed, seed)
	nodetest.RequireEqual(t, "explicit seed", newFixture().startTurn(t, wire.Request{Model: "model", HasSeed: true}).Turn.Seed, 0)
	nodetest.RequireEqual(t, "seed of an endless model", newFixture().startTurn(t, wire.Request{Model: "endless", MaxTokens: 2}).Turn.Seed, 0)
}

func TestTurnLimits(t *testing.T) {
	const memoryTokens = 11054 // of 88 bytes each, in 95% of the node's memory
	for name, test := range map[string]struct {
		contextLimit      int
		request           wire.Request
		expectedCode      wire.Code
		expectedMaxTokens int
	}{
		"omitted max_tokens":     {100, wire.Request{Input: make([]byte, 30)}, wire.CodeOK, 70},
		"at the context limit":   {100, wire.Request{Input: make([]byte, 30), MaxTokens: 70}, wire.CodeOK, 70},
		"over the context limit": {100, wire.Request{Input: make([]byte, 30), MaxTokens: 71}, wire.CodeContextTooLarge, 0},
		"no space for a token":   {100, wire.Request{Input: make([]byte, 100)}, wire.CodeContextTooLarge, 0},
		"overflowing max_tokens": {100, wire.Request{MaxTokens: math.MaxUint64}, wire.CodeContextTooLarge, 0},
		"empty stop string":      {100, wire.Request{Stop: []string{""}}, wire.CodeInvalidRequest, 0},
		"output over the memory": {1 << 20, wire.Request{Input: make([]byte, 30)}, wire.CodeOK, memoryTokens - 30},
		"endless output":         {1 << 20, wire.Request{Model: "endless"}, wire.CodeNoCapacity, 0},
		"input over the memory":  {1 << 20, wire.Request{Input: make([]byte, memoryTokens)}, wire.CodeNoCapacity, 0},
	} {
		f := newFixture()
		f.Settings.MaxContextTokens = test.contextLimit
		turn, refusal := f.newCall(test.request).BuildTurn(&f.Log)
		nodetest.RequireEqual(t, name+": code", refusal.Code, test.expectedCode)
		nodetest.RequireEqual(t, name+": MaxTokens", cmp.Or(turn, &wire.Turn{}).MaxTokens, test.expectedMaxTokens)
	}
}

func TestQuotaAdmitsExactlyWhatIsCharged(t *testing.T) {
	unlimited, limited := newFixture(), newFixture()
	for _, request := range []wire.Request{newRequest(wire.OperationCreate, 0, "first"), newRequest(wire.OperationTurn, 3, "second")} {
		request.QuotaBytes = unlimited.startTurn(t, request).Charge.AddedBytes - 1
		_, refusal := limited.newCall(request).BuildTurn(&limited.Log)
		nodetest.RequireEqual(t, "code", refusal.Code, wire.CodeQuotaExceeded)
		request.QuotaBytes++
		limited.startTurn(t, request)
		limited.FinishTurn()
		unlimited.FinishTurn()
	}
}

func TestDeferredRepliesAreChargedToTheirTenant(t *testing.T) {
	f := newFixture()
	busy, other := New(f.services, 9, &wire.Request{Key: "busy/"}), New(f.services, 9, &wire.Request{Key: "other/"})
	reply := busy.NewDeferredReply(wire.Reply{Turn: wire.TurnInfo{Source: make([]byte, replyMemorySize/2)}}, 1)
	nodetest.RequireEqual(t, "CanDeferReply", []bool{busy.CanDeferReply(), other.CanDeferReply()}, []bool{false, true})
	reply.OnRemove()
	nodetest.RequireEqual(t, "CanDeferReply after the removal", busy.CanDeferReply(), true)
}
