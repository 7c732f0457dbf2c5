package bench

import (
	"context"

	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// The size of an opening turn, in tokens.
const openingInputTokens, openingOutputTokens = 16, 2

// openConversation runs a short first turn through a random one of Config.OpeningGatewayURLs, and reports
// whether the planned turns can follow. They then stream from the node that this gateway has chosen, as they
// would behind a round-robin balancer.
func (s *session) openConversation(ctx context.Context) bool {
	if len(s.openingGateways) == 0 || s.api == APISession {
		return true
	}
	opening := workload.Turn{Kind: workload.First, Input: workload.Text{Seed: s.random.Uint64(), TokenCount: openingInputTokens}, MaxTokens: openingOutputTokens}
	for index := range s.plan.Turns {
		s.plan.Turns[index].HistoryLength++
	}
	s.openingGateway = s.openingGateways[s.random.IntN(len(s.openingGateways))]
	defer func() { s.openingGateway = nil }()
	return s.prepareTurn(opening).streamEvents(ctx)
}
