package router

import (
	"errors"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// directoryRecorder keeps the latest directory request.
type directoryRecorder struct {
	Environment
	request wire.DirectoryRequest
}

func (r *directoryRecorder) CallDirectory(request wire.DirectoryRequest) { r.request = request }

func TestCreateWaitsForFirstMembership(t *testing.T) {
	directory := new(directoryRecorder)
	f := &lookupFixture{Environment: directory, t: t, now: clock.Monotonic(time.Second)}
	f.router = New(100, 1, f)
	f.router.SetRegistration(1)
	f.router.Start(f.now, wire.Request{Operation: wire.OperationCreate, Key: "a/new", KeyIsNew: true, Nonce: 1, Model: "model"}, f)
	f.router.Flush(f.now)
	f.router.SetMembers(f.now, []*wire.Member{{ID: 1, Kind: wire.KindNode, Models: []string{"model"}}})
	f.router.HandleDirectoryResult(f.now, wire.DirectoryResult{ID: directory.request.ID})
	f.router.Flush(f.now)
	if len(f.requests) != 1 {
		t.Errorf("%d requests were sent, expected 1", len(f.requests))
	}
}

// A search shares its route with the other calls for its key, such as a concurrent retry.
func TestSearchEndsOnceAfterAnotherCallsDirectoryResult(t *testing.T) {
	for name, result := range map[string]wire.DirectoryResult{
		"failed session":   {Record: wire.Record{UID: 9, Epoch: 2, Failure: wire.CodeSessionLost}},
		"failed directory": {Err: errors.New("timeout")},
	} {
		t.Run(name, func(t *testing.T) {
			directory, endCount := new(directoryRecorder), 0
			f := &hintFixture{lookupFixture: startLookup(t)}
			f.Environment, f.Handler = directory, f
			f.router.StartSearch(f.now, "a/shared", prefix.ComputeSignature(&wire.Request{Key: "a/shared", Input: make([]byte, 4000)}), func(*prefix.Search) { endCount++ })
			f.router.Start(f.now, wire.Request{Operation: wire.OperationRead, Key: "a/shared"}, f)
			result.ID = directory.request.ID
			f.router.HandleDirectoryResult(f.now, result)
			f.runFor(2 * firstAnswerTimeout)
			if endCount != 1 {
				t.Errorf("the search ended %d times, expected 1", endCount)
			}
		})
	}
}
