package history

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	gateway, firstOwner, secondOwner, secondBuddy wire.MemberID = 1, 2, 3, 4

	uid       wire.UID = 9
	sessionID          = "s"
)

// buildHistory returns a valid history of one turn of three tokens. The first
// token needs the first block on the buddy, and the owner is killed after it.
func buildHistory() *History {
	request := Request{SessionID: sessionID, Model: fake.Model, Prompt: strings.Repeat("abcd", TransitTokens), MaxTokens: 3}
	exchange := &Exchange{Gateway: "gateway", Operation: wire.OperationCreate, Request: request, RespondedAt: time.Millisecond, Status: http.StatusOK, Complete: true}
	h := &History{BlockSize: 64, LinkBudget: 1000, Exchanges: []*Exchange{exchange}, Members: map[wire.MemberID]wire.Member{
		gateway:     {Name: "gateway", Kind: wire.KindGateway},
		firstOwner:  {Name: "first-owner", Kind: wire.KindNode},
		secondOwner: {Name: "second-owner", Kind: wire.KindNode},
		secondBuddy: {Name: "second-buddy", Kind: wire.KindNode},
	}}
	var now time.Duration
	var record wire.Record
	log := (&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{Context: wire.Patch{Suffix: []byte(request.Prompt)}}}).Encode(nil)
	log = (&wire.Entry{Kind: wire.EntryChecksums, Checksums: make([]byte, TransitTokens/fake.TokensPerBlock*wire.ChecksumSize)}).Encode(log)
	addMessage := func(from, to wire.MemberID, body wire.Message) {
		now += time.Millisecond
		h.Messages = append(h.Messages, Message{Time: now, From: from, To: to, SessionID: sessionID, UID: uid, Body: body})
		h.Frames = append(h.Frames, Frame{Time: now, From: from, To: to, SenderTime: now + time.Hour, Size: 10})
	}
	startEpoch := func(owner, buddy wire.MemberID) {
		base := record
		record = wire.Record{UID: uid, Epoch: record.Epoch + 1, Owner: owner, Buddies: []wire.MemberID{buddy}, Proposer: owner, Attempt: 1}
		addMessage(owner, buddy, &wire.Prepare{Base: base, Next: record, Checkpoint: wire.Checkpoint{Length: len(log)}, Entries: log})
		addMessage(buddy, owner, &wire.PrepareReply{UID: uid, Attempt: 1, Accepted: true})
		h.Records = append(h.Records, Record{now, sessionID, record})
		addMessage(gateway, owner, &wire.FenceAck{UID: uid, Epoch: record.Epoch})
	}
	addEvent := func(text string, entry wire.Entry) {
		id, offset := uint64(len(exchange.Events)+1), len(log)
		log = entry.Encode(log)
		addMessage(record.Owner, record.Buddies[0], &wire.Append{UID: uid, Epoch: record.Epoch, Index: id, Checkpoint: wire.Checkpoint{Length: len(log)}, Entries: log[offset:]})
		addMessage(record.Buddies[0], record.Owner, &wire.Ack{UID: uid, Epoch: record.Epoch, Index: id})
		addMessage(record.Owner, gateway, &wire.Events{Epoch: record.Epoch, FirstID: id, Entries: log[offset:]})
		exchange.Events = append(exchange.Events, Event{now, 25 * time.Millisecond, text})
	}
	verifier := fake.NewVerifier(request.Model, request.Seed, h.BlockSize)
	verifier.AppendInput(request.Prompt)
	addToken := func(id uint64) {
		token := verifier.PredictToken()
		text := string(fake.AppendText(nil, token))
		if err := verifier.CheckToken(token, text); err != nil {
			panic(err)
		}
		addEvent(FormatToken(id, token, text), wire.Entry{Kind: wire.EntryToken, Token: token})
	}

	startEpoch(firstOwner, secondOwner)
	h.Blocks = []Block{{Time: now, From: firstOwner, To: secondOwner, Header: wire.BlockHeader{UID: uid}, Size: 64}}
	addToken(1)
	h.Faults = []Fault{{now, FaultKill, "first-owner"}}
	h.Failovers = []Failover{{sessionID, "second-owner", "first-owner", "owner_crashed", time.Time{}, false}}
	startEpoch(secondOwner, secondBuddy)
	addToken(2)
	addToken(3)
	addEvent(FormatDone(4, wire.Done{InputTokens: TransitTokens, OutputTokens: 3, ContextTokens: TransitTokens + 3}), wire.Entry{Kind: wire.EntryDone})
	return h
}

