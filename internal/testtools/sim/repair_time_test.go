package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// scaledCluster has the real bytes of blocks in each context and each second. To save
// events, one of its tokens stands for tokenScale real ones.
type scaledCluster struct {
	nodeCount, rackCount, streamsPerNode int
	// contextTokens and tokenRate count real tokens.
	contextTokens, tokenScale int
	tokenRate, linkGbps       float64
	logOnlyStandbys           bool
	// slotCount, unless 0, replaces the default of --max-streams.
	slotCount int
	// copyCount copies of each session are complete when the script starts.
	copyCount int
}

func (c scaledCluster) runScript(t *testing.T, script func(*fleet)) {
	longtest.SkipUnlessEnabled(t)
	f := newFleet(0, c.nodeCount, c.rackCount)
	f.config.Engine.BlockSize = fake.DefaultBlockSize * c.tokenScale
	f.config.TokenRate = c.tokenRate / float64(c.tokenScale)
	f.config.LinkGbps = c.linkGbps
	f.config.MaxStreams = cmp.Or(c.slotCount, f.config.MaxStreams)
	f.config.LogOnlyStandbys = c.logOnlyStandbys
	f.recoveryTimeout = 5 * time.Minute // the default of --drain-timeout
	f.allowsRefusals = true
	result := f.execute(func() {
		f.startCluster()
		spec := workload.Spec{PromptTokens: c.contextTokens / c.tokenScale, MaxTokens: 36_000, TurnCount: 1, TenantCount: 1}
		f.startSessions(spec, c.nodeCount*c.streamsPerNode, c.copyCount)
		script(f)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// drainNodes returns the time until all of nodes have exited, and then restarts them. No
// session may lose its protection or fail over meanwhile.
func (f *fleet) drainNodes(nodes ...*node) time.Duration {
	f.faults.count++
	f.mode = modePlanned
	start, runningCount := f.now, len(nodes)
	for _, n := range nodes {
		n.startDrain(f.recoveryTimeout, func() { runningCount-- })
	}
	for runningCount > 0 {
		f.runFor(checkInterval)
	}
	for _, n := range nodes {
		n.restartAfter(0)
	}
	return f.now - start
}

func requireWithin(t *testing.T, name string, duration, limit time.Duration) {
	t.Helper()
	t.Logf("%s took %v of at most %v", name, duration, limit)
	if duration > limit {
		t.Fail()
	}
}

// computeRepairBound returns the least time in which the sessions that have a member among
// failed can be copied to their standbys, beside the new blocks of all streams.
func (f *fleet) computeRepairBound(failed []*node) (bound time.Duration) {
	type direction struct {
		nodeName  string
		isInbound bool
	}
	copiedTokens, streamCounts := map[direction]int{}, map[direction]int{}
	for key, record := range f.directory.records {
		owner := f.processes[record.Owner].node
		summary, _ := owner.host.GetSession(key)
		sender, receiver, tokenCount := summary.Owner, summary.Buddies[0], 0
		if slices.Contains(failed, owner) {
			sender = receiver
		}
		if slices.ContainsFunc(failed, func(n *node) bool { return hasOwnerOrBuddy(&record, n.member.ID) }) {
			receiver = summary.Standby
			tokenCount = summary.ContextTokens
		}
		for _, link := range []direction{{sender, false}, {receiver, true}} {
			streamCounts[link]++
			copiedTokens[link] += tokenCount
		}
	}
	budgetTokens := f.config.GetLinkBudget() * transfer.EthernetPayloadShare / float64(f.config.Engine.BlockSize) * fake.TokensPerBlock
	for link, tokenCount := range copiedTokens {
		seconds := float64(tokenCount) / (budgetTokens - float64(streamCounts[link])*f.config.TokenRate)
		bound = max(bound, time.Duration(seconds*float64(time.Second)))
	}
	return bound
}

// runOnRackOfLargeFleet runs script with and without blocks on the standbys. The loss of a rack
// leaves each other node six sessions to copy, as in a fleet of 50 racks.
func runOnRackOfLargeFleet(t *testing.T, script func(t *testing.T, f *fleet, rack []*node)) {
	for _, copyCount := range []int{2, 3} {
		t.Run(fmt.Sprint(copyCount, " copies"), func(t *testing.T) {
			t.Parallel()
			scaledCluster{
				nodeCount: 12, rackCount: 4, streamsPerNode: 9, contextTokens: 20_000, tokenScale: 8, tokenRate: 40, linkGbps: 10,
				logOnlyStandbys: copyCount == 2, copyCount: copyCount,
			}.runScript(t, func(f *fleet) { script(t, f, f.listRackNodes("rack-0")) })
		})
	}
}

func TestRackRepairIsCloseToItsBound(t *testing.T) {
	t.Parallel()
	runOnRackOfLargeFleet(t, func(t *testing.T, f *fleet, rack []*node) {
		limit := time.Second
		if f.config.LogOnlyStandbys {
			limit = f.computeRepairBound(rack) * 5 / 4
		}
		keys, start := f.listSessionsOn(rack), f.now
		clear(f.counts)
		f.faults.count++
		for _, n := range rack {
			n.terminate(true)
		}
		f.waitForCopies(keys, 2, rack)
		requireWithin(t, "the repair", f.now-start, limit)
		if count := f.counts["directory requests"]; count > 3*len(keys) {
			t.Errorf("%d directory requests for %d sessions, expected at most 3 for each", count, len(keys))
		}
	})
}

func TestRackDrainIsCloseToItsBound(t *testing.T) {
	t.Parallel()
	runOnRackOfLargeFleet(t, func(t *testing.T, f *fleet, rack []*node) {
		limit := 5 * time.Second
		if f.config.LogOnlyStandbys {
			limit = f.computeRepairBound(rack) * 4 / 3
		}
		requireWithin(t, "the drain", f.drainNodes(rack...), limit)
	})
}

func TestDrainDoesNotWaitForOptionalCopies(t *testing.T) {
	t.Parallel()
	// Three nodes have slots for all streams, but no takeover reserve.
	c := scaledCluster{nodeCount: 4, rackCount: 4, streamsPerNode: 12, slotCount: 22, contextTokens: 100_000, tokenScale: 16, tokenRate: 40, linkGbps: 10, copyCount: 3}
	c.runScript(t, func(f *fleet) {
		f.faults.count++
		f.nodes[0].terminate(false)
		f.waitForCopies(slices.Collect(maps.Keys(f.directory.records)), 3, f.nodes[:1])
		f.startNode(0)
		// Each copy to the returned node takes at least 4 s, and each handover a few milliseconds.
		f.runFor(time.Second)
		source := slices.MaxFunc(f.nodes, func(a, b *node) int { return a.sentBytes.total - b.sentBytes.total })
		if f.nodes[0].heldCount == 0 {
			f.failCheck("test setup", "no copy to the returned node began")
		}
		source.startDrain(f.recoveryTimeout, func() {})
		f.runFor(time.Second)
		if ownedCount := source.host.GetStats().Owned; ownedCount > 0 {
			t.Errorf("%s owns %d sessions 1 s after the start of its drain", source.member.Name, ownedCount)
		}
	})
}

// Each restarted node is chosen by many owners at once while it is already receiving. The
// simulator checks the link budget at every packet.
func TestRollingRestartStaysWithinBudget(t *testing.T) {
	t.Parallel()
	c := scaledCluster{nodeCount: 32, rackCount: 8, streamsPerNode: 12, contextTokens: 3000, tokenScale: 16, tokenRate: 40, linkGbps: 10, copyCount: 3}
	c.runScript(t, func(f *fleet) {
		for index := range c.rackCount {
			t.Log(f.drainNodes(f.listRackNodes(fmt.Sprint("rack-", index))...))
			f.runFor(500 * time.Millisecond)
		}
	})
}

// The standbys have had no budget yet, and the contexts grow during the copies, so a drain's
// duration is proportional to the contexts at its start, and exponential in the load.
func TestDrainOnBusyLink(t *testing.T) {
	t.Parallel()
	const referenceTokens = 740
	// After the drain, new blocks take 58% or 64% of each node's budget. The cluster does not
	// admit 23 streams a node.
	for streamsPerNode, referenceLimit := range map[int]time.Duration{20: 45 * time.Second, 22: 2 * time.Minute} {
		t.Run(fmt.Sprint(streamsPerNode, " streams"), func(t *testing.T) {
			t.Parallel()
			c := scaledCluster{nodeCount: 4, rackCount: 4, streamsPerNode: streamsPerNode, contextTokens: 700, tokenScale: 1, tokenRate: 40, linkGbps: 0.6, copyCount: 2}
			c.runScript(t, func(f *fleet) {
				meanTokens := c.contextTokens + f.counts["events delivered"]/len(f.directory.records)
				requireWithin(t, "the drain", f.drainNodes(f.nodes[0]), referenceLimit*time.Duration(meanTokens)/referenceTokens)
			})
		})
	}
}
