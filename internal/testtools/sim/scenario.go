package sim

import (
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

const (
	// Nodes account nominalBlockSize bytes for a block, against memory and link,
	// while the engine computes only storedBlockSize.
	nominalBlockSize = 16 << 10
	storedBlockSize  = 16
	maxMemoryBlocks  = 2048
	// storeBlocks is the capacity of a block store, of which only the used part takes memory.
	storeBlocks = 1 << 22
	// startupDuration is the time from the start of a cluster to its workload.
	startupDuration = 300 * time.Millisecond
)

// faultMode selects the faults of a run, and with them the promises that apply.
type faultMode string

const (
	// modePlanned has only drains, which no session may notice.
	modePlanned faultMode = "planned"
	// modeSingle has one fault, which no session may lose or pause for long.
	modeSingle faultMode = "single"
	// modeMultiple has overlapping faults. Safety and eventual recovery must hold.
	modeMultiple faultMode = "multiple"
)

// scenario is the configuration of one run.
type scenario struct {
	mode faultMode
	// extraFaultKinds are each as frequent in modeMultiple as one of those drawn from faultKinds.
	extraFaultKinds                    []faultKind
	nodeCount, rackCount, gatewayCount int
	keyCount                           int
	config                             nodeconfig.Config
	// layout is that of all engines, whose recurrent state takes stateBlockCount blocks. They omit
	// skippedSnapshotShare of the snapshots that are due.
	layout               fake.Layout
	stateBlockCount      int
	skippedSnapshotShare float64
	// forwarderCount further gateways have no clients, and carry the frames of the others.
	forwarderCount int
	// dropsSnapshots loses every block of a snapshot in transit.
	dropsSnapshots bool
	// isConstrained reports that slots, memory or link are too small for the workload.
	isConstrained bool
	// isRandom reports a run without a script: its turns reserve all their tokens, and faultState.end is current.
	isRandom bool
	// allowsRefusals accepts no_capacity, and keeps the limit on pauses.
	allowsRefusals bool
	// queueTimeout, unless 0, gives each gateway a queue.
	queueTimeout time.Duration
	// drawsTiers gives each turn a random tier.
	drawsTiers bool
	// changesEngines accepts repairs after planned moves, which cannot copy blocks to another engine.
	changesEngines bool
	// isScripted keeps the clients of the session API from adding turns and repeating refused requests.
	isScripted bool
	// minGeneratingTokens is the shortest context for which engines generate tokens.
	minGeneratingTokens int
	// directoryServiceTime is the time for which one request occupies the directory.
	directoryServiceTime time.Duration
	// recoveryTimeout limits each wait for a condition.
	recoveryTimeout time.Duration
	// toleratedPause bounds the pauses of an open bug. Up to it, a pause above the promised limit is
	// recorded and the run continues, so that it cannot hide a later violation.
	toleratedPause time.Duration
	// minPadding and maxPadding bound the bytes added to each turn's metadata, which make logs
	// large enough to be fetched.
	minPadding, maxPadding int
	// networkDelay and directoryDelay are the least one-way delays.
	networkDelay, directoryDelay time.Duration
	prefillTokenDuration         time.Duration
	// hidesPrefillRate leaves it to the nodes to measure prefillTokenDuration.
	hidesPrefillRate bool
	// The first logOnlyTenantCount tenants have wire.ProtectionLog.
	logOnlyTenantCount uint64
	// membershipDelay combines the changes of the membership that follow each other within it.
	membershipDelay  time.Duration
	maxPrefillBlocks int
	// batchesBlocks sends all blocks of one answer as one packet, which is faster to simulate.
	batchesBlocks bool
	// conversationShare of the keyCount clients resend their history, after a prompt of systemTokens.
	conversationShare float64
	systemTokens      int
	// unreliableShare of the calls read slowly, and as many disconnect.
	unreliableShare float64
	// poisonCrashesEngine makes a poisoned input stop the whole engine, not only its sequence.
	poisonCrashesEngine bool
	// coincidentCrashCount is the number of engines that crash while they render coincidentInput.
	coincidentCrashCount int
	// maxEventCount detects a livelock.
	maxEventCount int
	disk          diskBehavior
	// activeDuration is the period in which requests and faults start.
	activeDuration time.Duration
}

func (w *world) generateScenario() scenario {
	config := nodeconfig.NewDefaultConfig()
	config.Engine = engine.Info{
		NeedsPacing: true,
		Models:      []string{fake.Model, fake.RandomModel}, BlockSize: nominalBlockSize, TokensPerBlock: fake.TokensPerBlock,
		EndlessModels: []string{fake.Model, fake.RandomModel}, StateSize: 64, Fingerprint: "fake",
	}
	config.BuddyCount = drawElement(w, 1, 1, 2)
	config.Engine.IsExact = w.drawBool(0.8)
	config.HoldUntilCopied = w.drawBool(0.1)
	config.LogOnlyStandbys = w.drawBool(0.15)
	config.TokenRate = drawElement(w, 40.0, 40, 40, 40, 10, 0)
	config.ScatterWidth = drawElement(w, config.ScatterWidth, config.ScatterWidth, config.BuddyCount+1)
	config.MemoryBytes = maxMemoryBlocks * nominalBlockSize
	config.LinkGbps = drawElement(w, 0.3, 1, 10)
	s := scenario{
		mode:      drawElement(w, modePlanned, modeSingle, modeSingle, modeSingle, modeMultiple, modeMultiple, modeMultiple, modeMultiple),
		nodeCount: config.BuddyCount + w.drawInt(2, 4), gatewayCount: w.drawInt(2, 3), keyCount: w.drawInt(1, 5),
		isConstrained:     w.drawBool(0.2),
		networkDelay:      w.drawDuration(50*time.Microsecond, 5*time.Millisecond),
		directoryDelay:    w.drawDuration(200*time.Microsecond, 20*time.Millisecond),
		activeDuration:    w.drawDuration(time.Second, 5*time.Second),
		conversationShare: drawElement(w, 0, 0.3, 0.8), systemTokens: drawElement(w, 20, 100, 400), unreliableShare: 0.1,
		poisonCrashesEngine: w.drawBool(0.5), maxPrefillBlocks: 12, recoveryTimeout: 40 * time.Second,
		maxEventCount: 2_000_000, // about ten times what the busiest correct run needs
	}
	s.rackCount = drawElement(w, 1, 2, 3, s.nodeCount, s.nodeCount)
	if s.prefillTokenDuration = time.Second / fake.DefaultPrefillRate; s.mode == modeMultiple && w.drawBool(0.2) {
		s.prefillTokenDuration *= 20 // further faults then interrupt rebuilds
		s.maxPrefillBlocks = 6       // a healthy engine reports progress within EngineTimeout
	}
	if config.LinkGbps == 10 && config.TokenRate == 10 && w.drawBool(0.3) {
		s.keyCount = 8 * s.nodeCount // enough load for a restarted node to be given some
	}
	if s.isConstrained {
		s.keyCount = w.drawInt(4, 12)
		switch w.drawInt(0, 3) {
		case 0:
			*drawElement(w, &config.MaxStreams, &config.Engine.MaxSequences) = w.drawInt(1, 4)
		case 1, 2:
			config.MemoryBytes = int64(w.drawInt(20, 120)) * nominalBlockSize
			config.DiskBytes = drawElement[int64](w, 0, 10, 100, 1000) * nominalBlockSize
			s.disk = w.drawDiskBehavior()
		default:
			config.LinkGbps = 0.05
		}
	}
	if w.drawBool(0.15) {
		config.AbandonTimeout = w.drawDuration(200*time.Millisecond, 3*time.Second)
		config.IdleTimeout = w.drawDuration(200*time.Millisecond, 3*time.Second)
		config.CacheTimeout = w.drawDuration(10*time.Millisecond, 3*time.Second)
	}
	if config.LinkGbps <= 0.3 && w.drawBool(0.6) {
		s.maxPadding = int(config.GetLinkBudget() * drawElement(w, 0.005, 0.02, 0.1))
	}
	s.config = config
	return s
}

func (s *scenario) describeScenario() string {
	c := &s.config
	return fmt.Sprintf("mode=%s nodes=%d racks=%d keys=%d buddies=%d exact=%t hold=%t rate=%v scatter=%d slots=%d blocks=%d disk=%d gbps=%v idle=%v padding=%d state=%d skipped=%v",
		s.mode, s.nodeCount, s.rackCount, s.keyCount, c.BuddyCount, c.Engine.IsExact, c.HoldUntilCopied, c.TokenRate,
		c.ScatterWidth, c.MaxStreams, c.MemoryBytes/nominalBlockSize, c.DiskBytes/nominalBlockSize, c.LinkGbps, c.IdleTimeout.Round(time.Millisecond), s.maxPadding,
		s.stateBlockCount, s.skippedSnapshotShare)
}

func (w *world) startCluster() {
	w.nodes, w.gateways = make([]*node, w.nodeCount), make([]*gateway, w.gatewayCount+w.forwarderCount)
	for index := range w.nodes {
		w.startNode(index)
	}
	for index := range w.gateways {
		w.startGateway(index)
	}
	w.runFor(startupDuration)
	w.checkPeriodically()
}

// isOverloaded reports whether admitted turns may lack resources. A constrained cluster may
// refuse the turns of the random workload, but must keep every promise for those that it admits.
func (w *world) isOverloaded() bool { return w.isConstrained && !w.isRandom }

// forbidsRebuilds reports whether some node always has a running turn's blocks.
func (w *world) forbidsRebuilds() bool {
	return w.mode != modeMultiple && w.skippedSnapshotShare == 0 && w.config.MemoryBytes >= maxMemoryBlocks*nominalBlockSize
}

// canExceedPause reports whether a session may find no buddy for a long time.
func (w *world) canExceedPause() bool {
	return w.faults.count > 0 && (w.mode == modeMultiple || w.isOverloaded())
}
