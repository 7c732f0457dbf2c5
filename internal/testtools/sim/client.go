package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// clientCall is one request of a client. It implements router.Handler, and
// checks what it receives against the session's history.
type clientCall struct {
	world      *world
	index      int
	gateway    *gateway
	request    wire.Request
	routerCall *router.Call
	// queued is set if the call passes through a queue.
	queued *queuedCall
	// routerID is the latest wire.Request.CallID of routerCall.
	routerID uint64
	before   snapshot
	// conversation, if any, waits for the call's turn.
	conversation *conversation
	// prefillDuration is what an idle engine needs for the turn's new input.
	prefillDuration time.Duration

	// history is set by a success reply.
	history    *history
	turnAfter  uint64
	tier       wire.Tier
	cursor     uint64
	frameEpoch uint64
	// isDecided reports a reply that leaves no doubt about the request's effect.
	isDecided bool
	// progressAt is the time from which the client has been waiting.
	progressAt                   time.Duration
	isSlow, isRetrying, hasEnded bool
}

// snapshot is the released state of a key when a call starts. The call's reply
// must not describe an older state.
type snapshot struct {
	uid                wire.UID
	lastEventID        uint64
	entryCount, length int
}

func (w *world) takeSnapshot(key string) snapshot {
	uid := w.directory.records[key].UID
	if h := w.histories[uid]; h != nil {
		return snapshot{uid, h.released.getLastEventID(), len(h.released.entries), len(h.releasedData)}
	}
	return snapshot{}
}

// HandleReply implements router.Handler.
func (c *clientCall) HandleReply(reply *wire.Reply) {
	w := c.world
	w.writeTrace("client-%d gets %+v", c.index, reply)
	w.counts["reply "+string(reply.Code)]++
	if reply.Resource != "" {
		w.counts["refusal "+string(reply.Resource)]++
	}
	if c.hasEnded || c.history != nil {
		w.failCheck("call order", "client-%d gets a second reply", c.index)
	}
	if !c.isReplyValid(reply) {
		w.failCheck("wrong reply "+string(reply.Code), "client-%d, operation %d after %d, state at start %+v: %+v",
			c.index, c.request.Operation, c.request.After, c.before, reply)
	}
	c.recordProgress()
	if reply.RetryAfter > 0 { // No client waits that long.
		w.counts["refused inputs"]++
		c.hasEnded, c.isDecided = true, true
		return
	}
	c.isDecided = reply.Code != wire.CodeSessionUnavailable && reply.Code != wire.CodeDirectoryUnavailable
	switch reply.Code {
	case wire.CodeOK:
		c.hasEnded = !c.request.Operation.HasEvents()
	case wire.CodeSessionUnavailable, wire.CodeDirectoryUnavailable, wire.CodeNoCapacity:
		c.hasEnded = true
		if delay := w.drawDuration(10*time.Millisecond, time.Second); c.conversation != nil {
			w.scheduleEvent(delay, c.conversation.startTurn)
		} else if !w.isScripted {
			w.scheduleRequest(delay, c.request)
		}
	default:
		c.hasEnded = true
	}
}

func (c *clientCall) isReplyValid(reply *wire.Reply) bool {
	w, request := c.world, &c.request
	// Without a restore, a record that is still there has existed throughout the call.
	hasPersisted := c.before.uid != 0 && w.directory.records[request.Key].UID == c.before.uid && w.directory.restoreCount == 0
	if reply.Record.Exists() && hasPersisted && reply.Record.UID != c.before.uid {
		return false
	}
	switch reply.Code {
	case wire.CodeOK:
		if request.Operation == wire.OperationDelete {
			return !hasPersisted
		}
		return c.isSuccessValid(reply)
	case wire.CodeNotFound:
		if reply.Record.Exists() {
			log := w.findLog(c.gateway.process, reply.Record.UID, reply.Record.Epoch)
			turn := log.findTurn(request.After)
			if request.Operation == wire.OperationErase {
				return turn.after != request.After || request.After >= c.before.lastEventID
			}
			// The owner may have answered before a later turn was added.
			return turn.isErased() || (request.After >= c.before.lastEventID && slices.ContainsFunc(log.turns, loggedTurn.isErased))
		}
		return !hasPersisted
	case wire.CodeInvalidRequest:
		return reply.Record.UID != c.before.uid || request.After > c.before.lastEventID
	case wire.CodeNoEvents:
		return c.releaseState(reply, request.After, false)
	case wire.CodeConflict:
		return reply.Record.UID != c.before.uid || request.After >= c.before.lastEventID || !w.histories[c.before.uid].released.hasTurn(request)
	case wire.CodeNoCapacity:
		return w.isConstrained || w.allowsRefusals || w.faults.count > 0
	case wire.CodeDirectoryUnavailable:
		return w.faults.count > 0
	case wire.CodeSessionUnavailable:
		if reply.RetryAfter > 0 {
			failsTokenizer := slices.Contains([]string{tokenizerPoison, hangingInput, coincidentInput}, string(request.Input))
			return failsTokenizer || (request.Seed == poisonSeed && w.counts["final restore_failed"] > 0)
		}
		// The session API cannot read a conversation's turn that waits for its claim, and so has no event.
		isUnansweredTurn := request.IsSessionRead && isConversationKey(request.Key) && reply.Record.Exists() && request.After >= c.before.lastEventID
		return isUnansweredTurn || w.canExceedPause()
	}
	return reply.Code == reply.Record.Failure && !w.isLive(reply.Record.UID)
}

