package node

import (
	"cmp"

	"go.opentelemetry.io/otel/attribute"

	"github.com/caldera-inference/tandem/internal/member/tracing"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
)

// spanNames holds the events that end a span of their turn's trace.
var spanNames = map[telemetry.EventKind]string{telemetry.EventPrefilled: "prefill", telemetry.EventResumed: "failover"}

// recordTurnEvent writes the usage record or the span of an event, if it has one. It does
// not block.
func recordTurnEvent(records *usage.Recorder, event RecentEvent) {
	turn := event.Turn
	if event.Kind == telemetry.EventTurnFinished || event.Kind == telemetry.EventTurnReplicated {
		outcome := cmp.Or(string(event.Cause), turn.Done.Reason.String())
		done := turn.Done
		if turn.Trace.IsLaterChoice {
			done.InputTokens, done.CachedTokens = 0, 0
		}
		records.AddRecord(usage.Record{
			UID: cmp.Or(turn.KeyedBillID, turn.UID), After: turn.After, Key: event.Key, Model: turn.Model, RequestID: turn.Trace.RequestID, Tier: turn.Tier,
			Outcome: outcome, InputTokens: done.InputTokens, CachedTokens: done.CachedTokens, OutputTokens: done.OutputTokens,
			IsCopy: event.Kind == telemetry.EventTurnReplicated,
		})
	}
	if name := spanNames[event.Kind]; name != "" {
		_, span := tracing.StartSpan(tracing.ParseParent(turn.Trace.Parent), name, event.Key, event.Time.Add(-event.Duration),
			attribute.String("tandem.request_id", turn.Trace.RequestID), attribute.Int64("tandem.epoch", int64(event.Epoch)))
		span.End()
	}
}
