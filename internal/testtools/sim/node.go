package sim

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// node implements host.Environment.
type node struct {
	*process
	engine *simulatedEngine
	disk   simulatedDisk
	index  int
	host   *host.Host
	store  *blockstore.Store
	// heldBlocks is indexed by handle. heldCount are held, of blockCount that ever were.
	heldBlocks            []heldBlock
	heldCount, blockCount int
	// unsentBlocks is the start of an answer, which takes unsentBytes of the link.
	unsentBlocks []sentBlock
	unsentBytes  int

	sentBytes, receivedBytes trafficLog
	isDraining               bool

	usageRecords []telemetry.Event
	isLogStalled bool
}

func (w *world) startNode(index int) {
	if previous := w.nodes[index]; previous != nil {
		previous.isPoweredOff = false
	}
	config := w.config
	p := w.newProcess(wire.Member{
		Kind: wire.KindNode, Name: fmt.Sprint("node-", index), Rack: fmt.Sprint("rack-", index%w.rackCount), Models: config.Engine.Models,
		Fingerprint: wire.FormatFingerprint(config.Engine), MaxContextTokens: config.GetContextLimit(), MemoryBytes: config.MemoryBytes,
	})
	config.Self, config.Seed = p.member, w.random.Uint64()
	if !w.hidesPrefillRate {
		config.Engine.PrefillRate = float64(time.Second) / float64(cmp.Or(w.prefillTokenDuration, time.Second/fake.DefaultPrefillRate))
	}
	requireNoError(config.Validate())
	n := &node{process: p, index: index, store: takeStore()}
	n.engine = startEngine(n)
	n.disk = simulatedDisk{}
	n.host = host.New(config, n)
	p.machine, p.node, w.nodes[index] = n.host, n, n
}

// restartAfter starts a new incarnation after delay, unless one has started.
func (n *node) restartAfter(delay time.Duration) {
	n.world.scheduleEvent(delay, func() {
		if n.world.nodes[n.index] == n {
			n.world.startNode(n.index)
		}
	})
}

// startDrain does what the node runtime does on SIGTERM, then calls onExit.
func (n *node) startDrain(timeout time.Duration, onExit func()) {
	if n.isDraining {
		return
	}
	w, deadline := n.world, n.world.now+timeout+3*time.Second
	n.isDraining = true
	n.scheduleInput(0, localSource, func(now clock.Monotonic) { n.host.Drain(now, timeout) })
	var pollDrain func()
	pollDrain = func() {
		isDrained, forcedCount := n.host.GetDrainStatus()
		isDrained = isDrained && n.isRunning()
		switch {
		case !isDrained && !n.isDead && w.now < deadline:
			w.scheduleEvent(20*time.Millisecond, pollDrain)
			return
		case (!isDrained || forcedCount > 0) && w.mode == modePlanned && !w.isOverloaded():
			w.failCheck("drain timeout", "%s: %+v", n.member.Name, n.host.GetStats())
		}
		n.terminate(false)
		n.endLease()
		onExit()
	}
	pollDrain()
}

// Report implements host.Environment.
func (n *node) Report(event telemetry.Event) {
	w := n.world
	w.writeTrace("%s reports %+v", n.member.Name, event)
	n.recordUsage(event)
	if w.observer != nil {
		w.observer.recordReport(n, event)
	}
	cause, _, _ := strings.Cut(string(event.Cause), " block ") // omits the checksums
	w.counts[fmt.Sprint("event ", event.Kind, " ", cause)]++
	if !n.followsIdleHandover(event) && event.Kind == telemetry.EventRebuilding && w.forbidsRebuilds() && !w.permitsRebuild(event) {
		w.failCheck("unnecessary rebuild", "%s reports %+v", n.member.Name, event)
	}
	if event.Kind == telemetry.EventSuspected && w.mode == modePlanned && !w.isOverloaded() {
		w.failCheck("suspicion without a fault", "%s reports %+v", n.member.Name, event)
	}
	if event.IsFailover() && (w.mode == modePlanned && !w.isOverloaded() || w.mode == modeSingle && w.isUnaffected(n.member.Name) && w.isUnaffected(event.Peer)) {
		w.failCheck("failover without a fault", "%s reports %+v", n.member.Name, event)
	}
}
