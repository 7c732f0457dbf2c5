package queue

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var (
	firstNode  = &wire.Member{ID: 1, Models: []string{"m"}}
	secondNode = &wire.Member{ID: 2, Models: []string{"m"}}
	lacksSlots = wire.Reply{Code: wire.CodeNoCapacity, Resource: wire.ResourceSlots}
)

// fixture records the calls of all Handlers. A turn is named by its key.
type fixture struct {
	*Queue
	t        testing.TB
	now      clock.Monotonic
	entries  map[string]*Entry
	attempts []string
	refusals map[string]*wire.Reply
}

type testHandler struct {
	*fixture
	key string
}

func (h testHandler) StartAttempt(wire.Offerer)  { h.attempts = append(h.attempts, h.key) }
func (h testHandler) Refuse(refusal *wire.Reply) { h.refusals[h.key] = refusal }

func newFixture(t testing.TB, maxBytes int64, running map[string]int) *fixture {
	countRunning := func() map[string]int {
		counts := map[string]int{}
		maps.Copy(counts, running)
		return counts
	}
	return &fixture{
		Queue: New(Config{Timeout: DefaultTimeout, MaxBytes: maxBytes, CountRunning: countRunning}),
		t:     t, now: clock.Monotonic(time.Hour), entries: map[string]*Entry{}, refusals: map[string]*wire.Reply{},
	}
}

func newCreate(key string) wire.Request {
	return wire.Request{Operation: wire.OperationCreate, Key: key, Model: "m"}
}

func newNextTurn(key string) wire.Request {
	request := newCreate(key)
	request.Signature.LastTurnLength = 1
	return request
}

// addRefused queues request, which takes one byte.
func (f *fixture) addRefused(request wire.Request, refusal wire.Reply) {
	f.now++
	f.entries[request.Key] = f.Start(f.now, &request, 1, testHandler{f, request.Key})
	f.expectAttempts(request.Key)
	f.answer(request.Key, refusal)
}

func (f *fixture) answer(key string, reply wire.Reply) {
	f.HandleReply(f.now, f.entries[key], &reply)
}

func (f *fixture) expectAttempts(expected ...string) {
	f.t.Helper()
	if !slices.Equal(f.attempts, expected) {
		f.t.Fatalf("the attempts are %v, expected %v", f.attempts, expected)
	}
	f.attempts = nil
}

// expectOrder admits one turn for each offer of node.
func (f *fixture) expectOrder(node *wire.Member, expected ...string) {
	f.t.Helper()
	for _, key := range expected {
		f.HandleOffer(f.now, node)
		f.expectAttempts(key)
		f.answer(key, wire.Reply{})
	}
}

// runFor refuses each probe with refusal, and returns their number.
func (f *fixture) runFor(duration time.Duration, refusal wire.Reply) (probeCount int) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(minProbeDelay) {
		f.Flush(f.now)
		for _, key := range f.attempts {
			f.answer(key, refusal)
		}
		probeCount, f.attempts = probeCount+len(f.attempts), nil
	}
	return probeCount
}

func TestOrder(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, map[string]int{"busy": 40, "modest": 3})
	flex, priority := newNextTurn("idle/flex"), newCreate("busy/priority")
	flex.Tier, priority.Tier = wire.TierFlex, wire.TierPriority
	for _, request := range []wire.Request{
		flex, newCreate("busy/new"), newNextTurn("busy/next"), newCreate("modest/new"), newCreate("idle/1"), newCreate("idle/2"), newNextTurn("modest/next"), priority,
	} {
		f.addRefused(request, lacksSlots)
	}
	f.runFor(minProbeDelay, lacksSlots)
	f.expectOrder(firstNode, "busy/priority", "modest/next", "idle/1", "idle/2", "modest/new", "busy/next", "busy/new", "idle/flex")
	if f.HandleOffer(f.now, firstNode) || f.Flush(f.now) != clock.Never || f.byteCount != 0 || len(f.models) > 0 {
		t.Errorf("the empty queue is %+v", f.Queue)
	}
}

