package router

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Within one epoch, a gap between two events is a pause if it lasts minPause, and
// minPauseFactor times the previous gap. A slow engine's steady gaps are thus no pauses.
const (
	minPause       = time.Second
	minPauseFactor = 4
)

// reportPause precedes the delivery of an event of epoch.
func (r *receiver) reportPause(call *Call, epoch uint64) {
	if call.eventEpoch == 0 || call.isFlex {
		return
	}
	gap := r.links.GetTime().Sub(call.deliveredAt)
	if call.eventEpoch != epoch || gap > min(max(minPause, minPauseFactor*call.lastGap), wire.MaxPause) {
		r.environment.ReportPause(call.route.key, epoch, gap)
	}
	call.lastGap, call.isStalled = gap, false
}

// reportStalls must run at each tick, because a stream that never resumes has no pause.
func (r *receiver) reportStalls(rt *route) {
	for _, call := range rt.calls {
		if call.eventEpoch != 0 && !call.paused && !call.isFlex && !call.isStalled && r.links.GetTime().Sub(call.deliveredAt) > wire.MaxPause {
			call.isStalled = true
			r.environment.ReportStall(rt.key)
		}
	}
}

// reportLastPause precedes the end of call.
func (d *dispatcher) reportLastPause(call *Call) {
	if call.isStalled {
		d.environment.ReportPause(call.route.key, 0, d.links.GetTime().Sub(call.deliveredAt))
	}
}
