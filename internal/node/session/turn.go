package session

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// logSizeLimit leaves space in a log for one more token and a done event.
	logSizeLimit = wire.MaxLogSize - 1<<20
	// reservationDuration is how long a buddy keeps capacity for an announced turn.
	reservationDuration = time.Second
	// maxLogTransfer bounds the time for which a log may occupy the link budget. A link that
	// is too small for a session's log refuses the session.
	maxLogTransfer = 10 * time.Second
	// templateSlack is the end of a turn's input that its continuation may render differently,
	// such as the marker that opens the assistant's answer.
	templateSlack = 16
)

// computeDigest covers the fields in which a repeated request must equal the original.
func computeDigest(request *wire.Request) uint64 {
	fields := fmt.Appendf(nil, "%d %q %d %d", request.MaxTokens, request.Stop, request.Nonce, xxh3.Hash(request.Parameters))
	if request.Operation != wire.OperationTurn {
		fields = fmt.Appendf(fields, " %q %d", request.Model, request.Seed)
	}
	return xxh3.HashSeed(request.Input, xxh3.Hash(fields))
}

// startRendering reports whether the call has to wait for its tokens.
func (c *call) startRendering(model string) bool {
	if c.rendered == nil {
		c.node.renderingCount++
		c.node.environment.Render(&RenderJob{Model: model, Request: c.request, call: c})
	}
	return c.rendered == nil
}

// checkRendering returns the refusal for a failed rendering, or the zero value.
func (c *call) checkRendering() wire.Reply {
	err := c.rendered.Err
	if errors.Is(err, engine.ErrInvalidInput) {
		return wire.Reply{Code: wire.CodeInvalidRequest, Message: err.Error()}
	}
	if err != nil {
		c.node.scheduler.RequestProbe()
		c.node.environment.Report(Event{Kind: EventEngineFailed, Cause: Cause(err.Error()), Key: c.request.Key})
		return c.newRefusal(resourceEngine)
	}
	return wire.Reply{}
}

// buildTurn returns the entry that appends the call's turn to log, or else a refusal.
func (c *call) buildTurn(log *sessionlog.Log) (*wire.Turn, wire.Reply) {
	n, request, input := c.node, c.request, c.rendered.Tokens
	isInvalidStop := func(stop string) bool { return stop == "" || len(stop) > wire.MaxStopSize }
	if len(request.Stop) > wire.MaxStopCount || slices.ContainsFunc(request.Stop, isInvalidStop) {
		return nil, wire.Reply{Code: wire.CodeInvalidRequest, Message: fmt.Sprintf("stop must have at most %d strings of 1 to %d bytes", wire.MaxStopCount, wire.MaxStopSize)}
	}
	if len(request.State) > n.config.Engine.StateSize {
		request.State = nil // it is that of another engine
	}
	turn := &wire.Turn{
		Digest: c.digest, Model: request.Model, Seed: request.Seed, Lifetime: request.Lifetime,
		Stop: request.Stop, Metadata: request.Metadata, Trace: request.Trace, InputTokens: len(input), Signature: request.Signature,
		Fingerprint: n.fingerprint,
	}
	if request.Operation == wire.OperationTurn {
		turn.Model = log.GetModel()
		turn.Seed = log.ReadRequest(log.GetLastTurn()).Seed
		turn.Context.Keep = len(log.GetTokens())
	} else {
		turn.Context.Keep = sessionlog.CountCommonPrefix(input, log.GetTokens())
		input = input[turn.Context.Keep:]
		if !request.HasSeed && !slices.Contains(n.config.Engine.EndlessModels, turn.Model) {
			turn.Seed = n.random.Uint64()
		}
	}
	log.SetPatches(turn, request.Parameters, request.Source)
	if refusal := c.limitTurn(log, turn, len(input)); refusal.Code != wire.CodeOK {
		return nil, refusal
	}
	turn.Context.Suffix = wire.EncodeTokens(input)
	if refusal := checkQuota(&n.config, request, log, turn); refusal.Code != wire.CodeOK {
		return nil, refusal
	}
	return turn, wire.Reply{}
}

