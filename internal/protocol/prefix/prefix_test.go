package prefix

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func generateNodes(nodeCount, rackCount int) (nodes []*wire.Member) {
	for index := range nodeCount {
		nodes = append(nodes, &wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindNode, Name: fmt.Sprint("node-", index), Rack: fmt.Sprint(index % rackCount)})
	}
	return nodes
}

func newTextRequest(text string) *wire.Request {
	return &wire.Request{Key: "a/new", KeyIsNew: true, Nonce: 1, Model: "model", Input: []byte(text)}
}

// newChatRequest takes a system prompt, and then user and assistant messages in turn.
func newChatRequest(texts ...string) *wire.Request {
	request := newTextRequest("")
	request.IsConversation = true
	request.Input = wire.AppendMessages(nil, engine.Message{Role: engine.RoleSystem, Text: texts[0]})
	for index, text := range texts[1:] {
		request.Input = wire.AppendMessages(request.Input, engine.Message{Role: []engine.Role{engine.RoleUser, engine.RoleAssistant}[index%2], Text: text})
	}
	return request
}

func newHint(uid wire.UID, request *wire.Request) *wire.Hint {
	record := wire.Record{UID: uid, Epoch: 1, Owner: wire.MemberID(uid), Buddies: []wire.MemberID{wire.MemberID(uid) + 1}}
	return &wire.Hint{Key: request.Key, Record: record, Signature: ComputeSignature(request)}
}

func applyHints(t testing.TB, index *Index, hints ...*wire.Hint) *Index {
	for _, hint := range hints {
		if err := index.ApplyHint(hint); err != nil {
			t.Fatal(err)
		}
	}
	return index
}

func findBest(index *Index, request *wire.Request) Candidate {
	search := NewSearch(request.Key, ComputeSignature(request))
	search.AddMatches(index.FindMatches(search.NewLookup(1)))
	return append(search.Candidates, Candidate{})[0]
}

var longText = strings.Repeat("0123456789", 10_000)

func TestRelationsBetweenInputs(t *testing.T) {
	otherTenant, otherModel, namedSession, withTools := newTextRequest(longText), newTextRequest(longText), newTextRequest(longText), newTextRequest(longText)
	otherTenant.Key = "b/new"
	otherModel.Model = "other"
	namedSession.Nonce = 0
	withTools.Parameters = []byte(`{"tools":[{"name":"search"}]}`)
	history := newChatRequest(longText, "one", "answer", "two")
	for name, c := range map[string]struct {
		stored, requested *wire.Request
		// commonBytes is approximate, and 0 requires that there is no match.
		commonBytes int
		isExtended  bool
	}{
		"next turn":        {history, newChatRequest(longText, "one", "answer", "two", "answer", "three"), 100_000, true},
		"short next turn":  {newChatRequest("s", "one"), newChatRequest("s", "one", "answer", "two"), 10, true},
		"lost hint":        {newChatRequest(longText, "one"), newChatRequest(longText, "one", "answer", "two", "answer", "three"), 100_000, true},
		"regeneration":     {history, history, 100_000, false},
		"edit":             {history, newChatRequest(longText, "one", "answer", "edited"), 100_000, false},
		"system prompt":    {history, newChatRequest(longText, "other"), 100_000, false},
		"growing message":  {newChatRequest("s", longText), newChatRequest("s", longText+longText[:2000]), 100_000, false},
		"growing text":     {newTextRequest(longText), newTextRequest(longText + longText[:2000]), 100_000, true},
		"diverging text":   {newTextRequest(longText + longText[:1000]), newTextRequest(longText + longText[1:2000]), 100_000, false},
		"client's session": {namedSession, newTextRequest(longText + "more"), 100_000, false},
		"different tenant": {otherTenant, newTextRequest(longText), 0, false},
		"different model":  {otherModel, newTextRequest(longText), 0, false},
		"different tools":  {withTools, newTextRequest(longText), 0, false},
	} {
		best := findBest(applyHints(t, NewIndex(), newHint(1, c.stored)), c.requested)
		if best.SharedBytes < c.commonBytes*98/100 || (c.commonBytes == 0 && best.SharedBytes > 0) || best.IsExtended != c.isExtended {
			t.Errorf("%s: best candidate is %+v, expected about %d bytes and IsExtended %v", name, best, c.commonBytes, c.isExtended)
		}
	}
}

