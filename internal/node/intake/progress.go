package intake

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// progressInterval is well below the time for which a gateway waits for a reply.
const progressInterval = 2 * time.Second

// progressProbe tells a slow job from a hung tokenizer. Unlike that of a tokenizerProbe, its failure
// proves nothing, because it may have waited behind the slow jobs.
type progressProbe struct {
	running *call.RenderJob
	endedAt clock.Running
}

func (q *Queue) isSlow(e *entry) bool {
	return e.cancelJob != nil && !e.isCancelled && q.now.Running.Sub(e.startedAt) >= progressInterval
}

// ProbeSlowJobs must run at each tick.
func (q *Queue) ProbeSlowJobs() {
	if q.progress.running != nil || q.now.Running.Sub(q.progress.endedAt) < progressInterval {
		return
	}
	if e := q.findEntry(q.isSlow); e != nil {
		q.progress.running = newProbeJob(e.job)
		q.renderer.Render(q.progress.running)
	}
}

// completeProgressProbe extends the gateways' timeouts for the slow jobs, if the probe has succeeded.
func (q *Queue) completeProgressProbe() {
	hasSucceeded := q.progress.running.GetTokenizerFailure() == nil
	q.progress = progressProbe{endedAt: q.now.Running}
	for _, e := range q.entries {
		if hasSucceeded && q.isSlow(e) {
			q.sender.Send(e.call.Gateway, &wire.RenderProgress{CallID: e.call.Request.CallID})
		}
	}
}
