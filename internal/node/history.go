package node

import (
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
)

var historyKinds = map[telemetry.EventKind]history.Kind{
	telemetry.EventReconfigured: history.Move,
	telemetry.EventRebuilding:   history.Rebuild,
	telemetry.EventRepaired:     history.Repair,
	telemetry.EventFailed:       history.Failure,
	telemetry.EventRefused:      history.Shortage,
}

// GetHistory returns the node's events for operators.
func (n *Node) GetHistory() *history.Recorder { return &n.events.history }

func (r *eventRecorder) recordHistory(event RecentEvent) {
	kind, isRecorded := historyKinds[event.Kind]
	if !isRecorded {
		return
	}
	if event.IsFailover() {
		kind = history.Failover
	}
	if kind == history.Failure {
		kind = history.GetLossKind(event.Key)
	}
	r.history.Record(history.Event{
		Kind: kind, Cause: string(event.Cause), Peer: event.Peer, Seconds: event.Duration.Seconds(), Key: event.Key, Epoch: event.Epoch,
	})
}
