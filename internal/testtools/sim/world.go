// Package sim is the deterministic simulator. It runs the production state
// machines of nodes and gateways against a simulated clock, network and
// directory, injects faults, and checks Tandem's promises after every event.
//
// The checks see only what crosses a state machine's public interface: frames,
// directory requests, engine calls and statistics. A seed determines the
// configuration, the workload, the faults and every delay.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Violation is a failed check.
type Violation struct {
	// Check names the check. It is the same for every seed.
	Check  string
	Time   time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Check, v.Time, v.Detail) }

// Result describes one run.
type Result struct {
	// Violation is the first failed check, which ended the run, or nil.
	Violation *Violation
	// LongPause is the longest of the pauses that only scenario.toleratedPause allowed, or nil.
	LongPause *Violation
	Scenario  string
	// Counts holds the number of faults, replies and node events by kind.
	Counts map[string]int
}

// observer receives what happens in a run, for measurements and further checks.
type observer interface {
	recordFrame(from, to wire.MemberID, frame []byte)
	recordBlocks(from, to wire.MemberID, blocks []sentBlock)
	recordWrite(key string, record wire.Record)
	recordReport(n *node, event telemetry.Event)
	recordEvent(call *clientCall, id uint64, entry *wire.Entry)
}

// world is the state of one run.
type world struct {
	scenario
	random   *rand.Rand
	trace    io.Writer
	counts   map[string]int
	observer observer // or nil

	now        time.Duration
	queue      eventQueue
	eventCount int
	// highestLag is the highest wire.Ack.LagTokens.
	highestLag int
	// longestPause is the longest wait of a client that checkPause has seen.
	longestPause time.Duration
	// longPause becomes Result.LongPause, and longPauseDuration is its duration.
	longPause         *Violation
	longPauseDuration time.Duration

	nodes     []*node // the latest incarnation of each name
	gateways  []*gateway
	processes map[wire.MemberID]*process
	network   network
	directory directory
	// store is nil unless enableStore was called.
	store          *simulatedStore
	stopCoroutines []func()
	faults         faultState
	workload       workloadState
	histories      map[wire.UID]*history

	// deferredViolation is the first that has not ended the run; see failCheck.
	defersViolations  bool
	deferredViolation *Violation
}

// Run simulates seed. If trace is not nil, it receives a line for every message,
// fault and client operation.
func Run(seed uint64, trace io.Writer) Result {
	w := newRandomWorld(seed, trace)
	return w.execute(w.runScenario)
}

func newRandomWorld(seed uint64, trace io.Writer) *world {
	w := newWorld(seed, trace)
	w.isRandom = true
	if seed%2 == 1 { // These contexts are too short for the default.
		w.config.SliceBlocks = 8
		w.config.PauseLimit = takeoverDuration + time.Duration(w.keyCount+10)*64*w.prefillTokenDuration
	}
	w.hidesPrefillRate = seed%8 == 0
	if seed%7 == 0 {
		w.logOnlyTenantCount = 1
	}
	return w
}

func (w *world) runScenario() {
	w.defersViolations = true
	w.startCluster()
	w.startWorkload()
	w.scheduleFaults()
	w.runFor(w.activeDuration)
	w.stopFaults()
	w.checkLiveness()
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: map[string]int{},
		processes: map[wire.MemberID]*process{}, histories: map[wire.UID]*history{}, directory: newDirectory(),
		workload: workloadState{requested: map[keyOperation]bool{}},
	}
	w.scenario = w.generateScenario()
	return w
}

// execute runs script until it returns or a check fails.
func (w *world) execute(script func()) (result Result) {
	defer func() {
		switch value := recover().(type) {
		case nil:
			result.Violation = w.deferredViolation
		case *Violation:
			result.Violation = value
		default:
			result.Violation = &Violation{"panic", w.now, fmt.Sprintf("%v\n%s", value, debug.Stack())}
		}
		for _, stop := range w.stopCoroutines {
			stop()
		}
		for _, p := range w.processes {
			if p.node != nil {
				p.node.recycleStore()
			}
		}
		w.counts["simulator events"], w.counts["simulated seconds"] = w.eventCount, int(w.now.Round(time.Second).Seconds())
		result.Scenario, result.Counts, result.LongPause = w.describeScenario(), w.counts, w.longPause
	}()
	script()
	return result
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// availabilityChecks concern time and resources. The others concern what clients get, and what the members keep.
var availabilityChecks = []string{
	"long pause", "call hangs", "deletion hangs", "no recovery", "no eviction", "drain timeout", "unused blocks", "leak",
	"planned move repairs", "unnecessary rebuild", "unjustified cancellation", "wrong reply no_capacity",
	"suspicion without a fault", "failover without a fault",
}

// failCheck ends the run with a Violation. With defersViolations, one of availabilityChecks counts only
// if the rest of the run passes all other checks.
func (w *world) failCheck(check, format string, arguments ...any) {
	switch {
	case w.isTampered() && check != "engine call" && check != "block reference" && check != "livelock":
	case !w.defersViolations || !slices.Contains(availabilityChecks, check):
		panic(&Violation{check, w.now, formatText(format, arguments...)})
	case w.deferredViolation == nil:
		w.deferredViolation = &Violation{check, w.now, formatText(format, arguments...)}
	}
}

type event struct {
	time     time.Duration
	sequence int
	action   func()
}

// eventQueue implements heap.Interface. Simultaneous events keep their order.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) scheduleEvent(delay time.Duration, action func()) {
	w.eventCount++
	heap.Push(&w.queue, &event{w.now + delay, w.eventCount, action})
}

func (w *world) runFor(duration time.Duration) {
	end := w.now + duration
	for len(w.queue) > 0 && w.queue[0].time <= end {
		next := heap.Pop(&w.queue).(*event)
		w.now = next.time
		if next.action(); w.eventCount > w.maxEventCount {
			w.failCheck("livelock", "more than %d events", w.maxEventCount)
		}
	}
	w.now = end
}

func (w *world) drawBool(probability float64) bool { return w.random.Float64() < probability }

// drawInt returns a uniform value from low to high inclusive.
func (w *world) drawInt(low, high int) int { return low + w.random.IntN(high-low+1) }

// drawDuration returns a log-uniform value, so every order of magnitude is tested.
func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Exp(w.random.Float64()*math.Log(float64(high)/float64(low))))
}

// drawOffset returns a uniform value below limit.
func (w *world) drawOffset(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func drawElement[T any](w *world, elements ...T) T { return elements[w.random.IntN(len(elements))] }