// limitTurn sets turn.MaxTokens, or returns a refusal if the turn could never fit. A model
// that ends its turns gets a context no longer than fits into the node's memory alone.
func (c *call) limitTurn(log *sessionlog.Log, turn *wire.Turn, newTokenCount int) wire.Reply {
	n, info := c.node, &c.node.config.Engine
	contextTokens, limit := turn.Context.Keep+newTokenCount, n.config.MaxContextTokens
	turn.MaxTokens = cmp.Or(int(min(c.request.MaxTokens, math.MaxInt32)), max(limit-contextTokens, 1))
	if contextTokens+turn.MaxTokens > limit {
		message := fmt.Sprintf("this model's maximum context length is %d tokens, but the request has %d input tokens and max_tokens %d", limit, contextTokens, turn.MaxTokens)
		return wire.Reply{Code: wire.CodeContextTooLarge, Message: message}
	}
	logSize := log.GetLength() + getEntrySize(turn) + newTokenCount*wire.TokenSize + n.countBlocks(contextTokens)*wire.ChecksumSize
	if logSize > logSizeLimit {
		return wire.Reply{Code: wire.CodeContextTooLarge, Message: fmt.Sprintf("a session log of %d bytes exceeds the limit of %d bytes", logSize, logSizeLimit)}
	}
	if float64(logSize) > n.budget.Rate*maxLogTransfer.Seconds() {
		return c.newRefusal(admission.ResourceLink)
	}
	tokenBytes := float64(info.BlockSize)/float64(info.TokensPerBlock) + logBytesPerToken
	fittingCount := int(float64(n.ledger.GetMemoryLimit())/tokenBytes) - contextTokens
	if fittingCount < 1 || (fittingCount < turn.MaxTokens && slices.Contains(info.EndlessModels, turn.Model)) {
		return c.newRefusal(admission.ResourceMemory)
	}
	turn.MaxTokens = min(turn.MaxTokens, fittingCount)
	return wire.Reply{}
}

func getEntrySize(turn *wire.Turn) int {
	return len(turn.Context.Suffix) + len(turn.Parameters.Suffix) + len(turn.Source.Suffix) + len(turn.Metadata)
}

// serveWithoutSession counts tokens or creates a session.
func (c *call) serveWithoutSession() {
	n, request := c.node, c.request
	switch {
	case !slices.Contains(n.config.Engine.Models, request.Model):
		c.sendReply(wire.Reply{Code: wire.CodeModelNotFound, Message: fmt.Sprintf("no node serves model %q", request.Model)})
		return
	case request.Operation == wire.OperationCreate && !n.arbiter.IsConnected(n.now.Running):
		c.sendReply(wire.Reply{Code: wire.CodeDirectoryUnavailable})
		return
	case !n.scheduler.IsHealthy():
		c.sendReply(c.newRefusal(resourceEngine))
		return
	case n.health.evacuation != "":
		c.sendReply(c.newRefusal(resourceDraining))
		return
	case c.startRendering(request.Model):
		return
	}
	if refusal := c.checkRendering(); refusal.Code != wire.CodeOK {
		c.sendReply(refusal)
	} else if request.Operation == wire.OperationCount {
		c.sendReply(wire.Reply{Status: wire.Status{Model: request.Model, ContextTokens: uint64(len(c.rendered.Tokens))}})
	} else {
		c.createSession()
	}
}

func (c *call) createSession() {
	n := c.node
	s := addSession(n, c.request.Key, wire.UID(n.random.Uint64()|1))
	turn, refusal := c.buildTurn(&s.log)
	if turn == nil {
		c.sendReply(refusal)
		return
	}
	c.changeLog(s, func() { s.log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: turn}) })
	proposeCreation(s, c, listRelatedHolders(s, n.sessions.byUID[c.request.Related]))
	s.donation.start(s, c.request)
}

