package retention

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const defaultTimeout = 30 * day

func newMember(kind wire.MemberKind, idleTimeout time.Duration) *wire.Member {
	return &wire.Member{Kind: kind, IdleTimeout: idleTimeout, Store: "test"}
}

// Gateways get random key files one after the other. The table must never have a shorter timeout than a gateway's file,
// and once all have the same file it must have exactly the last timeout of each tenant.
func TestTableFollowsKeyFiles(t *testing.T) {
	names, options := []string{"a", "b", "c"}, []time.Duration{0, time.Hour, day, 90 * day}
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
		table, files, lastOptions := Table{}, make([]map[string]time.Duration, 3), map[string]time.Duration{}
		mergeAllFiles := func() (hasChanged bool) {
			for _, index := range random.Perm(len(files)) {
				isUnanimous := true
				for _, other := range files {
					isUnanimous = isUnanimous && bytes.Equal(HashOptions(other), HashOptions(files[index]))
				}
				next := table.MergeKeyFile(files[index], defaultTimeout, isUnanimous, now)
				table, hasChanged = next, hasChanged || !maps.Equal(next, table)
			}
			return hasChanged
		}
		for range 30 {
			file := map[string]time.Duration{}
			for _, name := range names {
				if random.IntN(4) > 0 {
					file[name] = options[random.IntN(len(options))]
				}
			}
			maps.Copy(lastOptions, file)
			for _, index := range random.Perm(len(files)) {
				files[index], now = file, now.Add(time.Minute)
				mergeAllFiles()
				if mergeAllFiles(); mergeAllFiles() {
					t.Fatalf("seed %d: the table does not converge for the files %v", seed, files)
				}
				for _, current := range files {
					for name, option := range current {
						if cmp.Or(table[name].Option, defaultTimeout) < cmp.Or(option, defaultTimeout) {
							t.Fatalf("seed %d: the table %v shortens the timeout of %s in %v", seed, table, name, current)
						}
					}
				}
			}
			tracker, node := NewTracker(defaultTimeout), NewNodeView(defaultTimeout)
			tracker.SetMembers([]*wire.Member{newMember(wire.KindNode, defaultTimeout)})
			tracker.SetTable(0, table, file)
			node.SetOptions(table.GetOptions(), true)
			policy, _ := tracker.GetPolicy(false)
			for name, option := range lastOptions {
				expected := cmp.Or(option, defaultTimeout)
				if onGateway, onNode := policy.GetIdleTimeout(name, time.Second), node.GetIdleTimeout(name, 0); onGateway != expected || onNode != expected {
					t.Fatalf("seed %d: %s has %v on the gateway and %v on the node, expected %v", seed, name, onGateway, onNode, expected)
				}
			}
		}
	}
}

func TestTableForgetsTenantOnceItsSessionsHaveExpired(t *testing.T) {
	start := time.Unix(1e9, 0)
	table := Table{}.MergeKeyFile(map[string]time.Duration{"acme": 90 * day}, defaultTimeout, true, start)
	for elapsed, expected := range map[time.Duration]int{91 * day: 1, 94 * day: 0} {
		if next := table.MergeKeyFile(nil, defaultTimeout, true, start.Add(elapsed)); len(next) != expected {
			t.Errorf("%v after the key's removal the table is %v, expected %d entries", elapsed, next, expected)
		}
	}
}

func TestLongestFlagApplies(t *testing.T) {
	const ownTimeout, writtenTimeout = 2 * day, 5 * day
	withoutStore := &wire.Member{Kind: wire.KindNode, IdleTimeout: time.Hour}
	for name, test := range map[string]struct {
		members  []*wire.Member
		expected time.Duration
	}{
		"lowered":                  {[]*wire.Member{newMember(wire.KindNode, day), newMember(wire.KindGateway, 9*day)}, day},
		"raised on one node":       {[]*wire.Member{newMember(wire.KindNode, day), newMember(wire.KindNode, 9*day)}, 9 * day},
		"node of an older release": {[]*wire.Member{newMember(wire.KindNode, day), newMember(wire.KindNode, 0)}, writtenTimeout},
		"no node with a store":     {[]*wire.Member{withoutStore}, writtenTimeout},
	} {
		tracker := NewTracker(ownTimeout)
		tracker.SetMembers(test.members)
		if _, isComplete := tracker.GetPolicy(false); isComplete {
			t.Errorf("%s: the policy is complete without a table", name)
		}
		tracker.SetTable(0, Table{}, nil)
		if policy, isComplete := tracker.GetPolicy(false); !isComplete || policy.GetIdleTimeout("", writtenTimeout) != test.expected {
			t.Errorf("%s: the policy is %+v, and isComplete %t; expected the timeout %v", name, policy, isComplete, test.expected)
		}
	}
}

func TestOnlyCurrentTableShortensTimeoutOnNode(t *testing.T) {
	node := NewNodeView(defaultTimeout)
	for isCurrent, expected := range map[bool]time.Duration{false: day, true: time.Hour} {
		node.SetOptions(map[string]time.Duration{"acme": time.Hour}, isCurrent)
		if actual := node.GetIdleTimeout("acme", day); actual != expected {
			t.Errorf("with isCurrent %t the timeout is %v, expected %v", isCurrent, actual, expected)
		}
	}
}

func TestNodeIgnoresShortOptionThatTheTableNeverAccepted(t *testing.T) {
	node := NewNodeView(defaultTimeout)
	node.SetOptions(Table{}.GetOptions(), true)
	if actual := node.GetIdleTimeout("acme", time.Second); actual != defaultTimeout {
		t.Errorf("the timeout is %v, expected the default %v", actual, defaultTimeout)
	}
}

func TestRestoredTableDoesNotShortenTimeoutOfAbsentTenant(t *testing.T) {
	start := time.Unix(1e9, 0)
	restored := Table{}.MergeKeyFile(map[string]time.Duration{"acme": time.Hour}, defaultTimeout, true, start)
	latest := restored.MergeKeyFile(map[string]time.Duration{"acme": 90 * day}, defaultTimeout, true, start.Add(time.Minute))
	if merged := latest.MergeStored(restored); !maps.Equal(merged, latest) {
		t.Errorf("a running gateway has the table %v, expected %v", merged, latest)
	}
	// A new gateway has only the summary of a sweep, which counts if it is later than the table.
	for sweptAt, expected := range map[time.Time]time.Duration{start.Add(time.Hour): 90 * day, start.Add(-time.Hour): time.Hour} {
		tracker := NewTracker(defaultTimeout)
		tracker.SetTable(0, restored, nil)
		tracker.SetSweptOptions(latest.GetOptions(), sweptAt)
		if policy, _ := tracker.GetPolicy(false); policy.GetIdleTimeout("acme", 0) != expected {
			t.Errorf("after a sweep at %v the policy is %+v, expected the timeout %v", sweptAt, policy, expected)
		}
	}
}
