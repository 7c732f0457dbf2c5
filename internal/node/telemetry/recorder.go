// Package telemetry declares the events and counters of a node's state machine. No decision
// depends on them.
package telemetry

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Counters are totals since the node started.
type Counters struct {
	TokensGenerated uint64
	TokensPrefilled uint64
	// BlocksRebuilt counts blocks before a generated token that were recomputed.
	BlocksRebuilt  uint64
	BlocksSent     uint64
	BlocksReceived uint64
	// BlocksReused counts the blocks that turns found on the node, and so did not prefill.
	BlocksReused  uint64
	BlocksCorrupt uint64
	// SnapshotsSaved counts those of windows and recurrent state that the engine has saved.
	SnapshotsSaved uint64
	// BytesSent and BytesReceived count frames and blocks between nodes.
	BytesSent     uint64
	BytesReceived uint64
	// StaleRejected counts appends from fenced owners.
	StaleRejected   uint64
	Disk            diskcache.Counters
	ProtectionDelay DelayHistogram `json:"-"`
}

// Recorder collects a node's telemetry.
type Recorder struct {
	Counters
	// Report publishes an event for logs and metrics.
	Report func(Event)
}

// Reporter reports the events of one session.
type Reporter struct {
	*Recorder
	key    string
	record *wire.Record
	log    *sessionlog.Log
}

// NewReporter returns the Reporter of the session with key. It retains record and log.
func NewReporter(recorder *Recorder, key string, record *wire.Record, log *sessionlog.Log) Reporter {
	return Reporter{Recorder: recorder, key: key, record: record, log: log}
}

// NewEvent returns an event of the session's current epoch.
func (r *Reporter) NewEvent(kind EventKind, cause Cause) Event {
	return Event{Kind: kind, Cause: cause, Key: r.key, Epoch: r.record.Epoch}
}

// ReportEvent reports the result of NewEvent.
func (r *Reporter) ReportEvent(kind EventKind, cause Cause) { r.Report(r.NewEvent(kind, cause)) }

// ReportTurn reports an event of turn.
func (r *Reporter) ReportTurn(kind EventKind, turn *sessionlog.Turn, duration time.Duration) {
	event := r.newTurnEvent(kind, turn)
	event.Duration = duration
	r.Report(event)
}

func (r *Reporter) newTurnEvent(kind EventKind, turn *sessionlog.Turn) Event {
	event := r.NewEvent(kind, "")
	event.Turn = &TurnReport{UID: r.record.UID, After: turn.After, Model: r.log.GetModel(), Trace: r.log.ReadRequest(turn).Trace, Tier: turn.Tier, Done: r.log.ReadDone(turn)}
	return event
}
