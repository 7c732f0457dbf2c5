package intake

import (
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// probeInterval separates two probes.
	probeInterval = 500 * time.Millisecond
	probeText     = "Hello"
)

// tokenizerProbe tells a failing tokenizer from an input that fails on every tokenizer. After a job
// has failed or was cancelled, it renders a trivial input of the same kind, until that succeeds.
type tokenizerProbe struct {
	// next is the probe to start at startAt, or nil, and running the one in progress.
	next, running *call.RenderJob
	startAt       clock.Running
	// err is the result of the last probe.
	err error
}

// GetTokenizerFailure returns the reason for which the node cannot render any input, or nil.
func (q *Queue) GetTokenizerFailure() error { return q.probe.err }

// MayHaveFailedEngine reports whether a job is running, or has failed since the last successful probe.
func (q *Queue) MayHaveFailedEngine() bool {
	return q.total.renderCount > 0 || q.probe.next != nil || q.probe.running != nil
}

func (p *tokenizerProbe) observeJob(now clock.Running, job *call.RenderJob) {
	if job == p.running {
		p.running = nil
		p.err = job.GetTokenizerFailure()
		p.startAt = now.Add(probeInterval)
	}
	if job.GetTokenizerFailure() != nil {
		p.next = newProbeJob(job)
	}
}

// newProbeJob returns a job with a trivial input of the same kind as that of job.
func newProbeJob(job *call.RenderJob) *call.RenderJob {
	request := &wire.Request{Operation: wire.OperationCount, Input: []byte(probeText), IsConversation: job.Request.IsConversation}
	if request.IsConversation {
		request.Input = wire.AppendMessages(nil, engine.Message{Role: engine.RoleUser, Text: probeText})
	}
	return &call.RenderJob{Model: job.Model, Request: request}
}

func (p *tokenizerProbe) startIfDue(now clock.Running, renderer Renderer) {
	if p.next != nil && p.running == nil && now >= p.startAt {
		p.running, p.next = p.next, nil
		renderer.Render(p.running)
	}
}
