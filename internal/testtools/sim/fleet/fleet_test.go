package main

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func parseArguments(t *testing.T, arguments string) options {
	t.Helper()
	o, err := parseOptions(flag.NewFlagSet("fleet", flag.ContinueOnError), strings.Fields(arguments))
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func TestNoFailureCausesAnother(t *testing.T) {
	o := parseArguments(t, "-nodes 16 -racks 8 -context 1000 -token-scale 4")
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		// restart-fleet repeats restart-rack for minutes, and return needs a fault before it.
		if name == "restart-fleet" || name == "return" || testing.Short() && name != "rack" {
			continue
		}
		f := newFleet(o)
		if description := f.measureSteadyState(); len(f.records) != o.nodeCount*o.streamsPerNode {
			t.Fatalf("sessions were refused: %s", description)
		}
		r := f.runScenario(name)
		isPlanned := strings.HasPrefix(name, "restart")
		if r.errorCount+r.rebuildCount > 0 || r.failoverCount != len(r.failedAt) || (r.peakRepairing == 0) != isPlanned ||
			r.peakGenerating > o.config.MaxStreams || r.peakBudgetShare > 1 {
			t.Errorf("%s: %v", name, r)
		}
	}
}

func skipInShortMode(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates more than 10 s")
	}
}

func TestReturningRackRestoresTakeoverReserve(t *testing.T) {
	skipInShortMode(t)
	f := newFleet(parseArguments(t, "-nodes 16 -racks 8 -context 700 -token-scale 4 -restart-interval 6s"))
	if r := f.runScenario("rack"); r.unreservedCount == 0 {
		t.Fatalf("14 nodes have a reserve for the streams of 16: %v", r)
	}
	if r := f.runScenario("return"); r.unreservedCount > 0 || r.peakRepairing > 0 || r.peakBudgetShare > 1 {
		t.Fatalf("return: %v", r)
	}
	f.runScenario("return")
	for _, m := range f.listNodes() {
		if minimum := f.streamsPerNode * 2 / 3; m.stats.Owned < minimum || m.stats.Backed < minimum {
			t.Fatalf("%s owns %d sessions and backs %d, expected at least %d", m.Name, m.stats.Owned, m.stats.Backed, minimum)
		}
	}
	if r := f.runScenario("rack"); r.peakGenerating > f.config.MaxStreams {
		t.Fatalf("second rack: %v", r)
	}
}

func TestOverloadedHeirsHandOverAtOnce(t *testing.T) {
	skipInShortMode(t)
	// With two partners, an heir inherits more than its reserve while others have room.
	f := newFleet(parseArguments(t, "-nodes 16 -racks 8 -streams 110 -context 700 -token-scale 4 -scatter-width 2"))
	handoverCount := 0
	for range 4 {
		r := f.runScenario("crash")
		if handoverCount += r.moveCounts[session.CauseOverload]; r.overloadDuration > 500*time.Millisecond || r.errorCount > 0 {
			t.Fatalf("expected no lost session and at most 500ms of overload: %v", r)
		}
	}
	if handoverCount == 0 {
		t.Fatal("no heir was overloaded")
	}
}

func TestRackRepairIsCloseToItsBound(t *testing.T) {
	skipInShortMode(t)
	// Each survivor sends about six sessions, as after the loss of one rack in a large fleet.
	f := newFleet(parseArguments(t, "-nodes 40 -racks 10 -streams 28 -context 40000 -token-scale 8"))
	r := f.runScenario("rack")
	if r.duration > r.bounds.holder*5/4 || r.directoryRequestCount > 3*len(r.failedAt) || r.peakBudgetShare > 1 {
		t.Fatalf("expected at most 1.25 times holder_bound and 3 directory requests for each session: %v", r)
	}
}

func TestDrainEvensOutItsReceivers(t *testing.T) {
	skipInShortMode(t)
	// The busiest owner copies 8 sessions, which takes 11 s.
	f := newFleet(parseArguments(t, "-nodes 40 -racks 10 -streams 28 -context 40000 -token-scale 8"))
	if r := f.runScenario("restart-rack"); r.duration > 15*time.Second || r.peakRepairing > 0 {
		t.Fatalf("expected a drain of at most 15s with full protection: %v", r)
	}
}

func TestRestartedNodeTakesItsShareFromFewPartners(t *testing.T) {
	skipInShortMode(t)
	// As in a large fleet, most of a node's partners do not have it as a partner.
	f := newFleet(parseArguments(t, "-nodes 30 -racks 10 -scatter-width 8 -streams 100 -context 500 -token-rate 4 -token-scale 4 -restart-interval 10s"))
	f.runScenario("restart")
	f.runScenario("return")
	restarted := f.members[len(f.members)-1]
	if restarted.stats.Owned < f.streamsPerNode*2/3 {
		t.Fatalf("the restarted node owns %d sessions, expected about 80", restarted.stats.Owned)
	}
	var members []*wire.Member
	for _, m := range f.listNodes() {
		members = append(members, m.Member)
	}
	partners := placement.SelectNeighborhood(restarted.Member, members, f.config.ScatterWidth).Partners
	for key, record := range f.records {
		if record.Owner == restarted.ID && !slices.Contains(partners, f.getMember(record.Buddies[0]).Member) {
			t.Fatalf("the buddy of session %s is not a partner of its owner", key)
		}
	}
}

func TestDrainDoesNotWaitForOptionalCopies(t *testing.T) {
	f := newFleet(parseArguments(t, "-nodes 4 -racks 4 -streams 12 -token-scale 64 -restart-interval 0s"))
	f.runScenario("crash")
	f.startDeadNodes()
	returned := f.members[len(f.members)-1]
	index := -1
	for deadline := f.now + time.Minute; index < 0; {
		if f.runFor(stepDuration); f.now > deadline {
			t.Fatal("no copy to the returned node began")
		}
		// The inbox keeps the packets of the last step beyond its length.
		index = slices.IndexFunc(returned.inbox[:cap(returned.inbox)], func(p packet) bool { return p.block != 0 })
	}
	// The copy to the returned node takes 4 s, and each handover a few milliseconds.
	source := f.getMember(returned.inbox[:index+1][index].from)
	source.host.Drain(f.now, recoveryTimeout)
	if f.observeFor(time.Second); source.stats.Owned > 0 {
		t.Fatalf("%s owns %d sessions 1s after the start of its drain", source.Name, source.stats.Owned)
	}
}

// Each restarted node is chosen by many owners at once while it is already receiving.
func TestRollingRestartStaysWithinBudget(t *testing.T) {
	skipInShortMode(t)
	f := newFleet(parseArguments(t, "-nodes 48 -racks 8 -streams 100 -context 1500 -token-rate 2.5 -restart-interval 500ms"))
	if r := f.runScenario("restart-fleet"); r.peakBudgetShare > 1 || r.peakRepairing+r.failoverCount+r.errorCount > 0 {
		t.Fatalf("expected full protection within the budget: %v", r)
	}
}

func TestDrainOnBusyLink(t *testing.T) {
	skipInShortMode(t)
	// Each survivor's streams take 60% of its budget. With even loads the drain needs 36 s.
	f := newFleet(parseArguments(t, "-nodes 4 -racks 4 -streams 20 -context 700 -token-scale 1 -link-gbps 0.6"))
	if r := f.runScenario("restart"); r.duration > 45*time.Second || r.peakRepairing > 0 || r.peakBudgetShare > 1 {
		t.Fatalf("expected a drain of at most 45s with full protection, within the budget: %v", r)
	}
}