// serveTurn replays the turn that the call asks for, or starts it.
func (c *call) serveTurn(s *session) {
	log, request := &s.log, c.request
	existing := log.FindTurn(request.After)
	if request.Operation == wire.OperationContinue {
		existing = log.FindTurnByDigest(c.digest)
	} else if existing.After != request.After {
		existing = nil
	}
	switch {
	case existing != nil && existing.Digest == c.digest:
		c.acceptWhenCommitted(s, existing)
	case request.Operation == wire.OperationCreate:
		c.refuseWhenCommitted(s, wire.CodeConflict, "a session with this id was created by a different request")
	case request.Operation == wire.OperationTurn && !log.HasVisibleTurn():
		c.refuseWhenCommitted(s, wire.CodeNotFound, "")
	case existing != nil:
		c.refuseWhenCommitted(s, wire.CodeConflict, fmt.Sprintf("a different turn already follows event %d", request.After))
	case log.IsRunning():
		c.refuseWhenCommitted(s, wire.CodeConflict, fmt.Sprintf("the turn after event %d is still running", log.GetLastTurn().After))
	case request.Operation == wire.OperationTurn && request.After != log.CountEvents():
		c.refuseWhenCommitted(s, wire.CodeConflict, fmt.Sprintf("after is %d, but the last done event has ID %d", request.After, log.CountEvents()))
	case s.owner.admission != nil || !c.node.scheduler.IsHealthy():
		s.isRequested = true
		c.sendRetry(s)
	case !c.startRendering(log.GetModel()):
		c.admitTurn(s)
	}
}

// extendsLastInput reports whether the call's context continues the conversation of log.
func (c *call) extendsLastInput(log *sessionlog.Log) bool {
	tokens := c.rendered.Tokens
	lastInput := log.GetTokens()[:min(log.GetLastTurn().OutputStart, len(log.GetTokens()))]
	slack := 1 // the last token of a text can merge with what follows
	if c.request.IsConversation {
		slack = templateSlack
	}
	return c.request.Model == log.GetModel() && len(tokens) > len(lastInput) &&
		sessionlog.CountCommonPrefix(tokens, lastInput)+slack >= len(lastInput)
}

func (c *call) admitTurn(s *session) {
	n := c.node
	if refusal := c.checkRendering(); refusal.Code != wire.CodeOK {
		c.replyWhenCommitted(s, refusal, 0)
		return
	}
	if c.request.Operation == wire.OperationContinue && (c.request.Key != s.key || !c.extendsLastInput(&s.log)) {
		c.refuseWhenCommitted(s, wire.CodeConflict, "the input does not extend that of the session's last turn")
		return
	}
	for _, progress := range s.owner.leader.ListFollowers() {
		if progress.IsVoter && n.peers.hasOtherEngine(progress.ID) {
			s.owner.mover.requestEngineChange(progress.ID)
			c.sendRetry(s)
			return
		}
	}
	turn, refusal := c.buildTurn(&s.log)
	if turn == nil {
		c.replyWhenCommitted(s, refusal, 0)
		return
	}
	inputBytes := n.getBlockBytes(n.countBlocks(len(turn.Context.Suffix)/wire.TokenSize)) + int64(getEntrySize(turn)+len(turn.Context.Suffix))
	a := &turnAdmission{
		session: s, call: c, turn: turn,
		reserve: wire.Reserve{UID: s.uid, ID: n.allocateID(), GrowthBytes: inputBytes + n.getGrowthBytes(turn.MaxTokens)},
	}
	s.owner.admission = a
	if shortage := s.accounts.claimCapacity(s, wire.AdmissionTurn); shortage != "" {
		a.refuseTurn(n.self, shortage)
		return
	}
	for _, progress := range s.owner.leader.ListFollowers() {
		if progress.IsVoter {
			a.unanswered = append(a.unanswered, progress.ID)
			n.peers.Send(progress.ID, &a.reserve)
		}
	}
}
