package storage

import (
	"errors"
	"math"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

const (
	// A write gets firstTimeout, so that a second try fits into WaitTimeout, and further time for its bytes at
	// firstWriteRate. After each timeout it gets firstTimeout more, up to maxTimeout, and that rate is halved.
	firstTimeout, maxTimeout     = 2 * time.Second, 6 * time.Second
	firstWriteRate, minWriteRate = 2 << 20, 16 << 10
	// The delay before a retry doubles from minRetryDelay.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 2 * time.Second
)

// Writer writes the objects of one owned session, one after the other. It outlasts an epoch if the node stays the owner.
type Writer struct {
	client *Client
	log    *sessionlog.Log
	key    string
	uid    wire.UID
	// open caches the log's wire.StoreOpen.
	open        *wire.StoreEntry
	storedCount int
	// job is the write in progress, or nil. failureCount earlier ones for its object have failed, of which
	// timeoutCount were slow.
	job                        *Job
	failureCount, timeoutCount int
	retryAt                    clock.Running
	hasConflict                bool
	// isIncomplete reports that the last write has found its chain incomplete, and isCopied that a job has completed it.
	isIncomplete, isCopied bool
}

// NewWriter continues from the state of the previous epoch. It retains log.
func NewWriter(client *Client, key string, uid wire.UID, log *sessionlog.Log, previous wire.TurnState) Writer {
	return Writer{client: client, key: key, uid: uid, log: log, storedCount: min(int(previous.StoredCount), len(log.ListBoundaries()))}
}

// SaveState sets the field of saved that NewWriter reads.
func (w *Writer) SaveState(saved *wire.TurnState) { saved.StoredCount = uint32(w.storedCount) }

// IsEnabled reports whether the session is in the node's store, or is being copied there from an earlier one.
func (w *Writer) IsEnabled() bool {
	if w.open == nil && w.log.IsInStore() {
		w.open = w.log.ReadStoreEntry(w.log.ListBoundaries()[0])
	}
	return w.open != nil && (w.open.Store == w.client.settings.Self.Store || w.client.isOn)
}

// NeedsCopy reports whether the session has started in another store, and this owner has yet to find it in the node's.
// The stored count of a previous owner may refer to either.
func (w *Writer) NeedsCopy() bool {
	return w.IsEnabled() && w.open.Store != w.client.settings.Self.Store && !w.isCopied && !w.hasConflict
}

// IsReady reports whether Reconcile may start a job.
func (w *Writer) IsReady() bool {
	return (w.IsPending() || w.NeedsCopy()) && w.job == nil && !w.hasConflict && w.client.now.Running >= w.retryAt
}

// GetStoredUID returns the session's wire.Reply.StoredUID.
func (w *Writer) GetStoredUID() wire.UID {
	if !w.IsEnabled() {
		return 0
	}
	return w.open.UID
}

// IsPending reports whether the store has yet to confirm an object.
func (w *Writer) IsPending() bool {
	return w.storedCount < len(w.log.ListBoundaries()) && w.IsEnabled()
}

// HasConflict reports whether another writer has continued the chain. The residency must then end (rule S3).
func (w *Writer) HasConflict() bool { return w.hasConflict }

// HasChain reports whether the residency has an object, or has served clients without one.
func (w *Writer) HasChain() bool { return w.storedCount > 0 || w.open.IsAdopted }

// CoversLength reports whether the store has all boundaries among the first length bytes of the log, and the
// residency's claim.
func (w *Writer) CoversLength(length int) bool {
	return !w.IsPending() || (w.HasChain() && length <= int(w.log.ListBoundaries()[w.storedCount].Start))
}

// GetEventLimit returns the ID of the last event that may be released. A done event waits for its
// object, and a token only for that of its turn's start (rules S1 and S2).
func (w *Writer) GetEventLimit() uint64 {
	if !w.IsPending() {
		return math.MaxUint64
	}
	if !w.HasChain() {
		return 0
	}
	for _, boundary := range w.log.ListBoundaries()[w.storedCount:] {
		if boundary.Kind == wire.EntryTurn || boundary.Kind == wire.EntryDone {
			return w.log.CountEventsBefore(int(boundary.Start))
		}
	}
	return math.MaxUint64
}

// Reconcile starts the next write once committed has its entry (rule S3). committed must also state that the previous
// object is stored: a successor then repeats only the last, which no purge has emptied.
func (w *Writer) Reconcile(committed *wire.Checkpoint) {
	if !w.IsReady() {
		return
	}
	boundaries, index := w.log.ListBoundaries(), w.storedCount
	if w.NeedsCopy() {
		index = len(boundaries) - 1 // The earlier objects may have text that was deleted while no store was on.
	}
	if committed.Length < int(boundaries[index].End) || int(committed.Turn.StoredCount) < w.storedCount {
		return
	}
	timeout := min(firstTimeout*time.Duration(1+w.timeoutCount), maxTimeout)
	w.job = &Job{UID: w.uid, Timeout: timeout, writeRate: max(firstWriteRate>>w.timeoutCount, minWriteRate), key: w.key, boundaryCount: index + 1}
	if w.isIncomplete || w.NeedsCopy() {
		w.job.entries, w.job.tokensPerBlock = w.log.ReadRange(0, int(boundaries[index].End)), w.client.settings.GetTokensPerBlock()
	} else {
		w.job.object = sessionstore.NewBoundaryObject(w.key, w.uid, w.log, index)
		w.job.isFirst, w.job.isUnchecked = index == 0, index == 0 && w.open.IsUnchecked
		w.job.isLast = index == len(boundaries)-1 && w.log.IsEvicted()
	}
	w.client.startJob(w.job)
}

// CompleteJob reports whether job has stored the next object.
func (w *Writer) CompleteJob(job *Job) (hasProgressed bool) {
	if job != w.job {
		return false
	}
	w.job = nil
	switch {
	case job.Err == nil:
		w.storedCount, w.isIncomplete, w.isCopied = job.boundaryCount, false, w.isCopied || job.object == nil
		w.failureCount, w.timeoutCount = 0, 0
	case errors.Is(job.Err, sessionstore.ErrIncomplete):
		w.isIncomplete = true
	case errors.Is(job.Err, sessionstore.ErrConflict):
		w.hasConflict = true
	default:
		delay := min(minRetryDelay<<min(w.failureCount, 10), maxRetryDelay)
		w.retryAt = w.client.now.Running.Add(delay - w.uid.GetJitter(delay/2))
		w.failureCount++
		if w.client.now.Running.Sub(job.startedAt) > job.Timeout/2 {
			w.timeoutCount++
		}
	}
	return job.Err == nil
}
