package router

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// expiryFixture is a lookupFixture whose request node 1 has accepted, and which has no event yet.
type expiryFixture struct {
	*lookupFixture
	callID    uint64
	errorCode wire.Code
	pauses    []time.Duration
}

func startAcceptedCall(t *testing.T, lifetime wire.Lifetime, source string) *expiryFixture {
	f := &expiryFixture{lookupFixture: startLookup(t)}
	f.Environment, f.Handler = f, f
	record := wire.Record{UID: 9, Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}}
	f.deliverMessage(2, &wire.LookupReply{ID: f.lookups[0].ID, Matches: []wire.Match{{Key: "a/old", Record: record, Length: 300, IsContinuable: true}}})
	f.callID = f.takeRequest(wire.OperationContinue, "a/old", 0).CallID
	request := f.router.calls.byID[f.callID].request
	request.Lifetime, request.Source = lifetime, []byte(source)
	f.deliverMessage(1, &wire.Reply{CallID: f.callID, Record: record, Turn: wire.TurnInfo{NeedsConfirmation: true}})
	return f
}

func (*expiryFixture) HandleReply(*wire.Reply) {}

func (*expiryFixture) HandleEvent(uint64, *wire.Entry) {}

func (*expiryFixture) ReportStall(string) {}

func (f *expiryFixture) ReportPause(_ string, _ uint64, pause time.Duration) {
	f.pauses = append(f.pauses, pause)
}

func (f *expiryFixture) HandleError(code wire.Code, _ string) { f.errorCode = code }

// deliverEchoes delivers count echoes of the owner. The Router does not run for interval before each.
func (f *expiryFixture) deliverEchoes(count int, interval time.Duration) {
	for range count {
		f.now = f.now.Add(interval)
		f.deliverMessage(1, &wire.LookupReply{})
	}
}

func (f *expiryFixture) deliverToken() {
	f.deliverMessage(1, &wire.Events{CallID: f.callID, Epoch: 1, FirstID: 1, Entries: (&wire.Entry{Kind: wire.EntryToken}).Encode(nil)})
}

func TestAbsenceIsFinalUnlessTurnMayHaveExpired(t *testing.T) {
	waitWithEchoes := func(f *expiryFixture) { f.deliverEchoes(30, 100*time.Millisecond) }
	// The owner answers pings again before the Router learns that the turn is gone.
	pauseGateway := func(f *expiryFixture) { f.deliverEchoes(1, 3*time.Second); waitWithEchoes(f) }
	pauseBeforeToken := func(f *expiryFixture) { pauseGateway(f); f.deliverToken(); waitWithEchoes(f) }
	pauseAfterToken := func(f *expiryFixture) { f.deliverToken(); pauseGateway(f) }
	for name, test := range map[string]struct {
		lifetime wire.Lifetime
		source   string
		run      func(*expiryFixture)
		expected wire.Code
	}{
		"stored, no pause":             {wire.LifetimeDefault, "source", waitWithEchoes, wire.CodeSessionDeleted},
		"stored, pause":                {wire.LifetimeDefault, "source", pauseGateway, wire.CodeSessionUnavailable},
		"stored, pause after token":    {wire.LifetimeDefault, "source", pauseAfterToken, wire.CodeSessionDeleted},
		"session API, pause":           {wire.LifetimeDefault, "", pauseGateway, wire.CodeSessionDeleted},
		"unstored, no pause":           {wire.LifetimeEphemeral, "", waitWithEchoes, wire.CodeSessionDeleted},
		"unstored, pause":              {wire.LifetimeEphemeral, "", pauseGateway, wire.CodeSessionUnavailable},
		"unstored, pause after token":  {wire.LifetimeEphemeral, "", pauseAfterToken, wire.CodeSessionUnavailable},
		"unstored, pause before token": {wire.LifetimeEphemeral, "", pauseBeforeToken, wire.CodeSessionDeleted},
	} {
		t.Run(name, func(t *testing.T) {
			f := startAcceptedCall(t, test.lifetime, test.source)
			test.run(f)
			f.deliverMessage(1, &wire.Reply{CallID: f.callID, Code: wire.CodeNotFound, Record: wire.Record{UID: 9, Epoch: 1, Owner: 1}})
			if f.errorCode != test.expected {
				t.Errorf("the call's error is %q, expected %q", f.errorCode, test.expected)
			}
		})
	}
}

func TestStallThatEndsWithAnErrorIsAPause(t *testing.T) {
	f := startAcceptedCall(t, wire.LifetimeDefault, "")
	f.deliverToken()
	f.deliverEchoes(50, 100*time.Millisecond)
	f.deliverMessage(1, &wire.Reply{CallID: f.callID, Code: wire.CodeNotFound, Record: wire.Record{UID: 9, Epoch: 1, Owner: 1}})
	if len(f.pauses) != 1 || f.pauses[0] < 5*time.Second {
		t.Errorf("the reported pauses are %v, expected one of at least 5s", f.pauses)
	}
}
