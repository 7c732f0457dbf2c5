package sim

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

const never = time.Duration(math.MaxInt64)

// keyModel is what clients have learned of the sessions that have had one key.
type keyModel struct {
	world    *world
	key      string
	sessions []*sessionModel
	// removals are the requests to delete a session or to erase a turn.
	removals []*storeCall
}

// sessionModel is one session through all its residencies.
type sessionModel struct {
	*keyModel
	uid wire.UID
	// The session was created between requestedAt and seenAt. At deletedAt, a client learned of its deletion.
	requestedAt, seenAt, deletedAt time.Duration
	events                         map[uint64][]byte
	turns                          []*turnModel
}

type turnModel struct {
	after uint64
	// doneID is 0 unless a client has received the turn's done event.
	doneID uint64
	// isBilled is wire.Done.IsBilled of that event.
	isBilled bool
	// metadata occurs in no other turn.
	metadata []byte
	// At erasedAt, a client learned of the turn's erasure.
	erasedAt time.Duration
}

func (w *world) findKeyModel(key string) *keyModel {
	if w.store.keys[key] == nil {
		w.store.keys[key] = &keyModel{world: w, key: key}
	}
	return w.store.keys[key]
}

func (k *keyModel) findSession(uid wire.UID) *sessionModel {
	if index := slices.IndexFunc(k.sessions, func(s *sessionModel) bool { return s.uid.IsSameSession(uid) }); index >= 0 {
		return k.sessions[index]
	}
	return nil
}

func (s *sessionModel) findTurn(after uint64) *turnModel {
	if index := slices.IndexFunc(s.turns, func(turn *turnModel) bool { return turn.after == after }); index >= 0 {
		return s.turns[index]
	}
	return nil
}

func (k *keyModel) noteRequest(c *storeCall) {
	if c.request.Operation == wire.OperationDelete || c.request.Operation == wire.OperationErase {
		k.removals = append(k.removals, c)
	}
}

// mayBeRemoved reports whether a client has asked for the removal of the turn that follows event after.
func (s *sessionModel) mayBeRemoved(after uint64) bool {
	return slices.ContainsFunc(s.removals, func(c *storeCall) bool {
		if c.request.Operation == wire.OperationErase {
			return c.request.BoundUID == s.uid && c.request.After == after
		}
		isDecided := c.hasEnded && (c.code == wire.CodeOK || c.code == wire.CodeNotFound)
		return !isDecided || c.endedAt >= s.requestedAt
	})
}

// isFromFormerOwner reports whether the directory has lost the record under which a node has answered c. Until that
// node learns of the loss, it may serve what it has, but can add nothing to it.
func (c *storeCall) isFromFormerOwner() bool {
	record := c.reply.Record
	return c.world.directory.restoreCount > 0 && record.Exists() && !c.world.isLive(record.UID)
}

// checkAcceptance follows a successful reply, and returns its session.
func (k *keyModel) checkAcceptance(c *storeCall) *sessionModel {
	w, reply := k.world, c.reply
	s := k.findSession(reply.GetSessionUID())
	if s == nil {
		s = &sessionModel{keyModel: k, uid: reply.GetSessionUID(), seenAt: w.now, deletedAt: never, events: map[uint64][]byte{}}
		k.sessions = append(k.sessions, s)
		if c.request.Operation == wire.OperationCreate && bytes.Equal(reply.Turn.Metadata, c.request.Metadata) {
			s.requestedAt = c.startedAt
		}
	}
	turn := s.findTurn(reply.Turn.After)
	if turn == nil {
		turn = &turnModel{after: reply.Turn.After, metadata: reply.Turn.Metadata, erasedAt: never}
		s.turns = append(s.turns, turn)
	}
	switch {
	case s.uid != reply.GetSessionUID():
		w.failCheck("changed UID", "store-client-%d gets %d for session %d", c.index, reply.GetSessionUID(), s.uid)
	case c.isFromFormerOwner():
	case s.deletedAt < c.startedAt:
		w.failCheck("deleted session returns", "store-client-%d reads %s, which was deleted at %v", c.index, k.key, s.deletedAt)
	case turn.erasedAt < c.startedAt && c.request.Operation == wire.OperationRead:
		w.failCheck("erased turn returns", "store-client-%d reads a turn of %s that was erased at %v", c.index, k.key, turn.erasedAt)
	}
	// A gateway's own answer was in the store when it read that. A lost turn may have left since, with the erasure of another.
	if stored := w.loadStoredSession(k.key); !reply.IsFromStore && !s.isStoredAs(stored, turn.after) && !s.mayBeRemoved(turn.after) && !s.mayBeUnclaimed(c) {
		w.failCheck("unstored start", "store-client-%d gets the turn after event %d of %s, and the store has %+v", c.index, turn.after, k.key, stored.Head)
	}
	return s
}

// mayBeUnclaimed reports whether the owner may have removed the turn of c, of which it has seen no client.
func (s *sessionModel) mayBeUnclaimed(c *storeCall) bool {
	return c.world.faults.count > 0 && s.events[c.reply.Turn.After+1] == nil && !c.world.loadStoredSession(s.key).Exists() && c.world.loadStoredSession(s.key).Head.Sequence > 0
}

