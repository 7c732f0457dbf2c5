package sessionstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

var rewritesGolden = flag.Bool("rewrite", false, "rewrite testdata/version-1.golden")

const testKey = "acme/Session-1"

func requireEqual[T any](t *testing.T, expected, actual T) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("-expected +actual:\n%s", difference)
	}
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	requireError(t, err, nil)
}

// testOwner builds a log as a node does, and writes its objects.
type testOwner struct {
	t           *testing.T
	store       Store
	uid         wire.UID
	log         sessionlog.Log
	storedCount int
}

func newTestOwner(t *testing.T) *testOwner {
	return &testOwner{t: t, store: Store{Bucket: objectstore.NewMemory(), Concurrency: 4}, uid: 7, log: sessionlog.New(2)}
}

// formatMarker returns the 4 bytes of which all content of the turn with index consists.
func formatMarker(index int) []byte { return fmt.Appendf(nil, "<%02x>", index) }

// startTurn keeps keptCount tokens, and as many markers of the last turn's source.
func (o *testOwner) startTurn(keptCount int) {
	marker := formatMarker(o.log.CountTurns())
	turn := &wire.Turn{Model: "model", MaxTokens: 9, Metadata: marker, Stop: []string{string(marker)}, Context: wire.Patch{Keep: keptCount, Suffix: marker}}
	source := slices.Concat(wire.EncodeTokens(o.log.GetTokens()[:keptCount]), marker)
	o.log.SetPatches(turn, source, source)
	o.log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: turn})
	if !o.log.IsInStore() {
		o.appendStoreEntry(wire.StoreEntry{Action: wire.StoreOpen, Sequence: 1, Base: 1, UID: 7, Vocabulary: "words", IdleTimeout: time.Hour})
	}
}

func (o *testOwner) finishTurn() {
	marker := formatMarker(o.log.CountTurns() - 1)
	o.log.AppendEntry(&wire.Entry{Kind: wire.EntryToken, Token: binary.LittleEndian.Uint32(marker), Text: marker})
	o.log.AppendEntry(&wire.Entry{Kind: wire.EntryChecksums, Checksums: make([]byte, wire.ChecksumSize*(len(o.log.GetTokens())/2-len(o.log.GetChecksums())))})
	o.log.AppendEntry(&wire.Entry{Kind: wire.EntryDone, Done: wire.Done{OutputTokens: 1, State: marker}})
}

func (o *testOwner) appendStoreEntry(entry wire.StoreEntry) {
	o.log.AppendEntry(&wire.Entry{Kind: wire.EntryStore, Store: &entry})
}

func (o *testOwner) runTurns(count int) {
	for range count {
		o.startTurn(len(o.log.GetTokens()))
		o.finishTurn()
	}
	requireNoError(o.t, o.writeObjects())
}

func (o *testOwner) writeObjects() error {
	for ; o.storedCount < len(o.log.ListBoundaries()); o.storedCount++ {
		if err := o.store.Write(o.t.Context(), NewBoundaryObject(testKey, o.uid, &o.log, o.storedCount)); err != nil {
			return err
		}
	}
	return nil
}

func (o *testOwner) loadSession() *Session {
	session, err := o.store.Load(o.t.Context(), testKey)
	requireNoError(o.t, err)
	return session
}

func (o *testOwner) readAllObjects() (contents []byte) {
	for object, err := range o.store.Bucket.List(o.t.Context(), "") {
		requireNoError(o.t, err)
		data, err := o.store.Bucket.Get(o.t.Context(), object.Key)
		requireNoError(o.t, err)
		contents = append(contents, data...)
	}
	return contents
}

// describeVisible returns all that clients and the next turn can get of log.
func describeVisible(log *sessionlog.Log) string {
	text := fmt.Sprintf("%d events, context %s", log.CountEvents(), wire.EncodeTokens(log.GetTokens()))
	for index := range log.CountTurns() {
		turn := log.GetTurn(index)
		text += fmt.Sprintf("\n%d-%d", turn.After, turn.DoneID)
		if turn.IsErased {
			continue
		}
		text += fmt.Sprintf(" %s %s %s", log.ReadRequest(turn).Metadata, log.ReadParameters(turn), log.ReadSource(turn, 0, math.MaxInt))
		for id := turn.After; id < turn.DoneID; id++ {
			event, _ := log.ReadEvents(id, id+1, 1)
			text += fmt.Sprintf(" %q", event)
		}
	}
	return text
}

