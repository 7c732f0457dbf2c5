package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

var (
	fleetWorkload  = flag.String("fleet", "", "make TestFleet run only this workload, dense or agent, at the size of the -fleet flags")
	fleetNodes     = flag.Int("fleet-nodes", 12, "number of nodes")
	fleetRacks     = flag.Int("fleet-racks", 6, "number of racks")
	fleetSessions  = flag.Int("fleet-sessions", 2, "sessions for each node; one takes about 7 MB; 0 starts only those of the sample")
	fleetBlockSize = flag.Int("fleet-block-size", 256, "bytes of link and memory for each block")
	fleetStalled   = flag.Int("fleet-stalled", 3, "further sessions for each node, which stream only once a fault is about to hit them")
	fleetFullSize  = flag.Int("fleet-full-size", 2, "largest number of stalled sessions that get a full-size prompt before a fault; the others get only a log of that size")
	fleetFaults    = flag.String("fleet-faults", "crash,cutoff,rack,leader", "faults to inject in turn; leader is a rack's power loss with etcd's leader")
	fleetEtcdRate  = flag.Int("fleet-etcd-rate", 20_000, "requests that etcd serves in a second during faults")
)

const (
	nodesPerGateway = 20
	// faultInterval is the least time between two faults.
	faultInterval = 2 * time.Second
	// electionDuration is twice the election timeout of a coordinator: the longest without a split vote.
	electionDuration = 600 * time.Millisecond
)

// fleet runs one workload with the default settings, and measures its streams. It implements observer.
type fleet struct {
	*world
	*sampleRecorder
	// longestGap is between two tokens of a stream, and firstTokenWaits precede the first.
	longestGap      time.Duration
	firstTokenWaits []time.Duration
	stalledKeys     map[string]bool
	// returnTime, unless 0, is when the nodes that were cut off return with their copies.
	returnTime time.Duration
	// activeKeys holds the sessions that had an open call between the last fault and returnTime.
	activeKeys map[string]bool
}

func newFleet(seed uint64, nodeCount, rackCount int) *fleet {
	w := newWorld(seed, nil)
	config := nodeconfig.NewDefaultConfig()
	config.Engine = w.config.Engine
	config.Engine.BlockSize = *fleetBlockSize
	config.Engine.IsExact = true
	config.Engine.MaxSequences = 0
	config.Engine.ProgressTimeout = time.Hour // an engine may have only stalled sessions
	config.MemoryBytes = 256 << 30
	w.scenario = scenario{
		mode: modeMultiple, nodeCount: nodeCount, rackCount: rackCount, gatewayCount: max(nodeCount/nodesPerGateway, 2), config: config,
		networkDelay: 100 * time.Microsecond, directoryDelay: 2 * time.Millisecond, membershipDelay: 100 * time.Millisecond,
		maxPrefillBlocks: 8192, batchesBlocks: true, maxEventCount: math.MaxInt, recoveryTimeout: w.recoveryTimeout,
	}
	f := &fleet{world: w, sampleRecorder: newSampleRecorder(w), stalledKeys: map[string]bool{}}
	w.observer = f
	return f
}

func (f *fleet) recordEvent(call *clientCall, id uint64, entry *wire.Entry) {
	f.sampleRecorder.recordEvent(call, id, entry)
	if id > call.request.After+1 {
		f.longestGap = max(f.longestGap, f.now-call.progressAt)
		return
	}
	if !strings.HasPrefix(call.request.Key, stalledPrefix) {
		f.firstTokenWaits = append(f.firstTokenWaits, f.now-call.progressAt)
	}
	call.request.Input = nil // it has been checked
}

// startSessions returns once sessionCount sessions stream and have copyCount copies. Their
// first input is exempt from the prefill rate.
func (f *fleet) startSessions(spec workload.Spec, sessionCount, copyCount int) {
	for index := range sessionCount {
		plan := spec.PlanSession(f.random)
		if spec.Name == workload.Agent {
			f.startAtRandomTurn(plan)
		} else {
			f.startStream(index, plan)
		}
		f.runFor(20 * time.Millisecond / time.Duration(f.nodeCount))
	}
	f.waitUntil("call hangs", func() error {
		if len(f.firstTokenWaits) < sessionCount {
			return fmt.Errorf("%d of %d sessions have a token", len(f.firstTokenWaits), sessionCount)
		}
		return nil
	})
	f.prefillTokenDuration = time.Second / fake.DefaultPrefillRate
	f.maxPrefillBlocks = 32
	f.waitForCopies(slices.Collect(maps.Keys(f.directory.records)), copyCount, nil)
	f.mode = modeSingle
}

