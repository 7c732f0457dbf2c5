package admission

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func newCachedTurn(role wire.Role, peerID, turnBlocks int) Usage {
	usage := newTurn(role, peerID)
	usage.TurnBlocks = turnBlocks
	return usage
}

// newCacheLedger has a cache of 100 blocks, of which a takeover can import 40.
func newCacheLedger(usages ...Usage) *Ledger {
	capacity := newCapacity()
	capacity.EngineCache = EngineCache{Blocks: 100, RestoreBlocks: 40}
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
	for domain, expected := range map[Domain]int{{}: 20, newPeer(1).Domain: 10, newPeer(2).Domain: 40} {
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
