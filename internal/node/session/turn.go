package session

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// logSizeLimit leaves room in a log for one more token and a done event.
	logSizeLimit = wire.MaxLogSize - 2*engine.MaxTextSize
	// maxBlockEntrySize is the largest encoding of a wire.EntryBlock.
	maxBlockEntrySize = 14
	// reservationDuration is how long a buddy keeps capacity for an announced turn.
	reservationDuration = time.Second
)

// turnAdmission is a turn that waits for its buddies' capacity.
type turnAdmission struct {
	call       *call
	reserve    wire.Reserve
	unanswered []wire.MemberID
}

// reservation is a buddy's capacity for a turn that is not in its log yet.
type reservation struct {
	blockCount int
	expiresAt  wire.Instant
}

// newTurn returns the turn that request asks for, without its input.
func newTurn(request *wire.Request) wire.Turn {
	parameters := fmt.Appendf(nil, "%d %q", request.MaxTokens, request.Stop)
	if request.Operation == wire.OperationCreate {
		parameters = fmt.Appendf(parameters, " %q %d", request.Model, request.Seed)
	}
	return wire.Turn{
		Digest:    xxh3.HashSeed(request.Input, xxh3.Hash(parameters)),
		MaxTokens: int(min(request.MaxTokens, math.MaxInt32)), Stop: request.Stop, Metadata: request.Metadata, Lifetime: request.Lifetime,
	}
}

func (c *call) getInputCount() int { return len(c.turn.Input) / wire.TokenSize }

// startTokenizing reports whether c has to wait for its tokens.
func (h *Host) startTokenizing(c *call, model string) bool {
	if c.turn.Input != nil {
		return false
	}
	h.environment.Tokenize(&TokenizeJob{Model: model, Text: c.request.Input, call: c})
	return true
}

// HandleTokenized completes a call of Environment.Tokenize.
func (h *Host) HandleTokenized(now wire.Instant, job *TokenizeJob) {
	h.setTime(now)
	job.call.turn.Input, job.call.request.Input = job.Tokens, nil
	job.call.tokenizeErr = job.Err
	h.serveCall(job.call)
}

// validateTurn checks c against the limits for a turn that is appended to log.
func (h *Host) validateTurn(log *sessionLog, c *call) (wire.Code, string) {
	contextTokens, limit := log.contextTokens+c.getInputCount(), h.config.MaxContextTokens
	newBlockCount := contextTokens/h.config.Engine.TokensPerBlock - len(log.checksums)
	logSize := len(log.data) + len(c.turn.Input) + len(c.turn.Metadata) + newBlockCount*maxBlockEntrySize + wire.MaxStopCount*wire.MaxStopSize
	isInvalidStop := func(stop string) bool { return stop == "" || len(stop) > wire.MaxStopSize }
	switch {
	case c.tokenizeErr != nil:
		return wire.CodeInvalidRequest, fmt.Sprintf("tokenize input: %v", c.tokenizeErr)
	case c.turn.MaxTokens < 1:
		return wire.CodeInvalidRequest, "max_tokens must be at least 1"
	case len(c.turn.Stop) > wire.MaxStopCount || slices.ContainsFunc(c.turn.Stop, isInvalidStop):
		return wire.CodeInvalidRequest, fmt.Sprintf("stop must have at most %d strings of 1 to %d bytes", wire.MaxStopCount, wire.MaxStopSize)
	case contextTokens+c.turn.MaxTokens > limit:
		return wire.CodeContextTooLarge, fmt.Sprintf("a context of %d tokens and max_tokens %d exceed the limit of %d tokens", contextTokens, c.request.MaxTokens, limit)
	case logSize > logSizeLimit:
		return wire.CodeContextTooLarge, fmt.Sprintf("a session log of %d bytes exceeds the limit of %d bytes", logSize, logSizeLimit)
	}
	return wire.CodeOK, ""
}

// reportRefusal counts a refusal for lack of resource and returns its message.
func (h *Host) reportRefusal(c *call, resource Cause) string {
	h.environment.Report(Event{Kind: EventRefused, Cause: resource, Key: c.request.Key})
	return fmt.Sprintf("no capacity to protect a turn of %d input tokens and max_tokens %d (exhausted: %s)", c.getInputCount(), c.turn.MaxTokens, resource)
}

// createSession starts the reconfiguration from no record to epoch 1 (rule 11).
func (h *Host) createSession(c *call) {
	request := c.request
	if !slices.Contains(h.config.Engine.Models, request.Model) {
		h.sendReply(c, wire.Reply{Code: wire.CodeModelNotFound, Message: fmt.Sprintf("no node serves model %q", request.Model)})
		return
	}
	if h.registration == 0 || h.activity.withdrawnCreations > 0 {
		h.sendReply(c, wire.Reply{Code: wire.CodeDirectoryUnavailable})
		return
	}
	if h.startTokenizing(c, request.Model) {
		return
	}
	log := &sessionLog{model: request.Model, seed: request.Seed}
	if code, message := h.validateTurn(log, c); code != wire.CodeOK {
		h.sendReply(c, wire.Reply{Code: code, Message: message})
		return
	}
	log.appendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: c.turn})
	r := h.addReplica(request.Key, wire.UID(h.random.Uint64()|1))
	r.log = log
	r.change = &reconfiguration{priority: wire.PriorityNew, calls: []*call{c}, registration: h.registration}
	if shortage := h.claimCapacity(r, wire.PriorityNew); shortage != "" {
		h.refuseCreation(r, shortage)
		return
	}
	h.startReconfiguration(r, r.change, h.self, nil)
}