func TestTenantsAlternate(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, nil)
	for _, key := range []string{"a/1", "a/2", "a/3", "b/1", "b/2"} {
		f.addRefused(newCreate(key), lacksSlots)
	}
	f.expectOrder(firstNode, "a/1", "b/1", "a/2", "b/2", "a/3")
}

func TestOfferSkipsTurnsOfOtherNodesAndModels(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, nil)
	bound, other := lacksSlots, newCreate("/other")
	bound.Record, bound.Status.Model, other.Model = wire.Record{UID: 1, Epoch: 1, Owner: secondNode.ID}, "m", "other"
	f.addRefused(wire.Request{Operation: wire.OperationTurn, Key: "/bound"}, bound)
	f.addRefused(other, lacksSlots)
	f.addRefused(newCreate("/new"), lacksSlots)
	expected := []router.Demand{{Demand: wire.Demand{IsNextTurn: true}, Node: secondNode.ID}, {Model: "other"}, {Model: "m"}}
	if demands := f.ListDemands(f.now); !slices.Equal(demands, expected) {
		t.Errorf("the demands are %+v, expected %+v", demands, expected)
	}
	f.expectOrder(firstNode, "/new")
	if f.HandleOffer(f.now, firstNode) {
		t.Error("an offer is used by a turn that its node cannot run")
	}
	f.expectOrder(secondNode, "/bound")
}

func TestLongConversationWaitsForItsNode(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, nil)
	refusal := lacksSlots
	refusal.Holder = secondNode.ID
	for _, key := range []string{"/first", "/second"} {
		request := newNextTurn(key)
		request.Input = make([]byte, holderWaitBytes)
		f.addRefused(request, refusal)
	}
	if f.HandleOffer(f.now, firstNode) || f.runFor(maxHolderWait, refusal) > 0 {
		t.Error("a conversation leaves its node at once")
	}
	f.expectOrder(secondNode, "/first")
	f.expectOrder(firstNode, "/second")
}

func TestProbesDoNotGrowWithQueue(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, nil)
	f.addRefused(newCreate("/first"), lacksSlots)
	for index := range 1000 {
		request := newCreate("/" + strings.Repeat("a", index))
		request.KeyIsNew = true
		f.entries[request.Key] = f.Start(f.now, &request, 1, testHandler{f, request.Key})
	}
	f.expectAttempts()
	if count := f.runFor(10*time.Second, lacksSlots); count > 45 {
		t.Errorf("10 s have %d probes", count)
	}
	f.now = f.now.Add(maxProbeDelay)
	f.Flush(f.now)
	for expected := 1; expected <= 256; expected *= 2 {
		keys := f.attempts
		if f.attempts = nil; len(keys) != expected {
			t.Fatalf("%d probes follow %d successful ones", len(keys), expected/2)
		}
		for _, key := range keys {
			f.answer(key, wire.Reply{})
		}
	}
}

func TestProbeKeepsItsPosition(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, nil)
	f.addRefused(newCreate("/first"), lacksSlots)
	f.addRefused(newCreate("/second"), lacksSlots)
	f.Flush(f.now)
	f.expectAttempts("/first")
	f.Flush(f.now.Add(maxProbeDelay))
	f.HandleOffer(f.now, firstNode)
	f.expectAttempts()
	f.answer("/first", lacksSlots)
	f.expectAttempts("/first")
}

func TestSmallerTurnOfSameTierPassesLargeOne(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, nil)
	lacksMemory, flex := wire.Reply{Code: wire.CodeNoCapacity, Resource: wire.ResourceMemory}, newCreate("/flex")
	flex.Tier = wire.TierFlex
	f.addRefused(newCreate("/large"), lacksMemory)
	f.runFor(5*time.Second, lacksMemory)
	f.addRefused(flex, lacksSlots)
	f.addRefused(newCreate("/small"), lacksSlots)
	f.HandleOffer(f.now, firstNode)
	f.expectAttempts("/large")
	f.answer("/large", lacksMemory)
	f.Flush(f.now)
	f.expectAttempts("/small")
	f.answer("/small", wire.Reply{})
	f.expectAttempts()
}