func (w *world) isLive(uid wire.UID) bool {
	record := w.directory.records[w.histories[uid].key]
	return record.UID == uid && record.Failure == ""
}

// releaseState notes the state that reply reveals, and reports whether it is
// part of the log and at least as new as the state at the call's start.
func (c *clientCall) releaseState(reply *wire.Reply, lastEventID uint64, isGenerating bool) bool {
	w, uid := c.world, reply.Record.UID
	log := w.findLog(c.gateway.process, uid, reply.Record.Epoch)
	if lastEventID >= uint64(len(log.eventEnds)) {
		return false
	}
	count := log.eventEnds[lastEventID]
	isBetweenTurns := count == 0 || wire.EntryKind(log.entries[count-1][0]) == wire.EntryDone
	if isGenerating && isBetweenTurns {
		count++
	}
	if count > len(log.entries) || !isGenerating && !isBetweenTurns {
		return false
	}
	w.releaseEntries(w.histories[uid], log, count)
	return uid != c.before.uid || count >= c.before.entryCount
}

func (c *clientCall) isSuccessValid(reply *wire.Reply) bool {
	if !c.releaseState(reply, reply.Status.LastEventID, reply.Status.Generating) {
		return false
	}
	c.history = c.world.histories[reply.Record.UID]
	c.turnAfter, c.tier = reply.Turn.After, reply.Turn.Tier
	if c.request.IsConversation && prefix.GetTenant(reply.Key) == prefix.GetTenant(c.request.Key) {
		c.request.Key = reply.Key
		c.request.After = reply.Turn.After
		c.cursor = reply.Turn.After
		c.world.counts["turns continued"] += min(int(c.cursor), 1)
	}
	log := c.history.epochs[reply.Record.Epoch]
	switch turn := log.findTurn(reply.Turn.After); c.request.Operation {
	case wire.OperationCreate, wire.OperationTurn:
		return c.history.key == c.request.Key && c.history.released.hasTurn(&c.request)
	case wire.OperationErase:
		return turn.after == c.request.After && c.world.releaseErasure(log, turn)
	case wire.OperationRead:
		return turn.isVisible() || turn.erasureEnd > c.before.length || reply.Record.UID != c.before.uid
	case wire.OperationCancel:
		return reply.Turn.DoneID != 0
	}
	return true
}

// HandleEvent implements router.Handler.
func (c *clientCall) HandleEvent(id uint64, entry *wire.Entry) {
	w, h := c.world, c.history
	if c.hasEnded || h == nil || id != c.cursor+1 {
		w.failCheck("call order", "client-%d gets event %d after event %d", c.index, id, c.cursor)
	}
	// Exclusion in time rests on leases, which a clock jump cuts short.
	if c.frameEpoch < h.deliveredEpoch && w.faults.clockJumps == 0 || c.frameEpoch < c.gateway.fencedEpochs[h.record.UID] {
		w.failCheck("fenced output", "client-%d gets event %d of %s from the earlier epoch %d", c.index, id, h.key, c.frameEpoch)
	}
	log := w.findLog(c.gateway.process, h.record.UID, c.frameEpoch)
	if id >= uint64(len(log.eventEnds)) {
		w.failCheck("uncommitted output", "event %d of %s was in no Append", id, h.key)
	}
	w.releaseEntries(h, log, log.eventEnds[id])
	if !bytes.Equal(entry.Encode(nil), h.released.events[id-1]) {
		w.failCheck("diverged stream", "client-%d gets another event %d of %s: %+v", c.index, id, h.key, entry)
	}
	if w.observer != nil {
		w.observer.recordEvent(c, id, entry)
	}
	w.counts["events delivered"]++
	c.recordProgress()
	c.cursor, h.deliveredEpoch = id, max(h.deliveredEpoch, c.frameEpoch)
	if entry.Kind == wire.EntryToken && c.conversation != nil {
		c.conversation.appendToken(entry)
	}
	if entry.Kind == wire.EntryDone {
		w.counts["tokens cached"] += entry.Done.CachedTokens
		c.finishTurn(&entry.Done)
	} else if c.isSlow && w.drawBool(0.1) {
		c.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { c.gateway.Pause(now, c.routerCall) })
		c.scheduleResume()
	}
}

