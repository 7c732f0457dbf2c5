package blockindex

import (
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const tokensPerBlock = 2

type modelSession struct {
	list     List
	tenant   string
	tokens   []uint32
	isPinned bool
}

// getContent identifies the block at index without a hash.
func (s *modelSession) getContent(index int) string {
	return s.tenant + string(wire.EncodeTokens(s.tokens[:(index+1)*tokensPerBlock]))
}

// model applies each operation to an Index and to a map of the blocks that it should hold.
type model struct {
	t        *testing.T
	random   *rand.Rand
	index    *Index
	sessions []*modelSession
	held     map[string]blockstore.Block
	// referenced has the handles that the Index has not released.
	referenced map[blockstore.Handle]bool
	lastHandle blockstore.Handle
}

func (m *model) releaseHandle(handle blockstore.Handle) {
	if !m.referenced[handle] {
		m.t.Fatalf("handle %d is released twice", handle)
	}
	delete(m.referenced, handle)
}

func (m *model) applyRandomOperation() {
	s := m.sessions[m.random.IntN(len(m.sessions))]
	index := m.random.IntN(s.list.Len() + 2)
	switch m.random.IntN(10) {
	case 0, 1, 2:
		for range m.random.IntN(7) {
			s.tokens = append(s.tokens, m.random.Uint32N(4)/3)
		}
		m.index.ExtendList(&s.list, ComputeRootKey(s.tenant, "model", "fingerprint"), s.tokens)
	case 3:
		s.tokens = s.tokens[:min(index*tokensPerBlock, len(s.tokens))]
		m.index.TruncateList(&s.list, index)
	case 4:
		s.isPinned = m.random.IntN(2) == 0
		m.index.SetPinned(&s.list, s.isPinned)
	case 5:
		m.index.DropBlock(&s.list, index)
		if index < s.list.Len() {
			delete(m.held, s.getContent(index))
		}
	default:
		m.lastHandle++
		m.referenced[m.lastHandle] = true
		block := blockstore.Block{Handle: m.lastHandle, Checksum: m.random.Uint64()}
		m.index.StoreBlock(&s.list, index, block)
		if index < s.list.Len() && m.held[s.getContent(index)].Handle == 0 {
			m.held[s.getContent(index)] = block
		}
	}
}

func (m *model) requireEqualState() {
	contents := map[wire.BlockKey]string{}
	listed := map[string]bool{}
	pinned := map[string]int{}
	for _, s := range m.sessions {
		for index := range len(s.tokens) / tokensPerBlock {
			content := s.getContent(index)
			contents[m.index.GetKey(&s.list, index)] = content
			listed[content] = true
			if s.isPinned {
				pinned[content]++
			}
			m.requireEqualBlock(s, index)
		}
		if block := m.index.GetBlock(&s.list, s.list.Len()); block.Handle != 0 {
			m.t.Fatalf("the block beyond the list is %+v", block)
		}
		if actual, expected := m.index.CountHeld(&s.list), m.findFrontier(s, 0); actual != expected {
			m.t.Fatalf("CountHeld is %d, expected %d", actual, expected)
		}
		count := m.random.IntN(s.list.Len() + 1)
		var expectedHandles []blockstore.Handle
		for index := range count {
			expectedHandles = append(expectedHandles, m.held[s.getContent(index)].Handle)
		}
		if actual := s.list.AppendHandles(nil, count); !slices.Equal(actual, expectedHandles) {
			m.t.Fatalf("AppendHandles(%d) is %v, expected %v", count, actual, expectedHandles)
		}
		start := m.random.IntN(3)
		if actual, expected := m.index.FindFrontier(&s.list, start), m.findFrontier(s, start); actual != expected {
			m.t.Fatalf("FindFrontier(%d) is %d, expected %d", start, actual, expected)
		}
	}
	maps.DeleteFunc(m.held, func(content string, _ blockstore.Block) bool { return !listed[content] })
	expected := Totals{Listed: len(listed), Pinned: len(pinned), Held: len(m.held)}
	for _, listCount := range pinned {
		expected.Repeated += min(listCount-1, m.index.maxRepeatCount)
	}
	if actual := m.index.GetTotals(); actual != expected || len(contents) != expected.Listed || len(m.referenced) != expected.Held {
		m.t.Fatalf("totals are %+v with %d keys and %d references, expected %+v", actual, len(contents), len(m.referenced), expected)
	}
}

func (m *model) requireEqualBlock(s *modelSession, index int) {
	content := s.getContent(index)
	if actual, expected := m.index.GetBlock(&s.list, index), m.held[content]; actual.Handle != expected.Handle || (actual.Handle != 0 && actual != expected) {
		m.t.Fatalf("block %d of %v is %+v, expected %+v", index, s.tokens, actual, expected)
	}
	other := m.sessions[0]
	if expected := index < other.list.Len() && other.getContent(index) == content; s.list.SharesBlock(&other.list, index) != expected {
		m.t.Fatalf("SharesBlock(%d) of %v and %v is not %t", index, s.tokens, other.tokens, expected)
	}
}

func (m *model) findFrontier(s *modelSession, index int) int {
	for index < s.list.Len() && m.held[s.getContent(index)].Handle != 0 {
		index++
	}
	return index
}

// FuzzIndex checks that sessions share exactly their common prefix within a tenant, and
// that each handle is released once, when its last list ends.
func FuzzIndex(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), held: map[string]blockstore.Block{}, referenced: map[blockstore.Handle]bool{}}
		m.index = New(tokensPerBlock, m.releaseHandle)
		for _, tenant := range []string{"a", "a", "a", "a", "b"} {
			m.sessions = append(m.sessions, &modelSession{tenant: tenant})
		}
		for step := range 500 {
			m.index.SetMaxRepeatCount(step / 50 % 4)
			m.applyRandomOperation()
			m.requireEqualState()
		}
		for _, s := range m.sessions {
			m.index.TruncateList(&s.list, 0)
		}
		if m.index.GetTotals() != (Totals{}) || len(m.referenced) > 0 || len(m.index.chains) > 0 {
			t.Fatalf("an empty index has totals %+v, %d references and %d chains", m.index.GetTotals(), len(m.referenced), len(m.index.chains))
		}
	})
}

