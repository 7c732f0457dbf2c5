package call

import (
	"cmp"
	"errors"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// RenderJob converts the input of a request to tokens, outside the node's state machine.
type RenderJob struct {
	Model   string
	Request *wire.Request

	// call is the job's own copy of the Call, or nil for a probe of the tokenizer.
	call *Call
	// usesKeyedIDs, randomSeed, memoryLimit and contextLimit are what Call.BuildTurn needs of the node's changing state.
	usesKeyedIDs bool
	randomSeed   uint64
	memoryLimit  int64
	contextLimit int

	tokens []uint32
	err    error
	// log is nil unless the call starts a turn. SetResult appends that turn, or sets refusal.
	log           *sessionlog.Log
	growthBytes   int64
	newTokenCount int
	refusal       wire.Reply
}

// StartRendering converts the input of a call without a session to the tokens of model.
// RenderJob.GetCall replaces c.
func (c *Call) StartRendering(model string) {
	var log *sessionlog.Log
	if c.CreatesSession() {
		log = new(sessionlog.New(c.services.Settings.GetTokensPerBlock()))
	}
	c.queueJob(model, log)
}

// RenderNextTurn is StartRendering for a call that adds a turn to log.
func (c *Call) RenderNextTurn(log *sessionlog.Log) { c.queueJob(log.GetModel(), log.Fork()) }

func (c *Call) queueJob(model string, log *sessionlog.Log) {
	job := &RenderJob{Model: model, Request: c.Request, call: new(*c), memoryLimit: c.services.Ledger.GetMemoryLimit(), log: log}
	job.contextLimit = cmp.Or(c.services.Ledger.GetContextLimit(), c.services.Settings.MaxContextTokens)
	job.call.rendered, job.usesKeyedIDs = job, c.services.usesKeyedIDs
	if c.needsRandomSeed() {
		job.randomSeed = c.services.Random.Uint64() >> 11 // Responses report it, and JavaScript keeps 53 bits.
	}
	c.services.QueueJob(c, job)
}

// SetResult takes the tokenizer's result, and builds the log with the call's turn from it. It may run
// concurrently with the node's state machine.
func (j *RenderJob) SetResult(tokens []uint32, err error) {
	j.tokens, j.err = tokens, err
	if err != nil || j.log == nil {
		return
	}
	turn, refusal := j.call.BuildTurn(j.log)
	if turn == nil {
		j.refusal = refusal
		return
	}
	j.call.ChangeLog(j.log, func() { j.log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: turn}) })
	j.growthBytes = computeGrowthBytes(j.call.services.Settings, turn)
	j.newTokenCount = len(turn.Context.Suffix) / wire.TokenSize
}

// GetCall returns the rendered call.
func (j *RenderJob) GetCall() *Call { return j.call }

// GetTokenizerFailure returns the job's error, unless that is the fault of its input.
func (j *RenderJob) GetTokenizerFailure() error {
	if errors.Is(j.err, engine.ErrInvalidInput) {
		return nil
	}
	return j.err
}

// IsRendered reports whether the call is the result of RenderJob.GetCall.
func (c *Call) IsRendered() bool { return c.rendered != nil }

// IsRenderedFor reports whether the call is the result of RenderNextTurn(log), and log has not changed since.
func (c *Call) IsRenderedFor(log *sessionlog.Log) bool {
	return c.IsRendered() && c.rendered.log != nil && c.rendered.log.IsForkOf(log)
}

// CheckRendering returns the refusal for a failed rendering or for its turn, or the zero value.
func (c *Call) CheckRendering() wire.Reply {
	if c.services.IsUsageQueueFull && c.Request.Operation != wire.OperationCount {
		return c.RecordRefusal(wire.ResourceUsageLog)
	}
	if c.rendered.err == nil {
		return c.rendered.refusal
	}
	if err := c.rendered.GetTokenizerFailure(); err != nil {
		c.services.Scheduler.RequestProbe()
		c.services.Report(telemetry.Event{Kind: telemetry.EventEngineFailed, Cause: telemetry.Cause(err.Error()), Key: c.Request.Key})
		return c.RecordRefusal(wire.ResourceEngine)
	}
	code := wire.CodeInvalidRequest
	if errors.Is(c.rendered.err, engine.ErrContextTooLarge) {
		code = wire.CodeContextTooLarge
	}
	return wire.Reply{Code: code, Message: c.rendered.err.Error()}
}

// NewCountReply returns the reply to a rendered wire.OperationCount.
func (c *Call) NewCountReply() wire.Reply {
	reply := wire.Reply{Status: wire.Status{Model: c.Request.Model, ContextTokens: uint64(len(c.rendered.tokens))}}
	if c.Request.NeedsTokens {
		reply.Tokens = wire.EncodeTokens(c.rendered.tokens)
	}
	return reply
}

// CountNewTokens returns the part of the input that the context so far lacks.
func (c *Call) CountNewTokens() int { return c.rendered.newTokenCount }

// GetGrowthBytes returns the memory that each member reserves for the call's turn before it starts.
func (c *Call) GetGrowthBytes() int64 { return c.rendered.growthBytes }

// GetLogMemorySize returns that of the result of TakeLog.
func (c *Call) GetLogMemorySize() int64 { return c.rendered.log.GetMemorySize() }

// TakeLog returns the log that ends with the call's turn, if CheckRendering has no refusal. It
// frees the call's payload and tokens, because only the log counts as the node's memory.
func (c *Call) TakeLog() sessionlog.Log {
	log := *c.rendered.log
	c.rendered = &RenderJob{newTokenCount: c.rendered.newTokenCount}
	c.Request.DetachPayload()
	return log
}