func TestRandomHistoriesLoadUnchangedAndLoseErasedText(t *testing.T) {
	for seed := range uint64(100) {
		random, owner := rand.New(rand.NewPCG(seed, 0)), newTestOwner(t)
		for range 30 {
			log := &owner.log
			switch index := random.IntN(max(log.CountTurns(), 1)); {
			case log.CountVisibleTurns() > 1 && log.GetTurn(index).DoneID != 0 && !log.GetTurn(index).IsErased && random.IntN(2) == 0:
				log.AppendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: index})
			case log.IsRunning():
				owner.finishTurn()
			default:
				owner.startTurn(max(len(log.GetTokens())-random.IntN(4), 0))
			}
			requireNoError(t, owner.writeObjects())
			session, expected, contents := owner.loadSession(), describeVisible(log), owner.readAllObjects()
			requireEqual(t, expected, describeVisible(&session.Log))
			requireEqual(t, log.IsRunning(), session.Head.IsRunning)
			for index := range log.CountTurns() {
				if marker := formatMarker(index); !strings.Contains(expected, string(marker)) && bytes.Contains(contents, marker) {
					t.Fatalf("seed %d: the store has text of the erased turn %d", seed, index)
				}
			}
		}
	}
}

func TestSuccessorRepeatsObjects(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(3)
	owner.storedCount = 0
	requireNoError(t, owner.writeObjects())
}

func TestFormerOwnerCannotWriteAfterGateway(t *testing.T) {
	for name, change := range map[string]func(Store, context.Context, *Session) error{
		"lost": func(s Store, ctx context.Context, session *Session) error {
			return s.MarkLost(ctx, session, time.Now())
		},
		"deleted": Store.Delete,
		"erased twice": func(s Store, ctx context.Context, session *Session) error {
			requireNoError(t, s.MarkLost(ctx, session, time.Now()))
			requireNoError(t, s.EraseTurn(ctx, session, session.Log.GetLastTurn(), time.Now()))
			return s.EraseTurn(ctx, session, session.Log.GetTurn(0), time.Now())
		},
	} {
		t.Run(name, func(t *testing.T) {
			owner := newTestOwner(t)
			owner.runTurns(2)
			owner.startTurn(0)
			requireNoError(t, owner.writeObjects())
			requireNoError(t, change(owner.store, t.Context(), owner.loadSession()))
			expected := owner.readAllObjects()
			owner.finishTurn()
			requireError(t, owner.writeObjects(), ErrConflict)
			requireEqual(t, expected, owner.readAllObjects())
			session := owner.loadSession()
			requireEqual(t, true, session.Head.IsLost || !session.Exists())
		})
	}
}

func TestLateWriteRestoresNoDeletedText(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(2)
	requireNoError(t, owner.store.Delete(t.Context(), owner.loadSession()))
	for index := range owner.storedCount {
		requireError(t, owner.store.Write(t.Context(), NewBoundaryObject(testKey, owner.uid, &owner.log, index)), ErrConflict)
	}
	requireEqual(t, false, bytes.Contains(owner.readAllObjects(), []byte("<0")))
}

func TestFirstObjectConflictsWithSweptChain(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(MaxChainLength)
	owner.appendStoreEntry(wire.StoreEntry{Action: wire.StoreEvict, IdleFor: time.Minute})
	requireNoError(t, owner.writeObjects())
	head := owner.loadSession().Head
	requireEqual(t, true, head.IsSnapshot())
	for sequence := range head.Sequence {
		requireNoError(t, owner.store.Bucket.Delete(t.Context(), FormatObjectKey(testKey, sequence)))
	}
	expected := owner.readAllObjects()
	requireError(t, owner.store.WriteFirst(t.Context(), NewBoundaryObject(testKey, 9, &owner.log, 0)), ErrConflict)
	requireEqual(t, expected, owner.readAllObjects())
	session := owner.loadSession()
	requireEqual(t, describeVisible(&owner.log), describeVisible(&session.Log))
	requireEqual(t, false, session.HasTimedOut(time.Now().Add(58*time.Minute), time.Hour))
	requireEqual(t, true, session.HasTimedOut(time.Now().Add(59*time.Minute), time.Hour))
}

func TestLateFirstObjectLeavesItsChainIntact(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(1)
	requireError(t, owner.store.WriteFirst(t.Context(), NewBoundaryObject(testKey, owner.uid, &owner.log, 0)), ErrConflict)
	requireEqual(t, describeVisible(&owner.log), describeVisible(&owner.loadSession().Log))
}