// Nodes compare the keys of the blocks that they exchange, so the keys are part of the protocol.
func TestKeysAreStable(t *testing.T) {
	const expected = "f47f242a85b428b47a089b3afd42fb55"
	index := New(tokensPerBlock, nil)
	var list List
	index.ExtendList(&list, ComputeRootKey("tenant", "model", "fingerprint"), slices.Repeat([]uint32{1, 2}, 1000))
	key := index.GetKey(&list, 999)
	if actual := hex.EncodeToString(key[:]); actual != expected {
		t.Fatalf("the key of block 999 is %s, expected %s", actual, expected)
	}
}

func TestRootKeySeparatesItsParts(t *testing.T) {
	keys := map[wire.BlockKey]bool{}
	for _, parts := range [][3]string{{"a", "b", "c"}, {"a", "b", "d"}, {"ab", "", "c"}, {"a b", "c", "d"}, {"a", "b c", "d"}, {`a" "b`, "c", "d"}, {"a", `b" "c`, "d"}} {
		key := ComputeRootKey(parts[0], parts[1], parts[2])
		if keys[key] {
			t.Errorf("the root key of %q is not unique", parts)
		}
		keys[key] = true
	}
}

func TestSharedBlockIsRequestedOnce(t *testing.T) {
	index := New(1, nil)
	var short, long List
	index.ExtendList(&short, wire.BlockKey{}, make([]uint32, 6))
	index.ExtendList(&long, wire.BlockKey{}, make([]uint32, 10))
	index.StoreBlock(&short, 3, blockstore.Block{Handle: 1})
	for step, test := range []struct {
		name                         string
		list                         *List
		from, to, maxCount           int
		pending                      []uint64
		expectedFirst, expectedCount int
	}{
		{"maxCount ends a run", &short, 0, 6, 2, nil, 0, 2},
		{"a held block ends a run", &long, 0, 10, 9, []uint64{1}, 2, 1},
		{"the list's end ends a run", &short, 0, 10, 9, []uint64{1, 2}, 4, 2},
		{"everything is requested", &long, 0, 6, 9, []uint64{1, 2, 3}, 0, 0},
		{"the first request has failed", &long, 0, 10, 9, []uint64{2, 3}, 0, 2},
		{"from and to bound a run", &long, 7, 9, 9, nil, 7, 2},
	} {
		isPending := func(ticket uint64) bool { return slices.Contains(test.pending, ticket) }
		first, count := index.ClaimRange(test.list, test.from, test.to, test.maxCount, uint64(step+1), isPending)
		if first != test.expectedFirst || count != test.expectedCount {
			t.Fatalf("%s: claimed %d blocks from %d, expected %d from %d", test.name, count, first, test.expectedCount, test.expectedFirst)
		}
	}
}

func TestSaltSeparatesBlocksButKeepsHeaderKeys(t *testing.T) {
	index := New(1, func(blockstore.Handle) {})
	var lists [3]List
	for listIndex, salt := range []wire.CacheSalt{0, 7, 7} {
		lists[listIndex].SetSalt(salt)
		for _, tokenCount := range []int{3, 5} {
			index.ExtendList(&lists[listIndex], ComputeRootKey("tenant", "model", "fingerprint"), make([]uint32, tokenCount))
		}
	}
	for blockIndex := range 5 {
		if lists[0].SharesBlock(&lists[1], blockIndex) || !lists[1].SharesBlock(&lists[2], blockIndex) {
			t.Errorf("block %d is not shared by exactly the lists with equal salts", blockIndex)
		}
		if !index.HasKey(&lists[1], blockIndex, index.GetKey(&lists[0], blockIndex)) {
			t.Errorf("the salted list refuses the header key that a node without salts sends for block %d", blockIndex)
		}
	}
}
