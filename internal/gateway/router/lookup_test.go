package router

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// lookupFixture is a Router with one create, and nodes that answer only when told to.
type lookupFixture struct {
	// The embedded interfaces are nil, so a directory call or an event panics.
	Environment
	Handler
	t        *testing.T
	router   *Router
	now      clock.Monotonic
	lookups  []*wire.Lookup
	requests []*wire.Request
	hints    []*wire.Hint
	headers  map[wire.MemberID]wire.Header
	load     wire.Load
	// target has got the last request, and reply is that for the client.
	target wire.MemberID
	reply  *wire.Reply
}

const lookupInputSize = 4000

func startLookup(t *testing.T) *lookupFixture { return startLookupAmong(t, 2) }

func startLookupAmong(t *testing.T, nodeCount wire.MemberID, options ...func(*wire.Request)) *lookupFixture {
	f := &lookupFixture{t: t, now: clock.Monotonic(time.Second), headers: map[wire.MemberID]wire.Header{}}
	f.router = New(100, 1, f)
	f.router.SetRegistration(1)
	var members []*wire.Member
	for id := wire.MemberID(1); id <= nodeCount; id++ {
		members = append(members, &wire.Member{ID: id, Kind: wire.KindNode, Name: fmt.Sprint(id), Models: []string{"model"}})
	}
	f.router.SetMembers(f.now, members)
	request := wire.Request{
		Operation: wire.OperationCreate, Key: "a/new", KeyIsNew: true, Nonce: 1, Model: "model", QuotaBytes: 7, Input: bytes.Repeat([]byte("text"), lookupInputSize/4),
	}
	for _, applyOption := range options {
		applyOption(&request)
	}
	request.Signature = prefix.ComputeSignature(&request)
	f.router.Start(f.now, request, f)
	f.router.Flush(f.now)
	return f
}

func (f *lookupFixture) SendFrame(to wire.MemberID, frame []byte) {
	var reader wire.FrameReader
	if _, err := reader.ReadHeader(frame); err != nil {
		f.t.Fatal(err)
	}
	for message, _ := reader.ReadMessage(); message != nil; message, _ = reader.ReadMessage() {
		switch message := message.(type) {
		case *wire.Lookup:
			f.lookups = append(f.lookups, message)
		case *wire.Hint:
			f.hints = append(f.hints, message)
		case *wire.Request:
			f.requests, f.target = append(f.requests, message), to
		}
	}
}

func (f *lookupFixture) HandleReply(reply *wire.Reply) { f.reply = reply }

func (*lookupFixture) IsSending(wire.MemberID, time.Duration) bool { return false }

func (*lookupFixture) SamplePath(wire.MemberID) detector.PathSample { return detector.PathSample{} }

func (f *lookupFixture) deliverMessage(from wire.MemberID, message wire.Message) {
	f.now++
	header := wire.Header{SentAt: f.now, Previous: f.headers[from].SentAt, Echo: f.now - 1, Load: f.load}
	f.headers[from] = header
	if err := f.router.HandleFrame(f.now, from, wire.EncodeMessage(header.Encode(nil), message)); err != nil {
		f.t.Fatal(err)
	}
	f.router.Flush(f.now)
}

// takeRequest requires a request with operation and key within timeout.
func (f *lookupFixture) takeRequest(operation wire.Operation, key string, timeout time.Duration) *wire.Request {
	f.t.Helper()
	for deadline := f.now.Add(timeout); len(f.requests) == 0 && f.now < deadline; f.router.Flush(f.now) {
		f.now = f.now.Add(time.Millisecond)
	}
	if len(f.requests) == 0 {
		f.t.Fatalf("no request was sent within %v", timeout)
	}
	request := f.requests[0]
	f.requests = slices.Delete(f.requests, 0, 1)
	if request.Operation != operation || request.Key != key || request.QuotaBytes != 7 {
		f.t.Fatalf("request has operation %d, key %q and QuotaBytes %d, expected %d, %q and 7", request.Operation, request.Key, request.QuotaBytes, operation, key)
	}
	return request
}

func TestSilentIndexNodesOnlyDelayACreate(t *testing.T) {
	startLookup(t).takeRequest(wire.OperationCreate, "a/new", firstAnswerTimeout+lookupInputSize*time.Second/typicalPrefillRate+link.TickInterval)

	f := startLookup(t)
	f.deliverMessage(1, &wire.LookupReply{ID: f.lookups[0].ID})
	f.takeRequest(wire.OperationCreate, "a/new", secondAnswerTimeout+link.TickInterval)
}

func TestRequestIsWithheldFromNodeThatWouldMisinterpretIt(t *testing.T) {
	f := startLookupAmong(t, 2, func(request *wire.Request) { request.PromptForm = wire.PromptTokens })
	for deadline := f.now.Add(time.Second); f.reply == nil && len(f.requests) == 0 && f.now < deadline; f.router.Flush(f.now) {
		f.now = f.now.Add(time.Millisecond)
	}
	if len(f.requests) != 0 || f.reply == nil || f.reply.Code != wire.CodeSessionUnavailable {
		t.Errorf("%d requests were sent and the reply is %+v, expected none and session_unavailable", len(f.requests), f.reply)
	}
}