func TestOffsetsOfAnExtensionAreKnownToTheOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		original := content{length: 1 + random.IntN(1<<random.IntN(25))}
		extension := content{length: original.length + 1 + random.IntN(1<<random.IntN(23))}
		known, offsets := original.listOffsets(), extension.listOffsets()
		isUnknown := func(offset int) bool { return offset <= original.length && !slices.Contains(known, offset) }
		if slices.ContainsFunc(offsets, isUnknown) || len(offsets)+maxTurnEnds+1 > wire.MaxSignatureHashes {
			t.Fatalf("length %d has offsets %v, and length %d has %v", original.length, known, extension.length, offsets)
		}
	}
}

func TestEqualHashesDoNotCrossTenants(t *testing.T) {
	request := newTextRequest(longText)
	hint := newHint(1, request)
	hint.Key = "b/session"
	search := NewSearch(request.Key, hint.Signature)
	matches := applyHints(t, NewIndex(), hint).FindMatches(search.NewLookup(1))
	search.AddMatches([]wire.Match{{Key: hint.Key, Record: hint.Record}, {Key: request.Key, Record: hint.Record, HashIndex: 1000}})
	if len(matches)+len(search.Candidates) > 0 {
		t.Fatalf("the index returned %+v, and the search accepted %+v", matches, search.Candidates)
	}
}

func TestHintsAreOrderedAndWithdrawn(t *testing.T) {
	request := newTextRequest(longText)
	older, newer := newHint(1, request), newHint(1, request)
	newer.Record.Epoch = 2
	index := applyHints(t, NewIndex(), newHint(5, request), newer, older)
	if best := findBest(index, request); best.Record.Epoch != 2 {
		t.Fatalf("best candidate is %+v, expected epoch 2", best)
	}
	applyHints(t, index, &wire.Hint{Record: wire.Record{UID: 1, Epoch: 3, Failure: wire.CodeSessionDeleted}})
	if best := findBest(index, request); best.Record.UID != 5 || index.CountHints() != 1 {
		t.Fatalf("best candidate of %d is %+v, expected only session 5", index.CountHints(), best)
	}
	if err := index.ApplyHint(&wire.Hint{Signature: older.Signature}); !errors.Is(err, wire.ErrMalformed) {
		t.Fatalf("a hint without a record returned %v", err)
	}
}

func TestIndexForgetsTheOldestHints(t *testing.T) {
	const hintCount = 60_000
	newRequest := func(uid wire.UID) *wire.Request { return newTextRequest(fmt.Sprint(uid, longText[:4000])) }
	index := NewIndex()
	for uid := wire.UID(1); uid <= hintCount; uid++ {
		applyHints(t, index, newHint(uid, newRequest(uid)))
	}
	if len(index.buckets) > maxIndexHashes || findBest(index, newRequest(1)).SharedBytes > 0 || findBest(index, newRequest(hintCount)).Record.UID != hintCount {
		t.Fatalf("the index has %d hashes of %d hints, expected only the latest", len(index.buckets), index.CountHints())
	}
}

func TestLossOfARackKeepsOneIndexNode(t *testing.T) {
	nodes := generateNodes(60, 5)
	ring := NewRing(nodes)
	reduced := NewRing(slices.DeleteFunc(slices.Clone(nodes), func(member *wire.Member) bool { return member.Rack == "0" }))
	for anchor := uint64(1); anchor < 10_000; anchor++ {
		before, after := ring.ListIndexNodes(anchor), reduced.ListIndexNodes(anchor)
		if len(before) != 2 || len(after) != 2 || (!slices.Contains(after, before[0]) && !slices.Contains(after, before[1])) {
			t.Fatalf("anchor %d moved from nodes %v to %v", anchor, before, after)
		}
	}
}

func BenchmarkComputeSignature(b *testing.B) {
	request := newChatRequest(slices.Repeat([]string{longText[:6000]}, 66)...)
	b.SetBytes(int64(len(request.Input)))
	for b.Loop() {
		ComputeSignature(request)
	}
}