func TestDamageIsReported(t *testing.T) {
	for name, damage := range map[string]func(data []byte, other []byte) []byte{
		"flipped bit": func(data, _ []byte) []byte {
			return append(bytes.Replace(data[:len(data)-8], []byte("acme"), []byte("acmd"), 1), data[len(data)-8:]...)
		},
		"truncated":    func(data, _ []byte) []byte { return data[:len(data)-1] },
		"empty":        func(_, _ []byte) []byte { return []byte{} },
		"other object": func(_, other []byte) []byte { return other },
		"missing":      func(_, _ []byte) []byte { return nil },
	} {
		for sequence := uint64(1); sequence <= 6 && (name != "missing" || sequence < 6); sequence++ {
			owner := newTestOwner(t)
			owner.runTurns(3)
			bucket, objectKey := owner.store.Bucket, FormatObjectKey(testKey, sequence)
			data, _ := bucket.Get(t.Context(), objectKey)
			other, _ := bucket.Get(t.Context(), FormatObjectKey(testKey, sequence%6+1))
			requireNoError(t, bucket.Delete(t.Context(), objectKey))
			if damaged := damage(data, other); damaged != nil {
				requireNoError(t, bucket.Put(t.Context(), objectKey, damaged))
			}
			session, err := owner.store.Load(t.Context(), testKey)
			requireError(t, err, ErrCorrupt)
			requireEqual(t, true, strings.Contains(err.Error(), objectKey))
			requireNoError(t, owner.store.Delete(t.Context(), session))
			requireEqual(t, false, owner.loadSession().Exists())
		}
	}
}

func TestLaterVersionIsRefused(t *testing.T) {
	data, err := NewTombstone(testKey, 1, 7).Encode()
	requireNoError(t, err)
	data = data[:len(data)-checksumSize]
	data[len(magic)]++
	_, err = DecodeObject(testKey, 1, binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
	requireError(t, err, ErrUnknownFormat)
}

func TestKeysAreDistinctAndValid(t *testing.T) {
	seen := map[string]bool{}
	for _, key := range []string{"/a", "/A", "a/a", "A/a", "a.b/a", "../a", "=me/a", "a/=me", "a/" + strings.Repeat("Z", 128), "é/_-"} {
		objectKey := FormatObjectKey(key, 12)
		requireNoError(t, objectstore.CheckKey(objectKey))
		requireEqual(t, false, seen[strings.ToLower(objectKey)])
		seen[strings.ToLower(objectKey)] = true
		parsed, sequence, isValid := ParseObjectKey(objectKey)
		requireEqual(t, []any{key, uint64(12), true}, []any{parsed, sequence, isValid})
	}
}

// Stored objects outlast every release, so the file changes only by further fields.
func TestVersion1Golden(t *testing.T) {
	const path = "testdata/version-1.golden"
	owner := newTestOwner(t)
	owner.runTurns(2)
	owner.log.AppendEntry(&wire.Entry{Kind: wire.EntryErase, TurnIndex: 0})
	owner.runTurns(1)
	owner.appendStoreEntry(wire.StoreEntry{Action: wire.StoreEvict, IdleFor: time.Minute})
	var objects []*Object
	for index := range owner.log.ListBoundaries() {
		objects = append(objects, NewBoundaryObject(testKey, owner.uid, &owner.log, index))
	}
	lost := &Object{Header: Header{Key: "/lost", Sequence: 2, Base: 1, IsLost: true, State: []byte{1}}}
	actual := ""
	for _, object := range append(objects, lost, NewTombstone("/deleted", 3, 7)) {
		data, err := object.Encode()
		requireNoError(t, err)
		actual += fmt.Sprintf("%s %x\n", FormatObjectKey(object.Key, object.Sequence), data)
	}
	if *rewritesGolden {
		requireNoError(t, os.WriteFile(path, []byte(actual), 0o644))
	}
	expected, err := os.ReadFile(path)
	requireNoError(t, err)
	requireEqual(t, string(expected), actual)

	owner.store.Bucket = objectstore.NewMemory()
	for line := range strings.Lines(string(expected)) {
		fields := strings.Fields(line)
		data, _ := hex.DecodeString(fields[1])
		requireNoError(t, owner.store.Bucket.Put(t.Context(), fields[0], data))
	}
	requireEqual(t, describeVisible(&owner.log), describeVisible(&owner.loadSession().Log))
}

func TestLoadCompletesInterruptedPurge(t *testing.T) {
	owner := newTestOwner(t)
	owner.runTurns(1)
	data, err := NewTombstone(testKey, 3, owner.uid).Encode()
	requireNoError(t, err)
	requireNoError(t, owner.store.Bucket.Create(t.Context(), FormatObjectKey(testKey, 3), data))
	owner.loadSession()
	requireEqual(t, data, owner.readAllObjects())
}
