package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newCapacity has 10 slots, and 4,750 bytes of memory for admitted turns.
func newCapacity() Capacity {
	return Capacity{
		Slots: 10, MemoryBytes: 10000, BlockSize: 10, BuddyCount: 1, LinkStreams: 1000, SurvivorShare: 0.5, MemoryShare: 0.5,
		CountPinnedBlocks: func() int { return 0 }, CountRepeatedBlocks: func() int { return 0 },
	}
}

// newPeer returns a node on one of three racks.
func newPeer(id int) Peer { return Peer{wire.MemberID(id), Domain{Rack: fmt.Sprint(id % 3)}} }

func newTurn(role wire.Role, peerID int) Usage {
	return Usage{Role: role, Streams: 1, Blocks: 1, Peers: [3]Peer{newPeer(peerID)}}
}

// claimUsage changes *current to next, and reverts that if it exhausts a resource.
func claimUsage(l *Ledger, current *Usage, next Usage, priority wire.AdmissionPriority) wire.Resource {
	claim := Claim{Priority: priority, Before: *current, After: next, ReservedBefore: l.GetReservedBytes()}
	l.UpdateUsage(current, &next)
	shortage := l.FindShortage(&claim)
	if shortage != "" {
		l.UpdateUsage(current, &claim.Before)
	}
	return shortage
}

func newLoadedLedger(capacity Capacity, sessionCounts map[Usage]int) *Ledger {
	l := NewLedger(capacity)
	for usage, count := range sessionCounts {
		for range count {
			l.UpdateUsage(new(Usage), &usage)
		}
	}
	return l
}

