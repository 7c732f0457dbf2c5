package admission

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func newCachedTurn(role wire.Role, peerID, turnBlocks int) Usage {
	usage := newTurn(role, peerID)
	usage.TurnBlocks = turnBlocks
	if role == wire.RoleBuddy {
		duration := time.Duration(turnBlocks) * time.Second
		usage.Restore = restorelimit.Cost{Least: duration, Used: duration, Permitted: duration}
	}
	return usage
}

// newCacheLedger has a cache of 100 blocks, of which a takeover can import 40.
func newCacheLedger(usages ...Usage) *Ledger {
	capacity := newCapacity()
	capacity.CacheBlocks, capacity.Restore.Budget = 100, 40*time.Second
	capacity.GetRates = func(int) restorelimit.Rates { return restorelimit.Rates{Import: float64(capacity.BlockSize)} }
	capacity.DomainCount = 2
	l := NewLedger(capacity)
	for _, usage := range usages {
		l.UpdateUsage(new(Usage), &usage)
	}
	return l
}

func TestEngineCacheShortage(t *testing.T) {
	owned, backed := newCachedTurn(wire.RoleOwner, 1, 50), newCachedTurn(wire.RoleBuddy, 1, 30)
	for name, test := range map[string]struct {
		others   []Usage
		claimed  Usage
		expected wire.Resource
	}{
		"the last block":                {[]Usage{owned, backed}, newCachedTurn(wire.RoleOwner, 1, 20), ""},
		"the takeover reserve":          {[]Usage{owned, backed}, newCachedTurn(wire.RoleOwner, 1, 21), wire.ResourceEngineCache},
		"a buddy needs the cache":       {[]Usage{owned, owned}, backed, wire.ResourceEngineCache},
		"racks share the reserve":       {[]Usage{owned, backed}, newCachedTurn(wire.RoleBuddy, 2, 40), ""},
		"the last block of a restore":   {[]Usage{backed}, newCachedTurn(wire.RoleBuddy, 1, 10), ""},
		"nodes of one rack add up":      {[]Usage{backed}, newCachedTurn(wire.RoleBuddy, 4, 11), wire.ResourceRestore},
		"a single long restore":         {[]Usage{owned}, newCachedTurn(wire.RoleBuddy, 1, 50), ""},
		"a single turn fills the cache": {nil, newCachedTurn(wire.RoleOwner, 1, 101), ""},
	} {
		if actual := claimUsage(newCacheLedger(test.others...), new(Usage), test.claimed, wire.AdmissionTurn); actual != test.expected {
			t.Errorf("%s: the shortage is %q, expected %q", name, actual, test.expected)
		}
		if actual := claimUsage(newCacheLedger(test.others...), new(Usage), test.claimed, wire.AdmissionRepair); actual != "" {
			t.Errorf("%s: a repair is refused for %q", name, actual)
		}
	}
}

func TestLoadReportsFreeCacheBlocks(t *testing.T) {
	l := newCacheLedger(newCachedTurn(wire.RoleOwner, 1, 50), newCachedTurn(wire.RoleBuddy, 1, 30))
	for domain, expected := range map[Domain]int{{}: 20, newPeer(1).Domain: 10, newPeer(2).Domain: 50} {
		if actual := l.DescribeLoad(domain).FreeBlocks; actual != expected {
			t.Errorf("FreeBlocks for %+v is %d, expected %d", domain, actual, expected)
		}
	}
}

func TestHeadroomFollowsTheLimitThatRefuses(t *testing.T) {
	for name, test := range map[string]struct {
		usages           []Usage
		expectedCount    int
		expectedResource wire.Resource
	}{
		"no turn":            {nil, 10, wire.ResourceSlots},
		"small turns":        {[]Usage{newCachedTurn(wire.RoleOwner, 1, 2)}, 9, wire.ResourceSlots},
		"a large turn":       {[]Usage{newCachedTurn(wire.RoleOwner, 1, 40)}, 1, wire.ResourceEngineCache},
		"one rack is backed": {[]Usage{newCachedTurn(wire.RoleBuddy, 1, 25)}, 1, wire.ResourceRestore},
		"both racks":         {[]Usage{newCachedTurn(wire.RoleBuddy, 1, 25), newCachedTurn(wire.RoleBuddy, 2, 25)}, 0, wire.ResourceRestore},
	} {
		if count, resource := newCacheLedger(test.usages...).EstimateHeadroom(); count != test.expectedCount || resource != test.expectedResource {
			t.Errorf("%s: the headroom is %d by %q, expected %d by %q", name, count, resource, test.expectedCount, test.expectedResource)
		}
	}
}

func TestPromptsShareTheLink(t *testing.T) {
	for _, role := range []wire.Role{wire.RoleOwner, wire.RoleBuddy} {
		l, long, short := NewLedger(newCapacity()), newTurn(role, 1), newTurn(role, 1)
		long.CopyDelay = MaxCopyDelay * 2 / 3
		for index, expected := range []wire.Resource{"", wire.ResourceLink} {
			if actual := claimUsage(l, new(Usage), long, wire.AdmissionNew); actual != expected {
				t.Errorf("prompt %d of role %d has the shortage %q, expected %q", index, role, actual, expected)
			}
		}
		claimUsage(l, new(Usage), long, wire.AdmissionRepair)
		if actual := claimUsage(l, new(Usage), short, wire.AdmissionNew); actual != "" {
			t.Errorf("a prompt that the link does not delay is refused for %q", actual)
		}
	}
}

func TestLogOnlyTurnsTakeNoLink(t *testing.T) {
	capacity := newCapacity()
	capacity.LinkStreams = 2
	l := NewLedger(capacity)
	for _, role := range []wire.Role{wire.RoleOwner, wire.RoleBuddy} {
		logOnly := newTurn(role, 1)
		logOnly.IsLogOnly = true
		for _, usage := range []Usage{logOnly, logOnly, logOnly, newTurn(role, 1)} {
			if actual := claimUsage(l, new(Usage), usage, wire.AdmissionTurn); actual != "" {
				t.Fatalf("%+v is refused for %q", usage, actual)
			}
		}
	}
	if actual := claimUsage(l, new(Usage), newTurn(wire.RoleOwner, 1), wire.AdmissionTurn); actual != wire.ResourceLink {
		t.Errorf("a third turn with blocks has the shortage %q", actual)
	}
}
