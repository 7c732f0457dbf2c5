package call

import (
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

func TestContinuationNeedsLogSpaceForItsOutput(t *testing.T) {
	f := newFixture()
	f.Settings.Budget.Rate = sessionlog.SizeLimit
	first := newRequest(wire.OperationCreate, 0, "hello")
	first.Source = make([]byte, sessionlog.SizeLimit-10_000)
	f.startTurn(t, first)
	f.FinishTurn()
	for maxTokens, expected := range map[uint64]wire.Code{10: wire.CodeOK, 5000: wire.CodeContextTooLarge} {
		request := newRequest(wire.OperationContinue, 0, "hello again")
		request.MaxTokens = maxTokens
		_, refusal := f.newCall(request).BuildTurn(&f.Log)
		nodetest.RequireEqual(t, "code", refusal.Code, expected)
	}
	detailed := newRequest(wire.OperationContinue, 0, "hello again")
	detailed.MaxTokens, detailed.Features = 100, engine.FeatureLogprobs
	_, refusal := f.newCall(detailed).BuildTurn(&f.Log)
	nodetest.RequireEqual(t, "code of a turn with log probabilities", refusal.Code, wire.CodeContextTooLarge)
	unlimited := newRequest(wire.OperationTurn, 3, "again")
	unlimited.MaxTokens = 0
	_, refusal = f.newCall(unlimited).BuildTurn(&f.Log)
	nodetest.RequireEqual(t, "code of a session's turn without max_tokens", refusal.Code, wire.CodeOK)
}
