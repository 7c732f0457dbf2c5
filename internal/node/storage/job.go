package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// Job writes one object, completes a chain, reads one session or probes the store, outside the node's state machine.
type Job struct {
	// Restore is the call for which the job reads. If it is nil, the job writes for the session with UID.
	Restore *call.Call
	UID     wire.UID
	// Timeout is that of objectstore.WithStallTimeout.
	Timeout time.Duration
	// Err is set by Run.
	Err error

	key string
	// reportedAt is when the gateway of Restore last heard of it.
	startedAt, reportedAt clock.Running

	// probeKey is the empty object that a probe writes.
	probeKey string

	// A write has object, or else the entries of the whole log through its last boundary. It stores boundaryCount boundaries.
	object                       *sessionstore.Object
	entries                      []byte
	boundaryCount, writeRate     int
	isUnchecked, isFirst, isLast bool

	tokensPerBlock int
	stored         *sessionstore.Session
	log            sessionlog.Log
}

// GetKey returns the key of the job's session.
func (j *Job) GetKey() string { return j.key }

// IsLarge reports whether Run may compute for a millisecond or more.
func (j *Job) IsLarge() bool {
	return j.Restore != nil || j.isLast || j.entries != nil || j.object != nil && len(j.object.Entries) > 64<<10
}

// Run may run concurrently with the node's state machine.
func (j *Job) Run(ctx context.Context, store sessionstore.Store) {
	store.TransferRate = j.writeRate
	switch {
	case j.Restore != nil:
		if j.stored, j.Err = store.Load(ctx, j.key); j.Err == nil {
			j.log = sessionlog.New(j.tokensPerBlock)
			j.Err = j.log.WriteAt(0, j.stored.Log.ReadRange(0, j.stored.Log.GetLength()))
		}
	case j.probeKey != "":
		j.Err = store.Bucket.Put(ctx, j.probeKey, nil)
	case j.object == nil:
		j.log = sessionlog.New(j.tokensPerBlock)
		if j.Err = j.log.WriteAt(0, j.entries); j.Err == nil {
			j.Err = store.WriteChain(ctx, j.key, j.UID, &j.log)
		}
	case j.isUnchecked:
		j.Err = store.WriteFirst(ctx, j.object)
	case j.isFirst: // It is a snapshot, or its chain has just been read.
		j.Err = store.Write(ctx, j.object)
	case j.isLast:
		j.Err = store.WriteLast(ctx, j.object)
	default:
		j.Err = store.WriteNext(ctx, j.object)
	}
}

func (j *Job) isUnreadable() bool {
	return errors.Is(j.Err, sessionstore.ErrCorrupt) || errors.Is(j.Err, sessionstore.ErrUnknownFormat)
}

// HasFailed reports whether the job has had no answer from the store.
func (j *Job) HasFailed() bool {
	return j.Err != nil && !errors.Is(j.Err, sessionstore.ErrConflict) && !errors.Is(j.Err, sessionstore.ErrIncomplete) && !j.isUnreadable()
}

// TakeRestoredLog returns the log that job has read, and the entry that must follow it, or else the refusal of its call.
func (c *Client) TakeRestoredLog(job *Job) (sessionlog.Log, *wire.StoreEntry, wire.Reply) {
	head := &job.stored.Head
	open := c.NewOpenEntry(head.UID, head.Sequence+1)
	var refusal wire.Reply
	switch {
	case job.isUnreadable():
		refusal = wire.Reply{Code: wire.CodeStoreCorrupt, Message: job.Err.Error()}
	case job.Err != nil:
		refusal = c.NewUnavailableReply(wire.Record{})
	case !job.stored.Exists() || head.IsLost || head.IsRunning || head.Model != job.Restore.Request.Model || job.log.HasUnrecoverableTurn():
		refusal = wire.Reply{Code: wire.CodeNameStored}
	case head.Vocabulary != open.Vocabulary:
		refusal = wire.Reply{Code: wire.CodeNoCapacity, IsPermanent: true, Message: fmt.Sprintf("model %q now has another vocabulary than the stored session", head.Model)}
	default:
		open.Base, open.State = head.Base, job.stored.ReadState(job.stored.Log.GetLastTurn())
	}
	return job.log, open, refusal
}
