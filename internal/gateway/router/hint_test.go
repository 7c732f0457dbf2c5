package router

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// hintFixture is a lookupFixture whose owner, node 1, has sent one token and the done event. Both
// nodes are index nodes, and only node 1 has echoed the hint.
type hintFixture struct {
	*lookupFixture
	call       *Call
	eventKinds []wire.EntryKind
}

func finishShortTurn(t *testing.T) *hintFixture {
	f := &hintFixture{lookupFixture: startLookup(t)}
	f.Handler = f
	record := wire.Record{UID: 9, Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}}
	f.deliverMessage(2, &wire.LookupReply{ID: f.lookups[0].ID, Matches: []wire.Match{{Key: "a/old", Record: record, Length: 300, IsContinuable: true}}})
	callID := f.takeRequest(wire.OperationContinue, "a/old", 0).CallID
	f.call = f.router.calls.byID[callID]
	f.runFor(time.Millisecond)
	f.deliverMessage(1, &wire.Reply{CallID: callID, Record: record})
	entries := (&wire.Entry{Kind: wire.EntryDone}).Encode((&wire.Entry{Kind: wire.EntryToken}).Encode(nil))
	f.deliverMessage(1, &wire.Events{CallID: callID, Epoch: 1, FirstID: 1, Entries: entries})
	f.requireEvents(wire.EntryToken)
	return f
}

func (*hintFixture) HandleReply(*wire.Reply) {}

func (f *hintFixture) HandleEvent(_ uint64, entry *wire.Entry) {
	f.eventKinds = append(f.eventKinds, entry.Kind)
}

func (f *hintFixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.router.Flush(f.now) {
		f.now = f.now.Add(time.Millisecond)
	}
}

func (f *hintFixture) echoHint() { f.deliverMessage(2, &wire.LookupReply{}) }

func (f *hintFixture) requireEvents(expected ...wire.EntryKind) {
	f.t.Helper()
	f.router.Flush(f.now)
	if !slices.Equal(f.eventKinds, expected) {
		f.t.Fatalf("the client has events of the kinds %v, expected %v", f.eventKinds, expected)
	}
}

func TestDoneEventWaitsForTheHint(t *testing.T) {
	for name, endWait := range map[string]func(*hintFixture){
		"echo":    (*hintFixture).echoHint,
		"crash":   func(f *hintFixture) { f.router.HandleRefused(f.now, 2) },
		"timeout": func(f *hintFixture) { f.runFor(firstAnswerTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			f := finishShortTurn(t)
			endWait(f)
			f.requireEvents(wire.EntryToken, wire.EntryDone)
		})
	}
}

func TestWaitingDoneEventIsCheckedAgain(t *testing.T) {
	for name, invalidateEvent := range map[string]func(*hintFixture){
		"close": func(f *hintFixture) { f.router.Close(f.now, f.call) },
		"fence": func(f *hintFixture) {
			f.deliverMessage(2, &wire.Fence{Key: "a/old", Record: wire.Record{UID: 9, Epoch: 2, Owner: 2, Buddies: []wire.MemberID{1}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := finishShortTurn(t)
			invalidateEvent(f)
			f.echoHint()
			f.requireEvents(wire.EntryToken)
		})
	}
}

// The owner has removed the reader, so it would not repeat the event after the pause.
func TestPausedCallGetsWaitingDoneEvent(t *testing.T) {
	f := finishShortTurn(t)
	f.router.Pause(f.now, f.call)
	f.requireEvents(wire.EntryToken)
	f.echoHint()
	f.requireEvents(wire.EntryToken, wire.EntryDone)
}

// The request of a polled background response ends before the turn's first event.
func TestCallWithoutEventsPublishesItsHint(t *testing.T) {
	f := &hintFixture{lookupFixture: startLookup(t)}
	f.Handler = f
	record := wire.Record{UID: 9, Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}}
	for _, indexNode := range []wire.MemberID{1, 2} {
		f.deliverMessage(indexNode, &wire.LookupReply{ID: f.lookups[0].ID, Matches: []wire.Match{{Key: "a/old", Record: record, Length: 300}}})
	}
	create := f.takeRequest(wire.OperationCreate, "a/new", 0)
	call := f.router.calls.byID[create.CallID]
	record = wire.Record{UID: 10, Epoch: 1, Owner: call.target.ID, Buddies: wire.RemoveMember([]wire.MemberID{1, 2}, call.target.ID)}
	f.deliverMessage(record.Owner, &wire.Reply{CallID: create.CallID, PermitNumber: create.Permit.Number, Record: record})
	f.router.Close(f.now, call)
	f.router.Flush(f.now)
	if len(f.hints) != 2 || f.hints[0].Key != "a/new" {
		t.Errorf("the index nodes got the hints %v, expected one each for a/new", f.hints)
	}
}
