package gateway

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GetHistory returns the pauses, refusals and lost sessions that the gateway has seen.
func (g *Gateway) GetHistory() *history.Recorder { return &g.history }

// recordRefusal records err if the cluster is at fault, and not the client.
func (g *Gateway) recordRefusal(err *api.Error) {
	if err.Status == http.StatusServiceUnavailable && err.Code != api.CodeGatewayDraining {
		g.history.Record(history.Event{Kind: history.Refusal, Cause: string(err.Code)})
	}
}

// lossTracker finds the sessions that this gateway has marked as failed, which no node
// is left to report. Of all gateways, only the one whose swap was applied counts each.
type lossTracker struct {
	// unresolved holds the keys of the swaps whose outcome is not yet known.
	unresolved map[string]bool
}

// observeResult reports whether result is the first to show that self has failed a session.
func (t *lossTracker) observeResult(self wire.MemberID, request *wire.DirectoryRequest, result *wire.DirectoryResult) bool {
	if request.Next.Failure == wire.CodeOK && !t.unresolved[request.Key] {
		return false
	}
	if result.Err != nil || request.Action == wire.DirectoryReadStale {
		if t.unresolved == nil {
			t.unresolved = map[string]bool{}
		}
		t.unresolved[request.Key] = true
		return false
	}
	delete(t.unresolved, request.Key)
	return result.Record.Failure != wire.CodeOK && result.Record.Proposer == self
}

// recordLoss requires the driver's lock.
func (g *Gateway) recordLoss(request *wire.DirectoryRequest, result *wire.DirectoryResult) {
	isLoss := g.losses.observeResult(g.config.Self.ID, request, result)
	if isLoss {
		g.history.Record(history.Event{Kind: history.Failure, Cause: string(result.Record.Failure), Key: request.Key, Epoch: result.Record.Epoch})
	}
}