// findMessage returns the message with the given index among those of type Body.
func findMessage[Body wire.Message](h *History, index int) (*Message, Body) {
	for position := range h.Messages {
		if body, matches := h.Messages[position].Body.(Body); matches {
			if index--; index < 0 {
				return &h.Messages[position], body
			}
		}
	}
	panic("no such message")
}

func findBody[Body wire.Message](h *History, index int) Body {
	_, body := findMessage[Body](h, index)
	return body
}

func formatError(code wire.Code, retryable string) string {
	return `{"error":{"code":"` + string(code) + `","retryable":` + retryable + `}}`
}

// addExchange adds a request that is answered at once, a second after the previous one.
func addExchange(h *History, operation wire.Operation, status int) *Exchange {
	now := time.Duration(len(h.Exchanges)) * time.Second
	exchange := &Exchange{Operation: operation, Request: h.Exchanges[0].Request, SentAt: now, RespondedAt: now + 2, Status: status}
	switch status {
	case http.StatusNotFound:
		exchange.Remainder = []byte(formatError(wire.CodeNotFound, "false"))
	case http.StatusServiceUnavailable:
		exchange.Remainder, exchange.RetryAfter = []byte(formatError(wire.CodeDirectoryUnavailable, "true")), "1"
	}
	h.Exchanges = append(h.Exchanges, exchange)
	return exchange
}

// addForwardedDelete adds a delete that reaches the owner.
func addForwardedDelete(h *History, status int) {
	sentAt := addExchange(h, wire.OperationDelete, status).SentAt
	h.Messages = append(h.Messages, Message{Time: sentAt + 1, From: gateway, To: secondOwner, SessionID: sessionID, Body: &wire.Request{Operation: wire.OperationDelete}})
}

func addSecondCreation(h *History) {
	record := h.Records[0]
	record.UID, record.Time = uid+1, time.Minute
	h.Records = append(h.Records, record)
}

// delayFirstEvent makes the first event take 5 s, with a block of the prompt at blockTime.
func delayFirstEvent(h *History, blockTime time.Duration) *Block {
	h.Exchanges[0].Events[0].Time, h.Exchanges[0].Events[0].Wait = 5*time.Second, 5*time.Second
	h.Blocks = append(h.Blocks, Block{Time: blockTime, To: secondOwner, SessionID: sessionID})
	return &h.Blocks[len(h.Blocks)-1]
}

// makeFailoverJoint turns the start of epoch 2 into a planned move.
func makeFailoverJoint(h *History) {
	prepare := findBody[*wire.Prepare](h, 1)
	prepare.IsJoint = true
}

// shareFirstBlock delivers the first block for another session, which has prompt.
func shareFirstBlock(h *History, prompt string) {
	log := (&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{Context: wire.Patch{Suffix: []byte(prompt)}}}).Encode(nil)
	h.Messages = slices.Insert(h.Messages, 0, Message{From: firstOwner, To: secondOwner, UID: uid + 1, Body: &wire.Chunk{Data: log}})
	h.Blocks[0].Header.UID = uid + 1
}

// addUncommittedTokens adds a second Append of epoch 1, with which epoch 2 does not start.
func addUncommittedTokens(h *History, to wire.MemberID, tokenCount int) *wire.Append {
	message, first := findMessage[*wire.Append](h, 0)
	entries := slices.Repeat(findBody[*wire.Append](h, 1).Entries, tokenCount)
	body := &wire.Append{UID: uid, Epoch: 1, Index: 2, Checkpoint: wire.Checkpoint{Length: first.Checkpoint.Length + len(entries)}, Entries: entries}
	uncommitted := *message
	uncommitted.To, uncommitted.Body = to, body
	h.Messages = slices.Insert(h.Messages, 3, uncommitted)
	return body
}

// addLateAck acknowledges the result of addUncommittedTokens after all messages of epoch 2.
func addLateAck(h *History) {
	h.Messages = append(h.Messages, Message{From: secondOwner, To: firstOwner, SessionID: sessionID, UID: uid, Body: &wire.Ack{UID: uid, Epoch: 1, Index: 2}})
}

func failAllMembers(h *History) {
	h.Faults = append(h.Faults, Fault{Kind: FaultPause, Member: "second-owner"})
}

