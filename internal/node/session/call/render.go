package call

import (
	"errors"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Renderer is the node's access to its engine's tokenizer.
type Renderer interface {
	// Render sets job.Tokens or job.Err in the background. RenderJob.Complete must follow.
	Render(job *RenderJob)
}

// RenderJob converts the input of a request to tokens.
type RenderJob struct {
	Model   string
	Request *wire.Request

	Tokens []uint32
	Err    error

	call *Call
}

// Complete returns the call that was waiting for the job, which must then be served again.
func (j *RenderJob) Complete() *Call {
	j.call.services.renderingCount--
	j.call.rendered = j
	return j.call
}

// CountRendering returns the number of calls that wait for their tokens.
func (s *Services) CountRendering() int { return s.renderingCount }

// IsRendered reports whether the job of StartRendering is complete.
func (c *Call) IsRendered() bool { return c.rendered != nil }

// StartRendering converts the call's input to the tokens of model.
func (c *Call) StartRendering(model string) {
	c.services.renderingCount++
	c.services.Renderer.Render(&RenderJob{Model: model, Request: c.Request, call: c})
}

// CheckRendering returns the refusal for a failed rendering, or the zero value.
func (c *Call) CheckRendering() wire.Reply {
	err := c.rendered.Err
	if errors.Is(err, engine.ErrInvalidInput) {
		return wire.Reply{Code: wire.CodeInvalidRequest, Message: err.Error()}
	}
	if err != nil {
		c.services.Scheduler.RequestProbe()
		c.services.Report(telemetry.Event{Kind: telemetry.EventEngineFailed, Cause: telemetry.Cause(err.Error()), Key: c.Request.Key})
		return c.RecordRefusal(ResourceEngine)
	}
	return wire.Reply{}
}

// CountInputTokens returns the length of the rendered input.
func (c *Call) CountInputTokens() int { return len(c.rendered.Tokens) }
