package sim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	swapOutage         = 8 * time.Second
	outageStreamTokens = 150
)

// falseSuspicions make a member of record fail for half a second.
var falseSuspicions = []func(w *world, record wire.Record){
	func(w *world, record wire.Record) { w.processes[record.Owner].pauseFor(500 * time.Millisecond) },
	func(w *world, record wire.Record) { w.processes[record.Buddies[0]].pauseFor(500 * time.Millisecond) },
	func(w *world, record wire.Record) {
		f := &fault{world: w, duration: 500 * time.Millisecond}
		f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
			return record.HasMember(from.ID) && record.HasMember(to.ID)
		}})
	},
}

// startStreamWithUnresolvedSwap returns a stream whose failover's swap has started an outage of the directory.
func startStreamWithUnresolvedSwap(w *world, seed uint64) *clientCall {
	w.mode = modeMultiple
	w.startCluster()
	call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.RandomModel, MaxTokens: outageStreamTokens})
	w.runFor(time.Second)
	w.faults.count++
	hasOutage := false
	w.faults.armed[triggerSwapSent] = []faultKind{{name: "outage", isExternal: true, inject: func(*fault) {
		(&fault{world: w, duration: swapOutage}).addDirectoryFault("", false)
		hasOutage = true
	}}}
	falseSuspicions[seed%uint64(len(falseSuspicions))](w, w.directory.records["key"])
	w.runFor(2 * time.Second)
	if !hasOutage {
		w.failCheck("test setup", "no swap was sent")
	}
	return call
}

func requireProgress(w *world, call *clientCall, duration time.Duration) {
	for end := w.now + duration; w.now < end; {
		cursor := call.cursor
		if w.runFor(time.Second); call.cursor == cursor {
			w.failCheck("long pause", "no event has followed event %d for a second", cursor)
		}
	}
}

func TestStreamContinuesDuringUnresolvedSwap(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(60) {
		w := newSpaciousWorld(seed, 5)
		requireNoViolation(t, w, func() {
			call := startStreamWithUnresolvedSwap(w, seed)
			requireProgress(w, call, swapOutage+2*time.Second)
			w.waitUntil("call hangs", w.findOpenCall)
			w.checkLiveness()
		})
	}
}

// TestNextTurnStartsDuringUnresolvedSwap has an input that the candidate must fetch.
func TestNextTurnStartsDuringUnresolvedSwap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newSpaciousWorld(seed, 5)
		w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate
		requireNoViolation(t, w, func() {
			call := startStreamWithUnresolvedSwap(w, seed)
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCancel, Key: "key", HasAfter: true})
			if w.runFor(1500 * time.Millisecond); !call.hasEnded {
				w.failCheck("call hangs", "the cancel has not ended the turn")
			}
			input := make([]byte, 2000*wire.TokenSize)
			next := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: "key", After: call.cursor, MaxTokens: 100, Input: input})
			requireProgress(w, next, 3*time.Second)
		})
	}
}

// TestFaultDuringUnresolvedSwapLosesNoToken fails each node at a random time up to the swap's resolution.
// It relies on the checks that each recorded member has all released tokens.
func TestFaultDuringUnresolvedSwapLosesNoToken(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(300) {
		w := newSpaciousWorld(seed, 4)
		requireNoViolation(t, w, func() {
			startStreamWithUnresolvedSwap(w, seed)
			w.runFor(w.drawOffset(swapOutage))
			inject := drawElement(w, (*fault).crashNode, (*fault).pauseNode)
			inject(&fault{world: w, target: drawElement(w, w.nodes...), duration: w.drawDuration(100*time.Millisecond, 3*time.Second)})
			w.runFor(swapOutage)
			w.waitUntil("call hangs", w.findOpenCall)
			w.checkLiveness()
			if w.countFailedSessions() > 0 {
				w.failCheck("session lost", "the record is %+v", w.directory.records["key"])
			}
		})
	}
}

// interruptSwap pauses the target for long enough to be suspected, and cuts the directory off at the next swap.
func (f *fault) interruptSwap() {
	f.target.pauseFor(f.drawDuration(200*time.Millisecond, time.Second))
	outage := faultKind{name: "outage at a swap", isExternal: true, inject: func(cut *fault) {
		cut.duration += directoryTimeout
		cut.extendFaults(cut.duration)
		cut.addDirectoryFault("", false)
	}}
	f.faults.armed[triggerSwapSent] = append(f.faults.armed[triggerSwapSent], outage)
}

// TestInterruptedSwaps takes the flags of TestSeeds, and runs a tenth as many seeds.
func TestInterruptedSwaps(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	first, count := *firstSeed, getSeedCount()/10
	var trace io.Writer
	if *traceSeed >= 0 {
		first, count, trace = uint64(*traceSeed), 1, os.Stdout
	}
	kind := faultKind{name: "interrupted swap", inject: (*fault).interruptSwap}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, trace)
			w.mode, w.extraFaultKinds = modeMultiple, []faultKind{kind, kind}
			if result := w.execute(w.runScenario); result.Violation != nil {
				t.Errorf("-trace-seed %d (%s): %v", seed, result.Scenario, result.Violation)
			}
		})
	}
}

// TestSwapResolvesDuringUnconfirmedExtension separates the two followers shortly before the swap of one of them
// resolves. The owner reaches both, so only rule 26 keeps it from releasing tokens that the next epoch lacks.
func TestSwapResolvesDuringUnconfirmedExtension(t *testing.T) {
	t.Parallel()
	for index := range uint64(12) {
		seed := index * uint64(len(falseSuspicions)) // pauses the owner
		w := newSpaciousWorld(seed, 5)
		requireNoViolation(t, w, func() {
			startStreamWithUnresolvedSwap(w, seed)
			w.runFor(swapOutage - 2*time.Second - w.drawOffset(300*time.Millisecond))
			followers := w.directory.records["key"].Buddies
			f := &fault{world: w, duration: time.Second}
			f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
				return slices.Contains(followers, from.ID) && slices.Contains(followers, to.ID)
			}})
			w.waitUntil("call hangs", w.findOpenCall)
			w.checkLiveness()
		})
	}
}
