package sessionstore

import (
	"context"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// MaxChainLength is the number of objects from which the end of a residency, or a renewal, writes a snapshot.
const MaxChainLength = 8

// Session is the state of a chain when it was read.
type Session struct {
	// Head is the header of the last object. Its Sequence is 0 if the key has none.
	Head Header
	// UsedAt is the last use that the store has recorded, by its own clock.
	UsedAt time.Time
	// EndsWithDone reports that the last object has the end of a turn, which the residency Head.Writer has run.
	EndsWithDone bool
	// Log is empty unless the session exists.
	Log sessionlog.Log
}

// Exists reports whether the key has objects, of which the last is no tombstone.
func (s *Session) Exists() bool { return s.Head.Sequence != 0 && !s.Head.IsDeleted }

// HasTimedOut reports whether the session has been unused for timeout at now. That is false while its residency is open,
// because a node stores no time of use before it closes that. It is also false if the last object could not be read.
func (s *Session) HasTimedOut(now time.Time, timeout time.Duration) bool {
	return !s.UsedAt.IsZero() && !s.Head.IsResidencyOpen() && now.Sub(s.UsedAt) >= timeout
}

// GetIdleDuration returns the time from the session's last use until now, which is 0 while its residency is open.
func (s *Session) GetIdleDuration(now time.Time) time.Duration {
	if s.Head.IsResidencyOpen() {
		return 0
	}
	return max(now.Sub(s.UsedAt), 0)
}

// ReadState returns the engine's state after a finished turn.
func (s *Session) ReadState(turn *sessionlog.Turn) []byte {
	if turn == s.Log.GetLastTurn() && len(s.Head.State) > 0 {
		return s.Head.State
	}
	return s.Log.ReadDoneState(turn)
}

// The following methods change a session that is not resident. The caller must have found no live record
// in the directory after it has loaded the session (rule S5). They update session if they succeed. After
// ErrConflict, the caller starts again.

// MarkLost takes the number that the end of the running turn would have.
func (s Store) MarkLost(ctx context.Context, session *Session, now time.Time) error {
	object := session.newNextObject(now)
	object.IsLost, object.IsRunning = true, false
	return s.extendSession(ctx, session, object)
}

// RestartTimeout is Renew for a session without its Log. It also closes a residency that was lost.
func (s Store) RestartTimeout(ctx context.Context, session *Session, now time.Time) error {
	object := session.newNextObject(now)
	object.IdleFor = 0
	return s.extendSession(ctx, session, object)
}

// Renew restarts the idle timeout.
func (s Store) Renew(ctx context.Context, session *Session, now time.Time) error {
	object := session.newNextObject(now)
	object.IdleFor = 0
	if object.Sequence-object.Base >= MaxChainLength {
		object.Base, object.Entries = object.Sequence, session.Log.ReadRange(0, session.Log.GetLength())
	}
	err := s.extendSession(ctx, session, object)
	if err == nil {
		session.UsedAt = now
	}
	return err
}

// EraseTurn deletes a finished or lost turn, and with the last visible one the session.
func (s Store) EraseTurn(ctx context.Context, session *Session, turn *sessionlog.Turn, now time.Time) error {
	if session.Log.CountVisibleTurns() == 1 {
		return s.Delete(ctx, session)
	}
	var entries []byte
	if turn.DoneID == 0 { // No client can read this event, and the session stays lost.
		entries = (&wire.Entry{Kind: wire.EntryDone, Done: wire.Done{Reason: wire.FinishCancelled}}).Encode(nil)
	}
	entries = (&wire.Entry{Kind: wire.EntryErase, TurnIndex: turn.Index}).Encode(entries)
	object := session.newNextObject(now)
	object.Base, object.NeedsPurge = object.Sequence, true
	object.Entries = slices.Concat(session.Log.ReadRange(0, session.Log.GetLength()), entries)
	if turn == session.Log.GetLastTurn() {
		object.State = nil
	}
	if err := s.extendSession(ctx, session, object); err != nil {
		return err
	}
	return session.Log.WriteAt(session.Log.GetLength(), entries)
}

// Delete writes the session's tombstone, and purges its objects.
func (s Store) Delete(ctx context.Context, session *Session) error {
	head := &session.Head
	return s.extendSession(ctx, session, NewTombstone(head.Key, head.Sequence+1, head.UID))
}

// NewTombstone returns the object that deletes the session with uid.
func NewTombstone(key string, sequence uint64, uid wire.UID) *Object {
	return &Object{Header: Header{Key: key, Sequence: sequence, Base: sequence, UID: uid, IsDeleted: true, NeedsPurge: true}}
}

// newNextObject returns an object that changes nothing.
func (s *Session) newNextObject(now time.Time) *Object {
	next := s.Head
	next.Sequence++
	next.Writer, next.NeedsPurge, next.IdleFor = 0, false, s.GetIdleDuration(now)
	return &Object{Header: next}
}

func (s Store) extendSession(ctx context.Context, session *Session, object *Object) error {
	err := s.Write(ctx, object)
	if err == nil {
		session.Head, session.EndsWithDone = object.Header, false
	}
	return err
}
