package sim

import (
	"cmp"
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

// recordUsage keeps the usage record of event, if it has one. A stalled log loses it.
func (n *node) recordUsage(event telemetry.Event) {
	if (event.Kind == telemetry.EventTurnFinished || event.Kind == telemetry.EventTurnReplicated) && !n.isLogStalled {
		n.usageRecords = append(n.usageRecords, event)
		n.world.checkBilledTurnIsStored(event)
	}
}

// groupUsageRecords returns the records of all nodes that ever ran. It fails unless those of one turn agree.
func (w *world) groupUsageRecords() map[usageID][]telemetry.Event {
	recordsByID := map[usageID][]telemetry.Event{}
	for _, processID := range slices.Sorted(maps.Keys(w.processes)) {
		n := w.processes[processID].node
		if n == nil {
			continue
		}
		for _, record := range n.usageRecords {
			id := usageID{record.Turn.UID, record.Turn.After}
			if others := recordsByID[id]; len(others) > 0 && !reflect.DeepEqual(others[0].Turn, record.Turn) {
				w.failCheck("wrong usage record", "a turn of %s is billed as %+v and as %+v", record.Key, *others[0].Turn, *record.Turn)
			}
			recordsByID[id] = append(recordsByID[id], record)
		}
	}
	return recordsByID
}

// listUsageRecords returns one record for each billed turn.
func (w *world) listUsageRecords() (records []telemetry.Event) {
	for _, copies := range w.groupUsageRecords() {
		records = append(records, copies[0])
	}
	slices.SortFunc(records, func(a, b telemetry.Event) int {
		return cmp.Or(cmp.Compare(a.Turn.UID, b.Turn.UID), cmp.Compare(a.Turn.After, b.Turn.After))
	})
	return records
}

// checkUsage follows the deletion of all sessions. The bills must match the done events that clients have
// received, and all those of a deleted session. Through a single fault, no refused or superseded attempt is billed.
func (w *world) checkUsage() {
	recordsByID := w.groupUsageRecords()
	for _, uid := range slices.Sorted(maps.Keys(w.histories)) {
		h := w.histories[uid]
		if !h.wasDeleted {
			w.checkBills(h, h.released.entries, recordsByID)
			continue
		}
		log := w.observeLogBytes(nil, uid, h.record.Epoch, 0, nil)
		if doneID := w.checkBills(h, log.entries, recordsByID); h.released.getLastEventID() > doneID {
			w.failCheck("missing usage record", "%s was deleted during a turn with delivered tokens", h.key)
		}
	}
	for _, record := range w.listUsageRecords() {
		w.counts["turns billed"]++
		if w.mode != modeMultiple {
			w.checkBilledTurn(record)
		}
	}
}

// checkBills fails unless exactly the billed done events among entries have records. Without a fault, a
// follower must have written one too. It returns the ID of the last done event.
func (w *world) checkBills(h *history, entries [][]byte, recordsByID map[usageID][]telemetry.Event) (after uint64) {
	var eventID uint64
	for _, encoded := range entries {
		var entry wire.Entry
		_, err := entry.Decode(encoded)
		requireNoError(err)
		if entry.IsEvent() {
			eventID++
		}
		if entry.Kind != wire.EntryDone {
			continue
		}
		done, records := entry.Done, recordsByID[usageID{h.record.UID, after}]
		done.State = nil
		switch {
		case done.IsBilled() && (len(records) == 0 || (len(records) == 1 && w.faults.count == 0)):
			w.failCheck("missing usage record", "the turn after event %d of %s has %d records", after, h.key, len(records))
		case len(records) > 0 && (!done.IsBilled() || !reflect.DeepEqual(records[0].Turn.Done, done)):
			w.failCheck("wrong usage record", "a turn of %s ends with %+v, and is billed %+v", h.key, done, records[0].Turn.Done)
		// Unlike the APIs, a simulated client does not erase an ephemeral turn that it leaves.
		case !done.IsBilled() && done.OutputTokens > 0 && w.faults.count == 0 && done.Abandonment != wire.AbandonmentGatewayLost:
			w.failCheck("missing usage record", "a turn of %s ends with %+v without a fault", h.key, done)
		}
		after = eventID
	}
	return after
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
