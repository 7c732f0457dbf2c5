package sessionstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

func (o *testOwner) copyBucket() objectstore.Bucket {
	copied := objectstore.NewMemory()
	for object, err := range o.store.Bucket.List(o.t.Context(), "") {
		requireNoError(o.t, err)
		data, err := o.store.Bucket.Get(o.t.Context(), object.Key)
		requireNoError(o.t, errors.Join(err, copied.Put(o.t.Context(), object.Key, data)))
	}
	return copied
}

// writeCheckedObject writes the log's last boundary as a node does.
func (o *testOwner) writeCheckedObject() error {
	o.storedCount = len(o.log.ListBoundaries())
	write := o.store.WriteNext
	if o.log.IsEvicted() {
		write = o.store.WriteLast
	}
	err := write(o.t.Context(), NewBoundaryObject(testKey, o.uid, &o.log, o.storedCount-1))
	if errors.Is(err, ErrIncomplete) {
		return o.store.WriteChain(o.t.Context(), testKey, o.uid, &o.log)
	}
	return err
}

// restoreLog starts the next residency.
func (o *testOwner) restoreLog() {
	session := o.loadSession()
	o.uid, o.log = o.uid+1<<32, sessionlog.New(2)
	requireNoError(o.t, o.log.WriteAt(0, session.Log.ReadRange(0, session.Log.GetLength())))
	o.appendStoreEntry(wire.StoreEntry{Action: wire.StoreOpen, Sequence: session.Head.Sequence + 1, Base: session.Head.Base, UID: session.Head.UID})
}

func TestEachWriteCompletesTheChainOfAnyBackup(t *testing.T) {
	for seed := range uint64(50) {
		random, owner := rand.New(rand.NewPCG(seed, 0)), newTestOwner(t)
		backups := []objectstore.Bucket{owner.copyBucket()}
		for range 25 {
			log := &owner.log
			switch index := random.IntN(max(log.CountTurns(), 1)); {
			case log.IsClosed():
				owner.restoreLog()
			case log.CountVisibleTurns() > 1 && log.GetTurn(index).DoneID != 0 && !log.GetTurn(index).IsErased && random.IntN(6) == 0:
				log.AppendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: index})
			case log.IsRunning():
				owner.finishTurn()
			case log.IsInStore() && random.IntN(3) == 0:
				owner.appendStoreEntry(wire.StoreEntry{Action: wire.StoreEvict, IdleFor: time.Second})
			default:
				owner.startTurn(len(log.GetTokens()))
			}
			if random.IntN(4) == 0 {
				backups = backups[:1+random.IntN(len(backups))] // The later ones are of another history.
				owner.store.Bucket = backups[len(backups)-1]
				owner.store.Bucket = owner.copyBucket()
			}
			requireNoError(t, owner.writeCheckedObject())
			requireEqual(t, describeVisible(log), describeVisible(&owner.loadSession().Log))
			backups = append(backups, owner.copyBucket())
		}
	}
}

func TestEvictionReplacesADamagedObject(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(2)
	requireNoError(t, owner.store.Bucket.Put(t.Context(), FormatObjectKey(testKey, 2), []byte("damaged")))
	owner.appendStoreEntry(wire.StoreEntry{Action: wire.StoreEvict, IdleFor: time.Second})
	for range 2 { // A successor repeats it.
		requireNoError(t, owner.writeCheckedObject())
		requireEqual(t, describeVisible(&owner.log), describeVisible(&owner.loadSession().Log))
	}
}

func TestCopyToAnotherStoreOmitsErasedText(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(2)
	owner.log.AppendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: 1})
	owner.runTurns(1)
	owner.store.Bucket = objectstore.NewMemory()
	requireNoError(t, owner.store.WriteChain(t.Context(), testKey, owner.uid, &owner.log))
	requireEqual(t, describeVisible(&owner.log), describeVisible(&owner.loadSession().Log))
	if bytes.Contains(owner.readAllObjects(), formatMarker(1)) || strings.Contains(describeVisible(&owner.log), string(formatMarker(1))) {
		t.Error("the new store has the erased turn")
	}
}

func TestFormerOwnerCannotCopyPastAMarker(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(1)
	owner.startTurn(0)
	requireNoError(t, owner.writeObjects())
	requireNoError(t, owner.store.MarkLost(t.Context(), owner.loadSession(), time.Now()))
	expected := slices.Clone(owner.readAllObjects())
	owner.finishTurn()
	owner.startTurn(0)
	requireError(t, owner.store.WriteChain(t.Context(), testKey, owner.uid, &owner.log), ErrConflict)
	requireEqual(t, expected, owner.readAllObjects())
}
