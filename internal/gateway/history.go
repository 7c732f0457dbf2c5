package gateway

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GetHistory returns the pauses, refusals and lost sessions that the gateway has seen.
func (g *Gateway) GetHistory() *history.Recorder { return &g.history }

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

// historyWriter stores the gateway's history in every cell, so that no cell's outage hides it.
type historyWriter struct {
	config  *Config
	writers map[*directory.Client]*directory.HistoryWriter
}

func (g *Gateway) newHistoryWriter() historyWriter {
	return historyWriter{&g.config, map[*directory.Client]*directory.HistoryWriter{}}
}

func (w historyWriter) WriteHistory(ctx context.Context, value []byte) error {
	var group errgroup.Group
	for _, current := range w.config.Cells.List() {
		writer := w.writers[current.Client]
		if writer == nil {
			writer = current.Client.NewHistoryWriter(w.config.Self.ID, history.Window)
			w.writers[current.Client] = writer
		}
		group.Go(func() error { return writer.WriteHistory(ctx, value) })
	}
	return group.Wait()
}