func (f *fleet) startStream(index int, plan workload.Session) {
	call := f.startCall(wire.Request{
		Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.RandomModel,
		Input: []byte(plan.Turns[0].Input.Generate()), MaxTokens: uint64(plan.Turns[0].MaxTokens),
	})
	if index < sampleSize {
		f.addExchange(call)
	}
}

// startAtRandomTurn makes up the answers of the earlier turns.
func (f *fleet) startAtRandomTurn(plan workload.Session) {
	c := f.newConversation(plan, fake.RandomModel)
	for range f.random.IntN(len(plan.Turns)) {
		answer := workload.Text{Seed: f.random.Uint64(), TokenCount: plan.Turns[c.turnIndex].MaxTokens}
		c.appendInput()
		c.messages = append(c.messages, engine.Message{Role: engine.RoleAssistant, Text: answer.Generate()})
		c.turnIndex++
	}
	c.startTurn()
}

// waitForCopies runs until the sessions with keys have copyCount complete copies, and no member among failed.
// Only a session that was idle throughout a cutoff may keep the member that has returned from it.
func (f *fleet) waitForCopies(keys []string, copyCount int, failed []*node) {
	hasCopies := func(key string) bool {
		record := f.directory.records[key]
		mayKeepMember := f.returnTime != 0 && f.now >= f.returnTime && !f.activeKeys[key]
		if slices.ContainsFunc(failed, func(n *node) bool { return record.HasMember(n.member.ID) && (n.isDead || !mayKeepMember) }) {
			return false
		}
		summary, _ := f.processes[record.Owner].node.host.GetSession(key)
		return summary.Epoch == record.Epoch && summary.CompleteCopies >= copyCount
	}
	deadline := f.now + f.recoveryTimeout
	for keys = slices.Clone(keys); len(keys) > 0; keys = slices.DeleteFunc(keys, hasCopies) {
		if f.now >= deadline {
			f.failCheck("no recovery", "%d sessions have fewer than %d copies, such as %s", len(keys), copyCount, keys[0])
		}
		if f.now < f.returnTime {
			for _, call := range f.listOpenCalls() {
				f.activeKeys[call.request.Key] = true
			}
		}
		f.runFor(5 * time.Millisecond)
	}
}

func hasAnyMember(record wire.Record, nodes []*node) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return record.HasMember(n.member.ID) })
}

// listSessionsOn returns the keys of the sessions that have a member among nodes.
func (w *world) listSessionsOn(nodes []*node) (keys []string) {
	for key, record := range w.directory.records {
		if hasAnyMember(record, nodes) {
			keys = append(keys, key)
		}
	}
	return keys
}

// measureFault applies inject to nodes, and describes the recovery. It starts no further
// fault for faultInterval.
func (f *fleet) measureFault(inject func(*fault), nodes ...*node) string {
	keys := f.listSessionsOn(nodes)
	start := f.now
	countsBefore := maps.Clone(f.counts)
	f.longestGap = 0
	f.faults.count++
	f.returnTime = start + 3*time.Second
	f.activeKeys = map[string]bool{}
	for _, n := range nodes {
		f.recordFault(n)
		inject(&fault{world: f.world, target: n, duration: f.returnTime - start})
		if n.isDead { // a rack's logs take gigabytes
			n.host = nil
			n.machine = nil
		}
	}
	f.waitForCopies(keys, 2, nodes)
	repairDuration := f.now - start
	f.runFor(max(faultInterval-repairDuration, 0))
	getIncrease := func(name string) int { return f.counts[name] - countsBefore[name] }
	return fmt.Sprintf("sessions=%d longest_gap=%v two_copies=%v directory_requests=%d node_reads=%d gateway_reads=%d",
		len(keys), f.longestGap.Round(time.Millisecond), repairDuration,
		getIncrease("directory requests"), getIncrease("directory reads by node"), getIncrease("directory reads by gateway"))
}

