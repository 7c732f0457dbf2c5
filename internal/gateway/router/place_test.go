package router

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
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