func TestFindShortage(t *testing.T) {
	type counts = map[Usage]int
	// shortages has a result for each of AdmissionNew, AdmissionTurn and AdmissionRepair.
	type shortages = [3]wire.Resource
	owned := newTurn(wire.RoleOwner, 1)
	backed := newTurn(wire.RoleBuddy, 1)
	backedOfOtherRack := newTurn(wire.RoleBuddy, 2)
	idle := Usage{Role: wire.RoleOwner, Blocks: 1}
	noSlots := shortages{wire.ResourceSlots, wire.ResourceSlots, ""}
	noLink := shortages{wire.ResourceLink, wire.ResourceLink, ""}
	noMemory := shortages{wire.ResourceMemory, wire.ResourceMemory, ""}
	for name, test := range map[string]struct {
		modify        func(*Capacity)
		others        counts
		before, after Usage
		expected      shortages
	}{
		"the last slot":                            {others: counts{owned: 9}, after: owned},
		"no slot":                                  {others: counts{owned: 10}, after: owned, expected: noSlots},
		"no slot for an idle session's turn":       {others: counts{owned: 10}, before: idle, after: owned, expected: noSlots},
		"an idle session needs no slot":            {others: counts{owned: 12}, after: idle},
		"a running turn keeps its slot":            {others: counts{owned: 12}, before: owned, after: owned},
		"the takeover reserve":                     {others: counts{owned: 6, backed: 4}, after: owned, expected: noSlots},
		"racks share the takeover reserve":         {others: counts{owned: 6, backed: 4}, after: backedOfOtherRack},
		"only the owner's rack limits a buddy":     {others: counts{owned: 6, backed: 5}, after: backedOfOtherRack},
		"nodes of one rack add up":                 {others: counts{owned: 6, backed: 4}, after: newTurn(wire.RoleBuddy, 4), expected: noSlots},
		"the owner moves to the fullest rack":      {others: counts{owned: 6, backed: 4}, before: backedOfOtherRack, after: backed, expected: noSlots},
		"a handover uses its own reserve":          {others: counts{owned: 6, backed: 3}, before: backed, after: owned},
		"a handover takes another rack's reserve":  {others: counts{owned: 6, backed: 4}, before: backedOfOtherRack, after: owned, expected: noSlots},
		"idle sessions reserve a slot":             {others: counts{owned: 9, idle: 5}, after: owned, expected: shortages{wire.ResourceSlots}},
		"idle sessions reserve memory":             {others: counts{idle: 1}, after: Usage{LogBytes: 4750}, expected: shortages{wire.ResourceMemory}},
		"the link for sending":                     {modify: func(c *Capacity) { c.LinkStreams = 4 }, others: counts{owned: 4}, after: owned, expected: noLink},
		"two buddies halve the link":               {modify: func(c *Capacity) { c.LinkStreams, c.BuddyCount = 8, 2 }, others: counts{owned: 4}, after: owned, expected: noLink},
		"the link for receiving":                   {modify: func(c *Capacity) { c.LinkStreams = 8 }, others: counts{backed: 4}, after: backedOfOtherRack, expected: noLink},
		"the last byte":                            {after: Usage{LogBytes: 2375, GrowthBytes: 2375}},
		"new sessions leave half to blocks":        {after: Usage{LogBytes: 2376}, expected: shortages{wire.ResourceLogMemory}},
		"the repair reserve":                       {after: Usage{LogBytes: 4000, GrowthBytes: 751}, expected: noMemory},
		"pinned blocks":                            {modify: func(c *Capacity) { c.CountPinnedBlocks = func() int { return 475 } }, after: Usage{LogBytes: 1}, expected: noMemory},
		"a suspended turn goes first":              {others: counts{{WaitingBytes: 10000}: 1}, after: Usage{GrowthBytes: 1}, expected: shortages{wire.ResourceMemory, wire.ResourceMemory, wire.ResourceMemory}},
		"no memory":                                {after: Usage{LogBytes: 10001}, expected: shortages{wire.ResourceMemory, wire.ResourceMemory, wire.ResourceMemory}},
		"a claim that frees memory is not refused": {before: Usage{LogBytes: 12000}, after: Usage{LogBytes: 11000}},
	} {
		capacity := newCapacity()
		if test.modify != nil {
			test.modify(&capacity)
		}
		var actual shortages
		for priority := range actual {
			l := newLoadedLedger(capacity, test.others)
			var current Usage
			l.UpdateUsage(&current, &test.before)
			actual[priority] = claimUsage(l, &current, test.after, wire.AdmissionPriority(priority))
		}
		if actual != test.expected {
			t.Errorf("%s: shortages are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestRepairedLogCompetesOnlyWithLogs(t *testing.T) {
	l := newLoadedLedger(newCapacity(), map[Usage]int{{LogBytes: 4000, GrowthBytes: 6000}: 1, {LogBytes: 1000, IsSpare: true}: 1})
	for _, test := range []struct {
		addedBytes int64
		priority   wire.AdmissionPriority
		expected   wire.Resource
	}{{6000, wire.AdmissionRepair, ""}, {6001, wire.AdmissionRepair, wire.ResourceLogMemory}, {1, wire.AdmissionNew, wire.ResourceMemory}} {
		if actual := l.FindLogShortage(test.addedBytes, test.priority); actual != test.expected {
			t.Errorf("FindLogShortage(%d, %d) is %q, expected %q", test.addedBytes, test.priority, actual, test.expected)
		}
	}
}

func TestDescribeLoad(t *testing.T) {
	for _, test := range []struct {
		domain   Domain
		expected wire.Load
	}{
		{Domain{}, wire.Load{Generating: 5, FreeSlots: 1}},
		{newPeer(1).Domain, wire.Load{Generating: 5, FreeSlots: 1, SharedBlocks: 4}},
		{newPeer(2).Domain, wire.Load{Generating: 5, FreeSlots: 5, SharedBlocks: 5}},
		{newPeer(1).Domain, wire.Load{Generating: 6, SharedBlocks: 4, Flags: wire.LoadFull}},
		{newPeer(1).Domain, wire.Load{Generating: 7, FreeSlots: -1, SharedBlocks: 4, Flags: wire.LoadFull | wire.LoadOvercommitted}},
		{newPeer(2).Domain, wire.Load{Generating: 7, FreeSlots: 3, SharedBlocks: 7, Flags: wire.LoadFull}},
	} {
		l := newLoadedLedger(newCapacity(), map[Usage]int{newTurn(wire.RoleOwner, 2): test.expected.Generating, newTurn(wire.RoleBuddy, 1): 4, {LogBytes: 1000}: 1})
		test.expected.BuddyCount = 4
		test.expected.FreeBlocks = 900
		if test.domain != (Domain{}) {
			test.expected.ReservedBlocks = 100
		}
		if actual := l.DescribeLoad(test.domain); actual != test.expected {
			t.Errorf("the load for %+v is %+v, expected %+v", test.domain, actual, test.expected)
		}
	}
}

func generateUsage(random *rand.Rand) Usage {
	var usage Usage
	if random.IntN(5) > 0 {
		usage = newTurn([]wire.Role{wire.RoleOwner, wire.RoleBuddy}[random.IntN(2)], 1+random.IntN(6))
		usage.Streams = min(random.IntN(4), 1)
		usage.Blocks += random.IntN(5)
	}
	if usage.Role == wire.RoleOwner {
		usage.Standby = wire.MemberID(random.IntN(7))
	}
	usage.LogBytes = random.Int64N(200)
	usage.GrowthBytes = random.Int64N(120)
	return usage
}

// sumUsages returns the Share of the usages that matches selects.
func sumUsages(usages []Usage, matches func(Usage) bool) (share Share) {
	for _, usage := range usages {
		if matches(usage) {
			share.Streams += usage.Streams
			share.Blocks += usage.Blocks
		}
	}
	return share
}

// FuzzLedger checks that the sums equal a recount, and that admitted turns leave the slots
// for a takeover from any one rack.
func FuzzLedger(f *testing.F) {
	for seed := range uint64(10) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := NewLedger(newCapacity())
		usages := make([]Usage, 30)
		for range 500 {
			priority := []wire.AdmissionPriority{wire.AdmissionNew, wire.AdmissionTurn}[random.IntN(2)]
			claimUsage(l, &usages[random.IntN(len(usages))], generateUsage(random), priority)
			requireRecount(t, l, usages)
			if count := l.GetTotals().Owned.Streams + l.CountInheritable(); count > l.GetStreamLimit() || l.GetReservedBytes() > l.GetMemoryLimit() {
				t.Fatalf("a takeover would need %d of %d slots, and %d of %d bytes are reserved", count, l.GetStreamLimit(), l.GetReservedBytes(), l.GetMemoryLimit())
			}
		}
		for index := range usages {
			l.UpdateUsage(&usages[index], new(Usage))
		}
		if l.GetReservedBytes() != 0 || l.idleCount != 0 || len(l.peers)+len(l.domains) > 0 {
			t.Fatalf("a ledger without sessions is %+v", l)
		}
	})
}

func requireRecount(t *testing.T, l *Ledger, usages []Usage) {
	sumTotals := func(matches func(Peer) bool) Totals {
		return Totals{
			Owned:      sumUsages(usages, func(u Usage) bool { return u.Role == wire.RoleOwner && matches(u.Peers[0]) }),
			BuddyCount: sumUsages(usages, func(u Usage) bool { return u.Role == wire.RoleBuddy && matches(u.Peers[0]) }),
		}
	}
	inheritable := 0
	for id := 1; id <= 6; id++ {
		peer := newPeer(id)
		ofPeer := sumTotals(func(other Peer) bool { return other == peer })
		ofPeer.StandbyCount = sumUsages(usages, func(u Usage) bool { return u.Standby == peer.ID })
		ofDomain := sumTotals(func(other Peer) bool { return other.Domain == peer.Domain })
		inheritable = max(inheritable, ofDomain.BuddyCount.Streams)
		if l.GetPeerTotals(peer.ID) != ofPeer || l.GetDomainTotals(peer.Domain) != ofDomain {
			t.Fatalf("%+v has totals %+v and %+v, expected %+v and %+v", peer, l.GetPeerTotals(peer.ID), l.GetDomainTotals(peer.Domain), ofPeer, ofDomain)
		}
	}
	if expected := sumTotals(func(Peer) bool { return true }); l.GetTotals() != expected || l.CountInheritable() != inheritable {
		t.Fatalf("totals are %+v with %d inheritable turns, expected %+v and %d", l.GetTotals(), l.CountInheritable(), expected, inheritable)
	}
}