func TestTimeout(t *testing.T) {
	f := newFixture(t, DefaultMaxBytes, nil)
	f.addRefused(newCreate("/a"), lacksSlots)
	if f.runFor(DefaultTimeout-minProbeDelay, lacksSlots); len(f.refusals) > 0 {
		t.Fatalf("the refusals before the timeout are %v", f.refusals)
	}
	f.HandleOffer(f.now, firstNode)
	if f.Flush(f.now.Add(time.Second)); len(f.refusals) > 0 {
		t.Fatal("a turn is refused during its attempt")
	}
	f.now = f.now.Add(2 * time.Second)
	f.answer("/a", lacksSlots)
	if f.Flush(f.now); f.refusals["/a"] == nil || f.refusals["/a"].Resource != wire.ResourceSlots {
		t.Errorf("the refusals are %v", f.refusals)
	}
}

func TestByteLimitRefusesLargestTenant(t *testing.T) {
	f := newFixture(t, 4, nil)
	for _, key := range []string{"a/1", "a/2", "a/3", "a/4", "a/5", "b/1", "b/2", "b/3"} {
		f.addRefused(newCreate(key), lacksSlots)
	}
	if keys := slices.Sorted(maps.Keys(f.refusals)); !slices.Equal(keys, []string{"a/3", "a/4", "a/5", "b/3"}) || f.refusals["a/3"].Resource != wire.ResourceQueue {
		t.Errorf("the refusals are %v", f.refusals)
	}
}

func TestLastingRefusalsAreFinal(t *testing.T) {
	for _, reply := range []wire.Reply{
		{Code: wire.CodeNoCapacity, IsPermanent: true}, {Code: wire.CodeNoCapacity, IsInputRefused: true}, {Code: wire.CodeDirectoryUnavailable}, {Code: wire.CodeConflict},
	} {
		f := newFixture(t, DefaultMaxBytes, nil)
		if f.addRefused(newCreate("/a"), reply); f.entries["/a"].IsQueued() {
			t.Errorf("the turn waits after %+v", reply)
		}
	}
}

// BenchmarkOffer admits one turn and queues another, beside 10,000 waiting ones.
func BenchmarkOffer(b *testing.B) {
	for _, tenantCount := range []int{1, 1000} {
		b.Run(fmt.Sprint(tenantCount, " tenants"), func(b *testing.B) {
			f := newFixture(b, DefaultMaxBytes, nil)
			for index := range 10_000 {
				f.addRefused(newCreate(fmt.Sprint(index%tenantCount, "/", index)), lacksSlots)
			}
			for b.Loop() {
				f.HandleOffer(f.now, firstNode)
				key := f.attempts[0]
				f.attempts = nil
				f.answer(key, wire.Reply{})
				f.addRefused(newCreate(key), lacksSlots)
			}
		})
	}
}

func TestByteLimitWaitsForTheProbeOfTheLowestTier(t *testing.T) {
	f, flex, other := newFixture(t, 1, nil), newCreate("/flex"), newCreate("/default")
	flex.Tier = wire.TierFlex
	f.addRefused(flex, lacksSlots)
	f.now = f.now.Add(maxProbeDelay)
	f.Flush(f.now)
	f.expectAttempts(flex.Key)
	f.addRefused(other, lacksSlots)
	f.answer(flex.Key, lacksSlots)
	if keys := slices.Sorted(maps.Keys(f.refusals)); !slices.Equal(keys, []string{flex.Key}) {
		t.Errorf("the refused turns are %q, expected only %s", keys, flex.Key)
	}
}