var testLimits = Limits{
	ExtraPause: time.Second, ErrorCodes: []wire.Code{wire.CodeSessionLost}, OnlyIfAllMembersFail: true,
	AllowPromptCopy: true, AllowElection: true, MaxEpoch: 2,
}

func TestValidHistories(t *testing.T) {
	for name, change := range map[string]func(*History, *Exchange){
		"failover": func(*History, *Exchange) {},
		"killed gateway": func(h *History, e *Exchange) {
			e.Events, e.Err, e.Complete = e.Events[:2], io.ErrUnexpectedEOF, false
			h.Faults = append(h.Faults, Fault{Kind: FaultKill, Member: "gateway"})
		},
		"repeated delete": func(h *History, _ *Exchange) {
			addForwardedDelete(h, 0)
			addExchange(h, wire.OperationDelete, http.StatusNotFound)
		},
		"delete during an election": func(h *History, _ *Exchange) { addExchange(h, wire.OperationDelete, http.StatusServiceUnavailable) },
		"create that is pending at the delete": func(h *History, _ *Exchange) {
			addExchange(h, wire.OperationCreate, http.StatusOK).RespondedAt = time.Minute
			addExchange(h, wire.OperationDelete, http.StatusNoContent)
			addSecondCreation(h)
			addExchange(h, wire.OperationStatus, http.StatusOK)
		},
		"create that is placed again after a timeout": func(h *History, e *Exchange) {
			addSecondCreation(h)
			h.Records[2].Time = e.RespondedAt
			addExchange(h, wire.OperationDelete, http.StatusNoContent)
		},
		"slow copy of the prompt": func(h *History, _ *Exchange) { delayFirstEvent(h, 2500*time.Millisecond) },
		"rebuild after the loss of all complete copies": func(h *History, e *Exchange) {
			failAllMembers(h)
			findBody[*wire.Ack](h, 0).Blocks.Missing = 1
			h.Rebuilds, e.Events[1].Wait = []Rebuild{{sessionID, "second-owner", 2}}, PromisedPause+1
		},
		"reordered frames": func(h *History, _ *Exchange) {
			message, first := findMessage[*wire.Append](h, 0)
			overtaking := *message
			overtaking.Body = &wire.Chunk{UID: uid, Epoch: 1, Offset: first.Checkpoint.Length - len(first.Entries), Data: first.Entries}
			first.Entries = nil
			h.Messages = slices.Insert(h.Messages, 0, overtaking)
		},
		"acknowledgement that a later epoch overtakes": func(h *History, _ *Exchange) {
			addUncommittedTokens(h, secondOwner, 20)
			addLateAck(h)
		},
		"block of a shared prefix": func(h *History, _ *Exchange) { shareFirstBlock(h, strings.Repeat("abcd", 16)+"efgh") },
		"joint move": func(h *History, _ *Exchange) {
			makeFailoverJoint(h)
			whole := *findBody[*wire.Append](h, 0)
			whole.Entries = findBody[*wire.Prepare](h, 1).Entries
			h.Messages = slices.Insert(h.Messages, 0,
				Message{From: firstOwner, To: secondBuddy, UID: uid, Body: &whole},
				Message{From: secondBuddy, To: firstOwner, UID: uid, Body: findBody[*wire.Ack](h, 0)})
		},
		"frames that a partition has delayed": func(h *History, _ *Exchange) {
			for _, sentAt := range []time.Duration{2 * time.Second, 4 * time.Second} {
				h.Frames = append(h.Frames, Frame{5 * time.Second, firstOwner, secondOwner, sentAt + time.Hour, h.LinkBudget})
			}
		},
		"silence during a stall of the machine": func(h *History, _ *Exchange) {
			h.Failovers[0] = Failover{sessionID, "second-owner", "second-buddy", "buddy_silent", time.Now(), true}
		},
		"explicit loss": func(h *History, e *Exchange) {
			failAllMembers(h)
			e.Events[3] = Event{Wait: 9 * time.Second, Text: "event: error\ndata: " + formatError(wire.CodeSessionLost, "false")}
		},
	} {
		h := buildHistory()
		change(h, h.Exchanges[0])
		if violations := h.Check(testLimits); len(violations) > 0 {
			t.Errorf("%s: unexpected violations %v", name, violations)
		}
	}
}