func TestSlowRefusalsEndPlacement(t *testing.T) {
	const nodeCount, refusalDelay = maxPlacementAttempts, maxPlacementDuration * 6 / 10
	f := startLookupAmong(t, nodeCount)
	f.load = wire.Load{Flags: wire.LoadReady, FreeSlots: 10}
	attemptCount := 0
	for ; f.reply == nil; attemptCount++ {
		for end := f.now.Add(refusalDelay); f.now < end; f.now = f.now.Add(link.TickInterval) {
			for id := range wire.MemberID(nodeCount) {
				f.deliverMessage(id+1, &wire.LookupReply{})
			}
		}
		request := f.takeRequest(wire.OperationCreate, "a/new", 0)
		f.deliverMessage(f.target, &wire.Reply{CallID: request.CallID, PermitNumber: request.Permit.Number, Code: wire.CodeNoCapacity})
	}
	if f.reply.Code != wire.CodeNoCapacity || attemptCount != 3 {
		t.Errorf("the reply is %s after %d attempts, expected no_capacity after 3", f.reply.Code, attemptCount)
	}
}

func TestRefusedContinuationBecomesARelatedCreate(t *testing.T) {
	record := wire.Record{UID: 9, Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}}
	for _, code := range []wire.Code{wire.CodeConflict, wire.CodeNoCapacity, wire.CodeContextTooLarge} {
		f := startLookup(t)
		f.deliverMessage(1, &wire.LookupReply{ID: f.lookups[0].ID}) // a node that has just started
		f.deliverMessage(2, &wire.LookupReply{ID: f.lookups[0].ID, Matches: []wire.Match{{Key: "a/old", Record: record, Length: 300, IsContinuable: true}}})
		attempt := f.takeRequest(wire.OperationContinue, "a/old", 0)
		f.deliverMessage(1, &wire.Reply{CallID: attempt.CallID, Code: code, Record: record})
		if create := f.takeRequest(wire.OperationCreate, "a/new", 0); create.Related != record.UID || create.UID != 0 {
			t.Errorf("after %s, the create has Related %d and UID %d, expected %d and 0", code, create.Related, create.UID, record.UID)
		}
	}
}

// The index nodes know only the first turn of a session whose later turns were appended.
func TestBranchStartsFromTheNamedSession(t *testing.T) {
	f := startLookup(t)
	f.takeRequest(wire.OperationCreate, "a/new", time.Second)
	record := wire.Record{UID: 9, Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}}
	f.deliverMessage(1, &wire.Fence{Key: "a/old", Record: record})
	question := engine.Message{Role: engine.RoleUser, Text: "question"}
	answer := engine.Message{Role: engine.RoleAssistant, Text: "answer"}
	request := wire.Request{
		Operation: wire.OperationCreate, Key: "a/branch", KeyIsNew: true, PreviousKey: "a/old", Nonce: 1, Model: "model", QuotaBytes: 7,
		IsConversation: true, Messages: []engine.Message{question, answer, question, answer, question},
	}
	request.Signature = prefix.ComputeSignature(&request)
	f.lookups = nil
	f.router.Start(f.now, request, f)
	f.router.Flush(f.now)
	f.deliverMessage(1, &wire.LookupReply{ID: f.lookups[0].ID})
	f.deliverMessage(2, &wire.LookupReply{ID: f.lookups[0].ID})
	attempt := f.takeRequest(wire.OperationContinue, "a/old", 0)
	f.deliverMessage(1, &wire.Reply{CallID: attempt.CallID, Code: wire.CodeConflict, Record: record})
	create := f.takeRequest(wire.OperationCreate, "a/branch", 0)
	if create.Related != record.UID || create.Donor.UID != record.UID || create.DonorBytes <= request.Signature.FirstTurnLength {
		t.Errorf("the create has Related %d, Donor %d and DonorBytes %d, expected two turns of session %d", create.Related, create.Donor.UID, create.DonorBytes, record.UID)
	}
}

// readRecorder is a lookupFixture with a directory.
type readRecorder struct {
	*lookupFixture
	reads []wire.DirectoryRequest
}

func (r *readRecorder) CallDirectory(request wire.DirectoryRequest) {
	r.reads = append(r.reads, request)
}

func TestReadsBackOffWhileTheOwnerWorks(t *testing.T) {
	f := startLookup(t)
	directory := &readRecorder{lookupFixture: f}
	f.router = New(100, 1, directory)
	f.router.SetMembers(f.now, []*wire.Member{{ID: 1, Kind: wire.KindNode, Name: "1"}})
	record := wire.Record{UID: 9, Epoch: 1, Owner: 1}
	f.deliverMessage(1, &wire.Fence{Key: "a/old", Record: record})
	f.router.Start(f.now, wire.Request{Operation: wire.OperationDelete, Key: "a/old"}, f)
	readCount := 0
	for end := f.now.Add(5 * time.Second); f.now < end; f.now = f.now.Add(link.TickInterval) {
		f.deliverMessage(1, &wire.LookupReply{}) // It shows that the owner works.
		for ; readCount < len(directory.reads); readCount++ {
			f.router.HandleDirectoryResult(f.now, wire.DirectoryResult{ID: directory.reads[readCount].ID, Record: record})
		}
	}
	if readCount < 2 || readCount > 5 {
		t.Errorf("the router read the record %d times, expected 2 to 5", readCount)
	}
}

func TestIdleNodeIsUnreadyAfterOneSecondOfSilence(t *testing.T) {
	f := startLookup(t)
	f.router = New(100, 1, f) // It has no call, which would shorten the suspect timeout.
	f.router.SetMembers(f.now, []*wire.Member{{ID: 1, Kind: wire.KindNode, Name: "1"}})
	f.load.Flags = wire.LoadReady
	f.deliverMessage(1, &wire.LookupReply{})
	start := f.now
	for _, expectedCount := range []int{1, 0} {
		for end := f.now.Add(500 * time.Millisecond); f.now < end; f.router.Flush(f.now) {
			f.now = f.now.Add(time.Millisecond)
		}
		if readyCount := f.router.GetStats().ReadyNodes; readyCount != expectedCount {
			t.Errorf("after %v of silence, ReadyNodes is %d, expected %d", f.now.Sub(start), readyCount, expectedCount)
		}
	}
}
