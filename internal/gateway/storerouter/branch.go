package storerouter

import (
	"bytes"
	"context"
	"fmt"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// Branch stores a copy of the session of source, up to the done event source.After, as an idle session with key and uid.
// It returns the status of that session. It changes nothing if key already has a session that starts with those events.
func Branch(ctx context.Context, environment Environment, source wire.Request, key string, uid wire.UID) Result {
	snapshot, refusal := readSnapshot(ctx, environment, source)
	if refusal != nil {
		return *refusal
	}
	statusRequest := wire.Request{Operation: wire.OperationStatus, Key: key}
	target := &procedure{environment: environment, request: statusRequest}
	return target.repeatRounds(ctx, func(ctx context.Context) Result {
		// The load comes first, so that the write conflicts with any session that the status misses.
		existing, err := target.loadSession(ctx, true)
		if err != nil {
			return DescribeStoreError(err)
		}
		status := Route(ctx, environment, statusRequest)
		switch {
		case status.Code == wire.CodeOK && bytes.Equal(existing.Log.ReadRange(0, len(snapshot.Entries)), snapshot.Entries):
			return status
		case status.Code == wire.CodeOK && !existing.Exists() && status.StoredUID != 0:
			return newRetry()
		case status.Code == wire.CodeOK || status.IsFromStore || hasFailedRecord(status.Reply):
			return newRefusal(wire.CodeConflict, "a session with this id was created by a different request")
		case status.Code != wire.CodeNotFound:
			return status
		case existing.Exists():
			return newRetry()
		}
		sequence := existing.Head.Sequence + 1
		snapshot.Key, snapshot.UID, snapshot.Sequence, snapshot.Base = key, uid, sequence, sequence
		if err := environment.CallStore(ctx, func(ctx context.Context, store sessionstore.Store) error { return store.Write(ctx, snapshot) }); err != nil {
			return DescribeStoreError(err)
		}
		return newRetry()
	})
}

// readSnapshot returns the first object of a branch from source, without its key and numbers.
func readSnapshot(ctx context.Context, environment Environment, source wire.Request) (snapshot *sessionstore.Object, refusal *Result) {
	refuse := func(format string, arguments ...any) (*sessionstore.Object, *Result) {
		return nil, new(newRefusal(wire.CodeInvalidRequest, fmt.Sprintf(format, arguments...)))
	}
	doneID := source.After
	source.Operation, source.After, source.HasAfter = wire.OperationStatus, doneID-1, true
	source.NeedsSource, source.SourceLimit = true, 1 // The store then answers also while the session's cell is gone.
	status := Route(ctx, environment, source)
	switch {
	case status.Code == wire.CodeInvalidRequest || status.Code == wire.CodeOK && status.Turn.DoneID != doneID:
		return refuse("after is %d, which is not the ID of a done event", doneID)
	case status.Code != wire.CodeOK:
		return nil, &status
	}
	session := status.Session
	if session == nil {
		var err error
		if session, err = (&procedure{environment: environment, request: source}).loadSession(ctx, true); err != nil {
			return nil, new(DescribeStoreError(err))
		}
	}
	log := &session.Log
	if !session.Exists() || session.Head.UID != status.StoredUID || log.CountEvents() < doneID {
		return nil, new(newRefusal(wire.CodeStoreUnavailable, fmt.Sprintf("the store does not have event %d of the session", doneID)))
	}
	for index := range log.CountTurns() {
		if turn := log.GetTurn(index); turn.HasSource || turn.IsErased {
			return refuse("the session has turns of the Responses API, which branches by previous_response_id")
		}
	}
	turn := log.FindTurn(doneID - 1)
	state := session.ReadState(turn)
	// Only a turn that ran when the store was turned on has stored tokens without an end.
	last, hasTokens := log.FindTurn(log.CountEvents()-1), doneID > uint64(turn.Index+1)
	if len(state) == 0 && hasTokens && (last.DoneID == 0 || len(session.ReadState(last)) > 0) {
		return refuse("event %d has no engine state, because its turn ended before the store was turned on", doneID)
	}
	return &sessionstore.Object{
		Header:  sessionstore.Header{IdleTimeout: session.Head.IdleTimeout, Vocabulary: session.Head.Vocabulary, State: state, Model: session.Head.Model},
		Entries: log.ReadRange(0, log.ReadEventEnd(doneID)),
	}, nil
}
