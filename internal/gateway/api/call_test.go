package api

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestKeyedTurnOfRemovedEngineIsRetryableOnlyWithoutLaterTurn(t *testing.T) {
	const doneID = 5
	service := NewService(Config{Logger: slog.New(slog.DiscardHandler)})
	key := "tenant/" + strings.Repeat("A", wire.DerivedIDLength)
	for lastEventID, expected := range map[uint64]wire.Code{doneID: wire.CodeSessionUnavailable, doneID + 1: wire.CodeRestoreFailed} {
		handler := (*callHandler)(service.newCall(wire.Request{Operation: wire.OperationRead, Key: key, Nonce: 1}))
		handler.HandleReply(&wire.Reply{Key: key, Status: wire.Status{LastEventID: lastEventID}, Turn: wire.TurnInfo{DoneID: doneID}})
		handler.HandleEvent(doneID, &wire.Entry{Kind: wire.EntryDone, Done: wire.Done{Reason: wire.FinishCancelled, Abandonment: wire.AbandonmentEngineRemoved}})
		if err := handler.queue.err; err.Code != expected || err.Retryable != (expected == wire.CodeSessionUnavailable) {
			t.Errorf("with LastEventID %d the error is %+v, expected %s", lastEventID, *err, expected)
		}
	}
}