// findOldestMembers returns the owner and the buddy of the oldest stream, at which faults aim.
func (f *fleet) findOldestMembers() (owner, buddy *node) {
	calls := f.listOpenCalls()
	record := calls[slices.IndexFunc(calls, func(call *clientCall) bool { return call.cursor > call.request.After })].history.record
	return f.processes[record.Owner].node, f.processes[record.Buddies[0]].node
}

func (w *world) listRackNodes(rack string) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.member.Rack != rack })
}

// dropAllPackets cuts the target off from every member and from the directory.
func (f *fault) dropAllPackets() {
	f.addNetworkFault(networkFault{matches: f.involvesTarget, loss: 1})
	f.addDirectoryFault(f.target.member.Name, false)
}

// runFault injects one of the -fleet-faults.
func (f *fleet) runFault(t *testing.T, name string, spec workload.Spec) {
	owner, buddy := f.findOldestMembers()
	rack := f.listRackNodes(owner.member.Rack)
	prepareVictims := func(nodes ...*node) {
		f.directoryServiceTime = 0
		t.Log("streams on the victims:", f.activateSessions(nodes, spec, *fleetFullSize))
		f.directoryServiceTime = time.Second / time.Duration(*fleetEtcdRate)
	}
	switch name {
	case "crash":
		prepareVictims(owner, buddy)
		t.Log("crash:", f.measureFault((*fault).crashNode, owner))
		t.Log("second crash:", f.measureFault((*fault).crashNode, buddy))
	case "cutoff":
		prepareVictims(owner)
		t.Log("cutoff:", f.measureFault((*fault).dropAllPackets, owner))
	case "rack":
		prepareVictims(rack...)
		t.Log("rack:", f.measureFault((*fault).crashNode, rack...))
	case "leader":
		prepareVictims(rack...)
		f.directory.faults = append(f.directory.faults, directoryFault{end: f.now + electionDuration})
		t.Log("rack and leader:", f.measureFault((*fault).powerOffNode, rack...))
	default:
		t.Fatalf("%q in -fleet-faults must be crash, cutoff, rack or leader", name)
	}
}

// formatQuantiles sorts values, and formats their minimum, median, 99th percentile and maximum.
func formatQuantiles[T cmp.Ordered](values []T) string {
	if len(values) == 0 {
		return "none"
	}
	slices.Sort(values)
	return fmt.Sprintf("%v/%v/%v/%v", values[0], values[len(values)/2], values[len(values)*99/100], values[len(values)-1])
}

func (f *fleet) measureSteadyState() string {
	f.longestGap = 0
	f.frameCount = 0
	f.runFor(faultInterval)
	var nodePeers, gatewayPeers []int
	for _, n := range f.nodes {
		nodePeers = append(nodePeers, n.host.GetStats().Peers)
	}
	for _, g := range f.gateways {
		gatewayPeers = append(gatewayPeers, g.GetStats().Peers)
	}
	return fmt.Sprintf("sessions=%d longest_gap=%v node_peers=%s gateway_peers=%s frames_per_node_second=%.0f", len(f.directory.records),
		f.longestGap.Round(time.Millisecond), formatQuantiles(nodePeers), formatQuantiles(gatewayPeers), float64(f.frameCount/f.nodeCount)/faultInterval.Seconds())
}

// TestFleet runs full-size logs through each kind of failure. With -v it prints the measurements.
func TestFleet(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, name := range []string{workload.Dense, workload.Agent} {
		if *fleetWorkload != "" && *fleetWorkload != name {
			continue
		}
		t.Run(name, func(t *testing.T) {
			preset, _ := workload.FindPreset(name)
			f := newFleet(0, *fleetNodes, *fleetRacks)
			result := f.execute(func() {
				f.startCluster()
				f.startSessions(preset.Spec, cmp.Or(f.nodeCount**fleetSessions, sampleSize), 3)
				t.Log("first tokens without a cache:", formatQuantiles(f.firstTokenWaits))
				f.startStalledSessions(f.nodeCount * *fleetStalled)
				t.Log("no fault:", f.measureSteadyState())
				f.firstTokenWaits = nil
				clear(f.counts)
				for fault := range strings.SplitSeq(*fleetFaults, ",") {
					f.runFault(t, fault, preset.Spec)
				}
			})
			t.Logf("turns=%d continued=%d first_token=%s", len(f.firstTokenWaits), f.counts["turns continued"], formatQuantiles(f.firstTokenWaits))
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
			for _, violation := range f.checkSample() {
				t.Error(violation)
			}
		})
	}
}