// isStoredAs reports whether stored is the session, and has the start of the turn that follows event after.
func (s *sessionModel) isStoredAs(stored *sessionstore.Session, after uint64) bool {
	return stored.Exists() && stored.Head.UID == s.uid && stored.Log.FindTurn(after).After == after
}

func (s *sessionModel) checkEvent(c *storeCall, id uint64, entry *wire.Entry) {
	w, encoded, turn := s.world, entry.Encode(nil), s.findTurn(c.reply.Turn.After)
	isBlank := s.mayBeRemoved(turn.after) && c.request.Operation != wire.OperationRead // A repeated request replays an erased turn.
	if known := s.events[id]; known != nil && !bytes.Equal(known, encoded) && !isBlank {
		w.failCheck("diverged stream", "store-client-%d gets another event %d of %s: %+v", c.index, id, s.key, entry)
	} else if known == nil && !isBlank {
		s.events[id] = encoded
	}
	if entry.Kind == wire.EntryToken {
		if pause := w.now - c.lastTokenAt; c.lastTokenAt != 0 && pause > maxPause && w.mode != modeMultiple && !w.isConstrained {
			w.failCheck("long pause", "store-client-%d has waited %v for event %d of %s", c.index, pause, id, s.key)
		}
		return
	}
	if entry.Done.Abandonment == wire.AbandonmentUnclaimed {
		return // Its owner erases it.
	}
	if entry.Done.Abandonment == wire.AbandonmentRestoreFailed && !isResponseKey(s.key) {
		return // Its client gets an error, and the session fails.
	}
	turn.doneID, turn.isBilled = id, entry.Done.IsBilled()
	w.counts["confirmed turns"]++
	stored := w.loadStoredSession(s.key)
	isStored := s.isStoredAs(stored, turn.after) && stored.Log.CountEvents() >= id && bytes.Equal(readEvent(stored, id).Encode(nil), encoded)
	if !isStored && !s.mayBeRemoved(turn.after) {
		w.failCheck("unstored done", "store-client-%d gets event %d of %s, and the store has %+v", c.index, id, s.key, stored.Head)
	}
}

// checkOutcome follows the end of c.
func (k *keyModel) checkOutcome(c *storeCall) {
	w, request := k.world, &c.request
	bound := k.findSession(request.BoundUID)
	switch {
	case c.code == wire.CodeNameStored || c.code == wire.CodeStoreCorrupt || c.code == wire.CodeRetry:
		w.failCheck("wrong reply "+string(c.code), "store-client-%d", c.index)
	case c.code == wire.CodeSessionLost && w.mode != modeMultiple:
		w.failCheck("unjustified session_lost", "store-client-%d", c.index)
	case c.code == wire.CodeSessionDeleted && c.cursor > c.reply.Turn.After && !c.session.mayBeRemoved(c.reply.Turn.After) && w.directory.restoreCount == 0:
		w.failCheck("wrong error session_deleted", "store-client-%d", c.index)
	case request.Operation == wire.OperationDelete && (c.code == wire.CodeOK || c.code == wire.CodeNotFound):
		for _, s := range k.sessions {
			if s.seenAt < c.startedAt && s.deletedAt == never {
				s.deletedAt = w.now
			}
		}
	case request.Operation == wire.OperationErase && c.code == wire.CodeOK:
		turn := bound.findTurn(request.After)
		turn.erasedAt = min(turn.erasedAt, w.now)
	case request.Operation == wire.OperationRead && bound != nil && c.session == nil && !isRetryable(c.code):
		turn := bound.findTurn(request.After)
		if turn != nil && turn.doneID != 0 && !bound.mayBeRemoved(turn.after) {
			w.failCheck("confirmed turn is gone", "store-client-%d gets %s for the turn after event %d of %s", c.index, c.code, turn.after, k.key)
		}
	}
	if c.code == wire.CodeOK && (request.Operation == wire.OperationDelete || request.Operation == wire.OperationErase) {
		k.checkRemovedText(func(s *sessionModel, turn *turnModel) bool {
			if request.Operation == wire.OperationErase {
				return s == bound && turn.after == request.After
			}
			return s.deletedAt == w.now && w.loadStoredSession(k.key).Head.UID == s.uid
		})
	}
}

func isRetryable(code wire.Code) bool {
	return slices.Contains([]wire.Code{wire.CodeSessionUnavailable, wire.CodeDirectoryUnavailable, wire.CodeStoreUnavailable, wire.CodeNoCapacity}, code)
}

// checkRemovedText fails if any object has the metadata of a turn that isRemoved.
func (k *keyModel) checkRemovedText(isRemoved func(*sessionModel, *turnModel) bool) {
	w := k.world
	for _, object := range w.listObjects(sessionstore.FormatSessionPrefix(k.key)) {
		data, err := w.store.objects.Get(context.Background(), object.Key)
		requireNoError(err)
		for _, s := range k.sessions {
			for _, turn := range s.turns {
				if len(turn.metadata) > 0 && bytes.Contains(data, turn.metadata) && isRemoved(s, turn) {
					w.failCheck("deleted text remains", "%s has %s", object.Key, turn.metadata)
				}
			}
		}
	}
}