// TestViolations changes one thing in a valid history at a time.
func TestViolations(t *testing.T) {
	for _, testCase := range []struct {
		promise  int
		name     string
		expected string
		change   func(*History, *Exchange)
	}{
		{1, "release before the acknowledgement", "had not acknowledged", func(h *History, _ *Exchange) {
			ack, _ := findMessage[*wire.Ack](h, 1)
			events, _ := findMessage[*wire.Events](h, 1)
			*ack, *events = *events, *ack
		}},
		{1, "acknowledgement by a node that is no buddy", "had not acknowledged", func(h *History, _ *Exchange) {
			ack, _ := findMessage[*wire.Ack](h, 0)
			ack.From = secondBuddy
		}},
		{1, "one of two buddies acknowledges", "had not acknowledged", func(h *History, _ *Exchange) {
			h.Records[0].Buddies = []wire.MemberID{secondOwner, secondBuddy}
		}},
		{1, "released token differs from the saved one", "had not acknowledged", func(h *History, _ *Exchange) {
			findBody[*wire.Append](h, 1).Entries = (&wire.Entry{Kind: wire.EntryToken, Token: 7}).Encode(nil)
		}},
		{1, "acknowledgement of a log that did not arrive", "but had received", func(h *History, _ *Exchange) { findBody[*wire.Append](h, 3).Entries = nil }},
		{1, "acknowledgement of bytes that only a later epoch sent", "but had received", func(h *History, _ *Exchange) {
			addUncommittedTokens(h, secondOwner, 1).Entries = nil
			addLateAck(h)
		}},
		{1, "acknowledgement of bytes that the epoch's start truncated", "but had received", func(h *History, _ *Exchange) {
			acknowledged := findBody[*wire.Append](h, 1)
			committed := &wire.Chunk{UID: uid, Epoch: 1, Data: findBody[*wire.Prepare](h, 1).Entries}
			addUncommittedTokens(h, secondBuddy, 1)
			h.Messages = slices.Insert(h.Messages, 3, Message{From: firstOwner, To: secondBuddy, UID: uid, Body: committed})
			acknowledged.Entries = nil
		}},
		{1, "epoch that replaces a released token", "differs from the released", func(h *History, _ *Exchange) {
			prepare := findBody[*wire.Prepare](h, 1)
			prepare.Entries = slices.Clone(prepare.Entries)
			prepare.Entries[len(prepare.Entries)-2]++
		}},
		{1, "joint move without the new buddy's acknowledgement", "epoch 2 starts with 0", func(h *History, _ *Exchange) { makeFailoverJoint(h) }},
		{1, "block of another prefix", "without block 0", func(h *History, _ *Exchange) { shareFirstBlock(h, strings.Repeat("abcd", 15)+"efgh") }},
		{1, "release before the block", "without block 0", func(h *History, _ *Exchange) { h.Blocks[0].Time = time.Second }},
		{1, "release after a corrupted block", "without block 0", func(h *History, _ *Exchange) { h.Blocks[0].Corrupted = true }},
		{1, "epoch without a released token", "epoch 2 starts with 0", func(h *History, _ *Exchange) { findBody[*wire.Prepare](h, 1).Checkpoint.Length = 0 }},
		{1, "delivery before the release", "from any node", func(_ *History, e *Exchange) { e.Events[1].Time-- }},

		{2, "gap", "received event 3, expected 2", func(_ *History, e *Exchange) { e.Events = slices.Delete(e.Events, 1, 2) }},
		{2, "duplicate", "received event 1, expected 2", func(_ *History, e *Exchange) { e.Events = slices.Insert(e.Events, 1, e.Events[0]) }},
		{2, "wrong token", "event 2:", func(_ *History, e *Exchange) { e.Events[1].Text = FormatToken(2, 0, "") }},
		{2, "other encoding", "expected \"id: 2", func(_ *History, e *Exchange) { e.Events[1].Text += " " }},
		{2, "readers diverge", "another connection", func(h *History, e *Exchange) {
			other := *e
			other.Events = []Event{{Text: FormatToken(1, 0, "")}}
			h.Exchanges = append(h.Exchanges, &other)
		}},
		{2, "cancel without a request", "expected \"id: 4\\nevent: token", func(_ *History, e *Exchange) {
			e.Request.MaxTokens = 10
			e.Events[3].Text = strings.Replace(e.Events[3].Text, "length", "cancelled", 1)
		}},
		{2, "late create", "no create was pending", func(h *History, _ *Exchange) {
			addExchange(h, wire.OperationDelete, http.StatusNoContent)
			addSecondCreation(h)
		}},
		{2, "late create of a call that succeeded during the delete", "no create was pending", func(h *History, e *Exchange) {
			e.RespondedAt = addExchange(h, wire.OperationDelete, http.StatusNoContent).RespondedAt
			h.Messages = append(h.Messages, Message{Time: e.RespondedAt + 1, UID: uid + 1, Body: &wire.Prepare{}})
			addSecondCreation(h)
		}},
		{2, "create from an earlier history", "no create was pending", func(h *History, _ *Exchange) { h.Exchanges = nil }},
		{2, "status of a deleted session", "the session was deleted", func(h *History, _ *Exchange) {
			addExchange(h, wire.OperationDelete, http.StatusNoContent)
			addExchange(h, wire.OperationStatus, http.StatusOK)
		}},

		{3, "stalled copy of the prompt", "after a pause of 4s", func(h *History, _ *Exchange) { delayFirstEvent(h, time.Second) }},
		{3, "copy of another prompt", "after a pause of 4.999s", func(h *History, _ *Exchange) { delayFirstEvent(h, 2500*time.Millisecond).SessionID = "other" }},
		{3, "copy of the prompt to a standby", "after a pause of 4.999s", func(h *History, _ *Exchange) { delayFirstEvent(h, 2500*time.Millisecond).To = firstOwner }},
		{3, "late status during the copy of the prompt", "after a pause of 4s", func(h *History, e *Exchange) {
			delayFirstEvent(h, 2500*time.Millisecond)
			e.RespondedAt = 4 * time.Second
		}},
		{3, "rebuild although a member is healthy", "its own: false", func(h *History, _ *Exchange) { h.Rebuilds = []Rebuild{{sessionID, "second-buddy", 2}} }},
		{3, "rebuild by a complete buddy", "its own: true", func(h *History, _ *Exchange) {
			failAllMembers(h)
			h.Rebuilds = []Rebuild{{sessionID, "second-owner", 2}}
		}},
		{3, "long pause", "after a pause", func(_ *History, e *Exchange) { e.Events[1].Wait = PromisedPause + 1 }},
		{3, "hang", "ended with a wait", func(_ *History, e *Exchange) { e.Events, e.Complete, e.FinalWait = e.Events[:1], false, time.Minute }},
		{3, "broken connection", "failed", func(_ *History, e *Exchange) { e.Err = io.ErrUnexpectedEOF }},

		{4, "two owners of an epoch", "without being the owner", func(h *History, _ *Exchange) {
			events, _ := findMessage[*wire.Events](h, 1)
			events.From = firstOwner
		}},
		{4, "epoch without a swap", "without being the owner", func(h *History, _ *Exchange) { h.Records = h.Records[:1] }},
		{4, "epoch stored twice", "epoch 2 after epoch 2", func(h *History, _ *Exchange) { h.Records = append(h.Records, h.Records[1]) }},
		{4, "delivery from a fenced owner", "had not fenced", func(h *History, _ *Exchange) {
			message, events := findMessage[*wire.Events](h, 1)
			message.From, events.Epoch = firstOwner, 1
		}},

		{5, "silent end", "does not end with", func(_ *History, e *Exchange) { e.Events = e.Events[:3] }},
		{5, "no buddy", "has no buddy", func(h *History, _ *Exchange) { h.Records[1].Buddies = nil }},
		{5, "loss with a healthy replica", "had no fault", func(h *History, _ *Exchange) {
			h.Records = append(h.Records, Record{Record: wire.Record{UID: uid, Epoch: 3, Failure: wire.CodeSessionLost}})
		}},
		{5, "error that the scenario excludes", "unexpected error", func(_ *History, e *Exchange) {
			e.Events[3].Text = "event: error\ndata: " + formatError(wire.CodeSessionUnavailable, "true")
		}},
		{5, "missing session", "unexpected error", func(h *History, _ *Exchange) { addExchange(h, wire.OperationDelete, http.StatusNotFound) }},
		{5, "missing session after a delete that reached no node", `unexpected error "not_found"`, func(h *History, _ *Exchange) {
			addExchange(h, wire.OperationDelete, http.StatusServiceUnavailable)
			addExchange(h, wire.OperationDelete, http.StatusNotFound)
		}},
		{5, "missing session after a refused connection", "unexpected error", func(h *History, _ *Exchange) {
			h.Messages, addExchange(h, wire.OperationDelete, 0).Err = nil, syscall.ECONNREFUSED
			addExchange(h, wire.OperationDelete, http.StatusNotFound)
		}},
		{5, "session_deleted before the delete", "unexpected error", func(h *History, e *Exchange) {
			e.Events[3].Text = "event: error\ndata: " + formatError(wire.CodeSessionDeleted, "false")
			addForwardedDelete(h, http.StatusNoContent)
		}},
		{5, "session_lost although a member is healthy", "unexpected error", func(_ *History, e *Exchange) {
			e.Events[3].Text = "event: error\ndata: " + formatError(wire.CodeSessionLost, "false")
		}},
		{5, "turn refused during an election", "unexpected error", func(h *History, _ *Exchange) { addExchange(h, wire.OperationTurn, http.StatusServiceUnavailable) }},
		{5, "create refused without a fault", "unexpected error", func(h *History, _ *Exchange) {
			h.Faults = nil
			addExchange(h, wire.OperationCreate, http.StatusServiceUnavailable)
		}},
		{5, "delete refused after an election", "unexpected error", func(h *History, _ *Exchange) {
			addExchange(h, wire.OperationDelete, http.StatusServiceUnavailable).RespondedAt = h.Faults[0].Time + PromisedPause + 1
		}},
		{5, "status of a lost session", "had failed", func(h *History, e *Exchange) {
			e.Events[3].Text = "event: error\ndata: " + formatError(wire.CodeSessionLost, "false")
			addExchange(h, wire.OperationStatus, http.StatusOK).Remainder = []byte(`{"state":"idle"}`)
		}},
		{5, "events of a lost session", "had failed", func(h *History, e *Exchange) {
			e.Events[3].Text = "event: error\ndata: " + formatError(wire.CodeSessionLost, "false")
			addExchange(h, wire.OperationRead, http.StatusOK).Events = e.Events[:1]
		}},
		{5, "late error", "arrived after", func(_ *History, e *Exchange) {
			e.Events[3] = Event{Wait: PromisedErrorDelay + 1, Text: "event: error\ndata: " + formatError(wire.CodeSessionLost, "false")}
		}},
		{5, "retryable final error", "has retryable true", func(_ *History, e *Exchange) {
			e.Events[3].Text = "event: error\ndata: " + formatError(wire.CodeSessionLost, "true")
		}},
		{5, "refusal without Retry-After", "no Retry-After", func(_ *History, e *Exchange) {
			e.Status, e.Events, e.Remainder = http.StatusServiceUnavailable, nil, []byte(formatError(wire.CodeNoCapacity, "true"))
		}},

		{6, "link budget exceeded", "second-owner received", func(h *History, _ *Exchange) { h.Blocks[0].Size = h.LinkBudget }},
		{6, "chain of failovers", "neither had a fault", func(h *History, _ *Exchange) { h.Failovers[0].Peer = "second-buddy" }},
		{6, "silence without a stall", "neither had a fault", func(h *History, _ *Exchange) {
			h.Failovers[0] = Failover{sessionID, "second-owner", "second-buddy", "buddy_silent", time.Now(), false}
		}},
		{6, "silence during two stalls", "second host stall", func(h *History, _ *Exchange) {
			h.Failovers = nil
			for _, delay := range []time.Duration{0, 2 * stallExcuseDuration} {
				h.Failovers = append(h.Failovers, Failover{sessionID, "second-owner", "second-buddy", "buddy_silent", time.Now().Add(delay), true})
			}
		}},
		{6, "flapping", "reached epoch 3", func(h *History, _ *Exchange) {
			h.Records = append(h.Records, h.Records[1])
			h.Records[2].Epoch = 3
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			h := buildHistory()
			testCase.change(h, h.Exchanges[0])
			violations := h.Check(testLimits)
			if !slices.ContainsFunc(violations, func(v Violation) bool {
				return v.Promise == testCase.promise && strings.Contains(v.Message, testCase.expected)
			}) {
				t.Errorf("violations %v, expected one of promise %d that contains %q", violations, testCase.promise, testCase.expected)
			}
		})
	}
}

func TestPeakSecondSlides(t *testing.T) {
	const ms = time.Millisecond
	transfers := []transfer{{1400 * ms, 1400 * ms, 4}, {0, 0, 1}, {600 * ms, 700 * ms, 2}, {1600 * ms, 1600 * ms, 1}, {300 * ms, 1000 * ms, 1}}
	if peak := findPeakSecond(transfers); peak != 6 {
		t.Errorf("peak %d, expected 6", peak)
	}
}