func (c *clientCall) finishTurn(done *wire.Done) {
	w, key := c.world, c.request.Key
	isRequested := w.hasRequested(key, wire.OperationCancel) || w.hasRequested(key, wire.OperationErase)
	// A fault can come between the done event of a deletion and its swap.
	isRequested = isRequested || (w.hasRequested(key, wire.OperationDelete) && w.faults.count > 0)
	// Only a client that has lost its first call may find that its turn was not resumable.
	// The APIs report each abandonment as session_unavailable.
	isUnresumable := done.Abandonment == wire.AbandonmentGatewayLost && c.request.Operation == wire.OperationRead
	isUnresumable = isUnresumable || (done.Abandonment != wire.AbandonmentNone && w.canExceedPause())
	isUnresumable = isUnresumable && c.history.released.turns[c.turnAfter].Lifetime == wire.LifetimeEphemeral
	// A third client may read the end of a conversation's turn whose own client was never told of it.
	isDeclined := false
	if done.Abandonment == wire.AbandonmentUnclaimed && w.faults.count > 0 && isConversationKey(key) {
		isDeclined = w.findCall(c.history.released.turns[c.turnAfter].Metadata).history != c.history
	}
	switch {
	case done.Abandonment == wire.AbandonmentRestoreFailed:
		w.checkFailure(w.processes[c.history.record.Owner], c.history.record, wire.CodeRestoreFailed)
	case done.Abandonment == wire.AbandonmentEngineRemoved:
		w.checkEngineRemoved(c)
	case done.Reason == wire.FinishCancelled && !isRequested && !isUnresumable && !isDeclined && w.now+w.faults.clockJumps < w.config.AbandonTimeout:
		w.failCheck("unjustified cancellation", "client-%d, event %d of %s", c.index, c.cursor, key)
	}
	c.hasEnded = true
	if c.conversation != nil {
		c.conversation.finishTurn(key, c.history.epochs[c.frameEpoch].findTurn(c.cursor-1).after)
	} else if !w.isScripted && !isConversationKey(key) && c.cursor == c.history.released.getLastEventID() && w.drawBool(0.9) {
		w.scheduleRequest(w.drawDuration(time.Millisecond, 2*time.Second), w.generateTurn(wire.OperationTurn, key, c.cursor))
	}
}

// HandleBacklog implements router.Handler.
func (c *clientCall) HandleBacklog(backlog router.Backlog) {
	visitBacklog(backlog, c.HandleEvent)
	c.scheduleResume()
}

func visitBacklog(backlog router.Backlog, handleEvent func(id uint64, entry *wire.Entry)) {
	for id, data := backlog.FirstID, backlog.Entries; len(data) > 0; {
		var entry wire.Entry
		if data, _ = entry.Decode(data); entry.IsEvent() {
			handleEvent(id, &entry)
			id++
		}
	}
}

func (c *clientCall) scheduleResume() {
	delay := c.world.drawDuration(time.Millisecond, 500*time.Millisecond)
	c.progressAt = max(c.progressAt, c.world.now+delay)
	c.gateway.scheduleInput(delay, localSource, func(now clock.Monotonic) { c.gateway.Resume(now, c.routerCall, c.index%2 == 1) })
}

// HandleError implements router.Handler.
func (c *clientCall) HandleError(code wire.Code, message string) {
	w := c.world
	w.writeTrace("client-%d gets error %s", c.index, code)
	w.counts["stream error "+string(code)]++
	// After a jump of its clock, a gateway cannot tell a client's erase from an expiry.
	mayHaveExpired := code == wire.CodeSessionUnavailable && w.faults.clockJumps >= wire.MinReaderWait
	switch {
	case c.hasEnded || c.history == nil:
		w.failCheck("call order", "client-%d gets error %s outside its stream", c.index, code)
	case code == wire.CodeSessionUnavailable && w.canExceedPause():
		c.retryCall()
	case (code == wire.CodeSessionDeleted || mayHaveExpired) && c.history.epochs[c.history.record.Epoch].findStarted().findTurn(c.cursor).isErased():
		c.hasEnded = true
	case w.isLive(c.history.record.UID):
		w.failCheck("wrong error "+string(code), "client-%d: %s", c.index, message)
	default:
		c.hasEnded = true
	}
}

func (c *clientCall) recordProgress() {
	c.checkPause()
	c.progressAt = max(c.progressAt, c.world.now)
}

// retryCall continues the call on a random gateway, as package client does.
func (c *clientCall) retryCall() {
	if c.isRetrying {
		return
	}
	c.isRetrying = true
	request := c.request
	if c.history != nil {
		request = wire.Request{Operation: wire.OperationRead, Key: request.Key, After: c.cursor}
	}
	c.world.scheduleEvent(c.world.drawDuration(time.Millisecond, 300*time.Millisecond), func() {
		c.hasEnded = true
		if request.IsConversation {
			c.conversation.startTurn()
		} else {
			c.world.startCall(request).conversation = c.conversation
		}
	})
}

// disconnectClient closes the call. Most clients then resume.
func (c *clientCall) disconnectClient(now clock.Monotonic) {
	c.world.writeTrace("client-%d disconnects", c.index)
	if c.gateway.closeCall(now, c); !c.hasEnded && (c.isRetrying || c.world.drawBool(0.7)) {
		c.retryCall()
	} else {
		c.hasEnded = true
	}
}
