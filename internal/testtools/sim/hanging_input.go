package sim

import (
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// hangingInput is an input whose rendering fails after hangDuration, a node's timeout. Other inputs render meanwhile.
const (
	hangingInput = "hanging input"
	hangDuration = 30 * time.Second
)

func (n *node) startHangingJob(job *call.RenderJob) (cancel func()) {
	hasReturned := false
	failJob := func(delay time.Duration, err error) {
		n.scheduleInput(delay, localSource, func(now clock.Monotonic) {
			if !hasReturned {
				hasReturned = true
				job.SetResult(nil, err)
				n.host.HandleRendered(now, job)
			}
		})
	}
	failJob(hangDuration, context.DeadlineExceeded)
	return func() { failJob(0, context.Canceled) }
}