func (h *Host) refuseCreation(r *replica, resource Cause) {
	h.abandonReconfiguration(r, wire.Reply{Code: wire.CodeNoCapacity, Message: h.reportRefusal(r.change.calls[0], resource)})
}

// serveTurn replays the turn that c asks for, or starts it.
func (h *Host) serveTurn(r *replica, c *call) {
	o, log, after := r.owner, r.log, c.request.After
	existing := log.findTurn(after)
	switch {
	case existing.after == after && existing.digest == c.turn.Digest:
		h.acceptWhenSaved(r, c, existing)
	case c.request.Operation == wire.OperationCreate:
		h.refuseWhenSaved(r, c, wire.CodeConflict, "a session with this id was created by a different request")
	case existing.after == after:
		h.refuseWhenSaved(r, c, wire.CodeConflict, fmt.Sprintf("a different turn already follows event %d", after))
	case log.isRunning():
		h.refuseWhenSaved(r, c, wire.CodeConflict, fmt.Sprintf("the turn after event %d is still running", log.getLastTurn().after))
	case after != log.getEventCount():
		h.refuseWhenSaved(r, c, wire.CodeConflict, fmt.Sprintf("after is %d, but the last done event has ID %d", after, log.getEventCount()))
	case o.admission != nil:
		h.sendRetry(c, r)
	case !h.startTokenizing(c, log.model):
		h.admitTurn(r, c)
	}
}

func (h *Host) admitTurn(r *replica, c *call) {
	if code, message := h.validateTurn(r.log, c); code != wire.CodeOK {
		h.refuseWhenSaved(r, c, code, message)
		return
	}
	blockCount := h.countBlocks(r.log.contextTokens + c.getInputCount() + c.turn.MaxTokens)
	admission := &turnAdmission{
		call: c, reserve: wire.Reserve{UID: r.uid, ID: h.allocateID(), BlockCount: uint32(blockCount)},
		unanswered: slices.Clone(r.record.Buddies),
	}
	r.owner.admission = admission
	if shortage := h.claimCapacity(r, wire.PriorityTurn); shortage != "" {
		h.refuseTurn(r, h.self, shortage)
		return
	}
	for _, f := range r.listBuddies() {
		f.peer.Send(&admission.reserve)
	}
	r.requested = true
}

func (h *Host) refuseTurn(r *replica, fullMember wire.MemberID, resource Cause) {
	c := r.owner.admission.call
	r.owner.admission, r.owner.fullMember = nil, fullMember
	h.updateUsage(r)
	h.refuseWhenSaved(r, c, wire.CodeNoCapacity, h.reportRefusal(c, resource))
}

func (h *Host) handleReserve(from *peer, reserve *wire.Reserve) {
	r := h.replicas[reserve.UID]
	// A node that is not this owner's buddy will reject the turn's Append, which
	// tells the owner more than a refusal.
	accepted := true
	if r != nil && r.isBuddy() && r.following.owner == from {
		r.following.reservation = reservation{int(reserve.BlockCount), h.getRunTime() + reservationDuration}
		if accepted = h.claimCapacity(r, wire.PriorityTurn) == ""; !accepted {
			r.following.reservation = reservation{}
			h.updateUsage(r)
		}
	} else if r != nil && (len(r.proposals) > 0 || r.change != nil) {
		return // the owner's Notice was lost, and it repeats both
	}
	from.Send(&wire.ReserveReply{UID: reserve.UID, ID: reserve.ID, Accepted: accepted})
}

func (h *Host) handleReserveReply(from *peer, reply *wire.ReserveReply) {
	r := h.replicas[reply.UID]
	if r == nil || r.owner == nil || r.owner.admission == nil || r.owner.admission.reserve.ID != reply.ID {
		return
	}
	admission := r.owner.admission
	if !reply.Accepted {
		h.refuseTurn(r, from.ID, shortageBuddy)
		return
	}
	if admission.unanswered = removeMember(admission.unanswered, from.ID); len(admission.unanswered) > 0 {
		return
	}
	r.owner.admission = nil
	if r.isSealed() {
		h.sendRetry(admission.call, r)
	} else {
		r.log.appendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: admission.call.turn})
		r.owner.readerLeftAt = h.now
		h.acceptWhenSaved(r, admission.call, r.log.getLastTurn())
		h.scheduleGeneration(r)
	}
	h.updateUsage(r)
}

func (h *Host) finishTurn(r *replica, reason wire.FinishReason) {
	log := r.log
	log.appendEntry(&wire.Entry{Kind: wire.EntryDone, Done: wire.Done{
		Reason: reason, InputTokens: log.getLastTurn().inputTokens, OutputTokens: log.getOutputCount(), ContextTokens: log.contextTokens,
	}})
	// The result of a call in progress can no longer be appended to the log.
	if r.owner.generation.isBusy() {
		h.closeSequence(r)
	}
	r.idleSince = h.now
	h.markUnsent(r)
	h.updateUsage(r)
}
