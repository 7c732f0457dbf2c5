package sim

import (
	"maps"
	"reflect"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// usageID identifies a turn, as the id of its usage records does.
type usageID struct {
	uid   wire.UID
	after uint64
}

// IsUsageWritten implements host.Environment.
func (n *node) IsUsageWritten() bool { return !n.isLogStalled }

// recordUsage keeps the usage record of event, if it has one. A stalled log loses it.
func (n *node) recordUsage(event telemetry.Event) {
	if (event.Kind == telemetry.EventTurnFinished || event.Kind == telemetry.EventTurnProgressed) && !n.isLogStalled {
		n.usageRecords = append(n.usageRecords, event)
	}
}

// listUsageRecords returns the records of all nodes that ever ran.
func (w *world) listUsageRecords() (records []telemetry.Event) {
	for _, id := range slices.Sorted(maps.Keys(w.processes)) {
		if n := w.processes[id].node; n != nil {
			records = append(records, n.usageRecords...)
		}
	}
	return records
}

// checkUsage follows the deletion of all sessions. Through a single fault, each turn of which a
// client has received an event needs a final record, all records of a turn that was read to its end
// must have the counts of its done event, and no output of a refused or superseded attempt is billed.
func (w *world) checkUsage() {
	if w.mode == modeMultiple {
		return
	}
	recordsByID := map[usageID][]telemetry.Event{}
	for _, record := range w.listUsageRecords() {
		if record.Kind == telemetry.EventTurnFinished {
			id := usageID{record.Turn.UID, record.Turn.After}
			recordsByID[id] = append(recordsByID[id], record)
			w.checkBilledTurn(record)
		}
	}
	for _, call := range w.workload.calls {
		h := call.history
		if h == nil || !call.request.Operation.HasEvents() || call.cursor <= call.request.After {
			continue
		}
		var last wire.Entry
		_, err := last.Decode(h.released.events[call.cursor-1])
		requireNoError(err)
		records := recordsByID[usageID{h.record.UID, call.turnAfter}]
		// A gateway writes the record of a failed session, outside its Router.
		isExempt := (last.Done.Abandonment == wire.AbandonmentUnclaimed && last.Done.OutputTokens == 0) || (w.isOverloaded() && last.Kind != wire.EntryDone)
		if len(records) == 0 && !isExempt {
			w.failCheck("missing usage record", "client-%d has received event %d of %s", call.index, call.cursor, h.key)
		}
		last.Done.State = nil
		for _, record := range records {
			if last.Kind == wire.EntryDone && !reflect.DeepEqual(record.Turn.Done, last.Done) {
				w.failCheck("wrong usage record", "client-%d has received %+v of %s, and is billed %+v", call.index, last.Done, h.key, record.Turn.Done)
			}
		}
	}
	for _, records := range recordsByID {
		w.counts["turns billed"]++
		w.counts["usage records repeated"] += len(records) - 1
	}
}

// checkBilledTurn fails if the request that started the turn of record has had another answer.
// Other requests than those of conversations can be repeated, and then get the same turn.
func (w *world) checkBilledTurn(record telemetry.Event) {
	for _, call := range w.workload.calls {
		if call.conversation == nil || call.request.Trace.RequestID != record.Turn.Trace.RequestID || !call.request.IsConversation {
			continue
		}
		isRefused := call.hasEnded && call.isDecided && call.history == nil
		if isRefused || (call.history != nil && usageID{call.history.record.UID, call.turnAfter} != usageID{record.Turn.UID, record.Turn.After}) {
			w.failCheck("unclaimed turn billed", "client-%d is billed %+v in %s", call.index, *record.Turn, record.Key)
		}
	}
}
