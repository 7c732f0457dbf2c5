package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	slotCount     = 120
	sessionBlocks = 10
	memoryBlocks  = 100000
)

// fixture is a Planner on rack a, and its view of the other nodes.
type fixture struct {
	*Planner
	nodes    map[wire.MemberID]*Node
	sessions []Session
	usages   map[wire.UID]*admission.Usage
}

// newFixture has an idle node for each letter of racks, with IDs from 1.
func newFixture(seed uint64, racks string) *fixture {
	f := &fixture{nodes: map[wire.MemberID]*Node{}, usages: map[wire.UID]*admission.Usage{}}
	var members []*wire.Member
	for index, letter := range racks {
		member := &wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindNode, Name: fmt.Sprint("node-", seed, "-", index), Rack: string(letter)}
		members = append(members, member)
		f.nodes[member.ID] = &Node{
			Peer: admission.Peer{ID: member.ID, Domain: admission.Domain{Rack: member.Rack}}, Member: member, Rack: member.Rack,
			Load: &wire.Load{FreeSlots: slotCount, FreeBlocks: memoryBlocks}, IsUsable: true, IsReliable: true, IsLoadCurrent: true,
		}
	}
	self := wire.Member{ID: 100, Name: "self", Rack: "a"}
	f.Planner = New(Config{
		Self: self, BuddyCount: 1, BudgetBlocks: 2000, MemoryBlocks: memoryBlocks, Random: rand.New(rand.NewPCG(seed, 0)),
		Ledger:       admission.NewLedger(admission.Capacity{Slots: slotCount, LinkStreams: 1000, BuddyCount: 1}),
		DescribeNode: func(id wire.MemberID) Node { return *f.nodes[id] },
	})
	f.SetPeers(placement.SelectPeerSet(&self, members, 96))
	return f
}

// addTurns adds count running sessions that the node owns with peer as buddy, or backs for peer.
func (f *fixture) addTurns(count int, role wire.Role, peer, standby wire.MemberID) {
	for range count {
		uid := wire.UID(len(f.usages) + 1)
		f.usages[uid] = new(admission.Usage)
		f.config.Ledger.UpdateUsage(f.usages[uid], &admission.Usage{Role: role, Streams: 1, Blocks: sessionBlocks, Peers: [3]admission.Peer{f.nodes[peer].Peer}, Standby: standby})
		if role == wire.RoleOwner {
			f.sessions = append(f.sessions, Session{UID: uid, Blocks: sessionBlocks, Streams: 1, Buddies: []Copy{{ID: peer, IsComplete: true}}, Standby: Copy{ID: standby}})
		}
	}
}

// conditions maps node IDs to keys of conditionSetters.
type conditions map[wire.MemberID]string

var conditionSetters = map[string]func(*Node){
	"suspected":  func(n *Node) { n.IsUsable = false },
	"unreliable": func(n *Node) { n.IsReliable = false },
	"recovered": func(n *Node) {
		n.IsReliable = false
		n.HasRecovered = true
	},
	"ended": func(n *Node) {
		n.IsUsable = false
		n.HasEnded = true
	},
	"draining": func(n *Node) {
		n.IsUsable = false
		n.Load.Flags = wire.LoadDraining
	},
	"leaving": func(n *Node) {
		n.IsUsable = false
		n.Load.Flags = wire.LoadDraining | wire.LoadLeaving
	},
	"full": func(n *Node) { n.Load.Flags = wire.LoadFull },
	"overcommitted": func(n *Node) {
		*n.Load = wire.Load{Flags: wire.LoadFull | wire.LoadOvercommitted, Generating: n.Load.Generating, FreeSlots: -1}
	},
	"degraded":     func(n *Node) { n.IsDegraded = true },
	"no slots":     func(n *Node) { n.Load.FreeSlots = 0 },
	"no memory":    func(n *Node) { n.Load.FreeBlocks = 0 },
	"other engine": func(n *Node) { n.HasOtherEngine = true },
}

func (f *fixture) setConditions(c conditions) {
	for id, name := range c {
		conditionSetters[name](f.nodes[id])
	}
}

func TestSelectFollower(t *testing.T) {
	type ids = []wire.MemberID
	const repair = wire.AdmissionRepair
	for name, test := range map[string]struct {
		racks      string
		conditions conditions
		search     Search
		isStandby  bool
		expected   wire.MemberID
	}{
		"another rack":                           {racks: "aab", expected: 3},
		"a third rack for the second buddy":      {racks: "bbc", search: Search{Buddies: ids{1}}, expected: 3},
		"no excluded or unusable node":           {racks: "bcd", conditions: conditions{2: "suspected"}, search: Search{Excluded: ids{1}, Holders: ids{1, 2}}, expected: 3},
		"a reliable node with memory":            {racks: "bcd", conditions: conditions{1: "unreliable", 2: "no memory"}, expected: 3},
		"a new session needs a slot":             {racks: "b", conditions: conditions{1: "no slots"}},
		"a repair needs no slot":                 {racks: "b", conditions: conditions{1: "no slots"}, search: Search{Priority: repair}, expected: 1},
		"a new session waits for another rack":   {racks: "ab", conditions: conditions{2: "suspected"}},
		"the only remaining rack":                {racks: "ab", conditions: conditions{2: "ended"}, expected: 1},
		"a repair accepts the own rack":          {racks: "ab", conditions: conditions{2: "suspected"}, search: Search{Priority: repair}, expected: 1},
		"a repair avoids the failed rack":        {racks: "bbc", search: Search{Priority: repair, FailedRack: "b"}, expected: 3},
		"the first holder":                       {racks: "bcde", search: Search{Priority: repair, Holders: ids{3, 1}}, expected: 3},
		"a standby that has recovered":           {racks: "bc", conditions: conditions{1: "recovered"}, search: Search{Priority: repair, Holders: ids{1}}, expected: 1},
		"no other node that has recovered":       {racks: "bc", conditions: conditions{1: "recovered"}, search: Search{Priority: repair, Holders: ids{0, 1}}, expected: 2},
		"no slow standby":                        {racks: "bc", conditions: conditions{1: "unreliable"}, search: Search{Priority: repair, Holders: ids{1}}, expected: 2},
		"another rack before a holder":           {racks: "ab", search: Search{Priority: repair, Holders: ids{1}}, expected: 2},
		"a holder on any rack for a long log":    {racks: "ab", search: Search{Priority: repair, Holders: ids{1}, IsCopyCostly: true}, expected: 1},
		"no other engine":                        {racks: "b", conditions: conditions{1: "other engine"}, search: Search{Priority: repair}},
		"another engine for an idle session":     {racks: "b", conditions: conditions{1: "other engine"}, search: Search{Priority: repair, AllowsOtherEngine: true}, expected: 1},
		"the own rack before another engine":     {racks: "ba", conditions: conditions{1: "other engine"}, search: Search{Priority: repair, AllowsOtherEngine: true}, expected: 2},
		"a standby on a third rack":              {racks: "abbc", search: Search{Buddies: ids{2}}, isStandby: true, expected: 4},
		"a standby with memory":                  {racks: "bcc", conditions: conditions{2: "no memory"}, search: Search{Buddies: ids{1}}, isStandby: true, expected: 3},
		"a standby in a cluster of two racks":    {racks: "ab", search: Search{Buddies: ids{2}}, isStandby: true, expected: 1},
		"a standby with another engine":          {racks: "bc", conditions: conditions{2: "other engine"}, search: Search{Buddies: ids{1}}, isStandby: true, expected: 2},
		"no standby in a cluster of two nodes":   {racks: "b", search: Search{Buddies: ids{1}}, isStandby: true},
		"a former follower stays as the standby": {racks: "bcde", search: Search{Buddies: ids{1}, Holders: ids{0, 3}}, isStandby: true, expected: 3},
	} {
		test.search.Blocks = sessionBlocks
		test.search.Streams = 1
		for seed := range uint64(10) {
			f := newFixture(seed, test.racks)
			f.setConditions(test.conditions)
			if test.expected != 0 {
				// By load alone, the expected node would be the last choice.
				f.addTurns(50, wire.RoleOwner, test.expected, test.expected)
			}
			selectFollower := f.SelectBuddy
			if test.isStandby {
				selectFollower = func(search *Search) wire.MemberID { return f.SelectStandby(*search) }
			}
			actual := selectFollower(&test.search)
			if actual != test.expected {
				t.Errorf("%s, seed %d: node %d is selected, expected %d", name, seed, actual, test.expected)
			}
		}
	}
}

// A successor inherits the sessions of which it is the buddy, and copies them to their standbys.
func TestSessionsAreSpreadOverNodesAndRacks(t *testing.T) {
	const sessionCount, evenShare = 120, 120 / 8
	for seed := range uint64(20) {
		f := newFixture(seed, "abbccddee")
		buddyCounts := map[wire.MemberID]int{}
		standbyCounts := map[wire.MemberID]int{}
		pairCounts := map[[2]wire.MemberID]int{}
		for range sessionCount {
			buddy := f.SelectBuddy(&Search{Blocks: sessionBlocks, Streams: 1})
			standby := f.SelectStandby(Search{Blocks: sessionBlocks, Streams: 1, Buddies: []wire.MemberID{buddy}})
			if buddyRack, standbyRack := f.nodes[buddy].Rack, f.nodes[standby].Rack; buddyRack == "a" || standbyRack == "a" || buddyRack == standbyRack {
				t.Fatalf("seed %d: a session is on the racks a, %s and %s", seed, buddyRack, standbyRack)
			}
			f.addTurns(1, wire.RoleOwner, buddy, standby)
			// Both copies complete before the next session.
			f.nodes[buddy].Load.MissingBlocks = 0
			f.nodes[standby].Load.MissingBlocks = 0
			buddyCounts[buddy]++
			standbyCounts[standby]++
			pairCounts[[2]wire.MemberID{buddy, standby}]++
		}
		for _, counts := range []map[wire.MemberID]int{buddyCounts, standbyCounts} {
			if slices.Max(slices.Collect(maps.Values(counts))) > evenShare*4/3 {
				t.Fatalf("seed %d: buddies have %v sessions and standbys %v, expected about %d each", seed, buddyCounts, standbyCounts, evenShare)
			}
		}
		if len(pairCounts) < 3*len(buddyCounts) {
			t.Fatalf("seed %d: the pairs of buddy and standby are %v, expected a mean of at least 3 for each buddy", seed, pairCounts)
		}
	}
}

// Every partner in use costs frames, and every partner less enlarges a successor's share.
func TestSmallSessionsUseFewPartners(t *testing.T) {
	f := newFixture(1, strings.Repeat("bcde", 10))
	buddies := map[wire.MemberID]bool{}
	for range slotCount {
		buddy := f.SelectBuddy(&Search{Blocks: sessionBlocks, Streams: 1})
		f.addTurns(1, wire.RoleOwner, buddy, 0)
		buddies[buddy] = true
	}
	if len(buddies) != minActiveWidth {
		t.Fatalf("%d partners are buddies, expected %d", len(buddies), minActiveWidth)
	}
}

func TestPlanMove(t *testing.T) {
	const repair, turn = wire.AdmissionRepair, wire.AdmissionTurn
	complete := []Copy{{ID: 1, IsComplete: true}}
	repairing := []Copy{{ID: 1, IsRepairing: true}}
	standby := Copy{ID: 2, IsComplete: true}
	for name, test := range map[string]struct {
		racks      string
		conditions conditions
		session    Session
		// expected is zero if the move has no target.
		expected Move
		isNeeded bool
	}{
		"healthy members":              {racks: "bc", session: Session{Buddies: complete, Standby: standby}},
		"a drain waits for the blocks": {racks: "bc", session: Session{Buddies: repairing, Evacuation: ReasonDrain}, isNeeded: true},
		"no replacement":               {racks: "b", conditions: conditions{1: "draining"}, session: Session{Buddies: complete}, isNeeded: true},
		"a full owner first replaces its full buddy": {
			racks: "bc", conditions: conditions{1: "full"}, session: Session{Buddies: complete, FullMember: 100},
			expected: Move{Reason: ReasonRebalance, Target: 2, Replaced: 1, Priority: wire.AdmissionTurn},
		},
		"a refused turn avoids a full standby": {
			racks: "bcd", conditions: conditions{1: "full", 2: "full"}, session: Session{Buddies: complete, Standby: standby, FullMember: 100},
			expected: Move{Reason: ReasonRebalance, Target: 3, Replaced: 1, Priority: turn},
		},
		"all partners of a full owner are full": {
			racks: "bca", conditions: conditions{1: "full", 2: "full"}, session: Session{Buddies: complete, Standby: standby, FullMember: 100},
			expected: Move{Reason: ReasonRebalance, Target: 1, IsHandover: true, Priority: turn},
		},
		"a full node can still back a turn": {
			racks: "bcd", conditions: conditions{2: "overcommitted", 3: "full"}, session: Session{Buddies: complete, Standby: standby, FullMember: 1},
			expected: Move{Reason: ReasonRebalance, Target: 3, Replaced: 1, Priority: turn},
		},
		"no optional unreliable target": {racks: "ab", conditions: conditions{2: "unreliable"}, session: Session{Buddies: complete}, isNeeded: true},
		"a repair precedes the racks":   {racks: "ab", session: Session{Buddies: repairing}},
		"the owner drains": {
			racks: "bc", session: Session{Buddies: complete, Evacuation: ReasonDrain},
			expected: Move{Reason: ReasonDrain, Target: 1, IsHandover: true, Priority: repair},
		},
		"the engine fails during a repair": {
			racks: "bc", session: Session{Buddies: repairing, Evacuation: ReasonEngine, IsUrgent: true},
			expected: Move{Reason: ReasonEngine, Target: 1, IsHandover: true, IsForced: true, Priority: repair},
		},
		"the owner lacks blocks": {
			racks: "bc", session: Session{Buddies: complete, IsRebuilding: true},
			expected: Move{Reason: ReasonCompleteCopy, Target: 1, IsHandover: true, Priority: repair},
		},
		"the owner lacks blocks before the first token": {
			racks: "bc", session: Session{Buddies: complete, IsRebuilding: true, IsStarting: true},
			expected: Move{Reason: ReasonCompleteCopy, Target: 1, IsHandover: true, Priority: wire.AdmissionTurn},
		},
		"the owner lacks blocks at the turn's last attempt": {
			racks: "bc", session: Session{Buddies: complete, IsRebuilding: true, IsLastAttempt: true},
		},
		"the owner is full": {
			racks: "bc", session: Session{Buddies: complete, FullMember: 100},
			expected: Move{Reason: ReasonRebalance, Target: 1, IsHandover: true, Priority: turn},
		},
		"both members drain": {
			racks: "bcde", conditions: conditions{1: "draining"}, session: Session{Buddies: complete, Standby: standby, Evacuation: ReasonDrain},
			expected: Move{Reason: ReasonDrain, Target: 2, Replaced: 1, Priority: repair},
		},
		"the buddy is leaving": {
			racks: "bc", conditions: conditions{1: "leaving"}, session: Session{Buddies: complete},
			expected: Move{Reason: ReasonDrain, Target: 2, Replaced: 1, IsForced: true, Priority: repair},
		},
		"the buddy is unhealthy": {
			racks: "bc", conditions: conditions{1: "suspected", 2: "unreliable"}, session: Session{Buddies: complete},
			expected: Move{Reason: ReasonUnhealthy, Target: 2, Replaced: 1, Priority: repair},
		},
		"the buddy is full": {
			racks: "bc", session: Session{Buddies: complete, FullMember: 1},
			expected: Move{Reason: ReasonRebalance, Target: 2, Replaced: 1, Priority: turn},
		},
		"the buddy has another engine": {
			racks: "bc", conditions: conditions{1: "other engine"}, session: Session{Buddies: complete},
			expected: Move{Reason: ReasonEngineChange, Target: 2, Replaced: 1, Priority: repair},
		},
		"a turn waits for a buddy with the owner's engine": {
			racks: "bc", conditions: conditions{1: "other engine"}, session: Session{Buddies: complete, FullMember: 1},
			expected: Move{Reason: ReasonEngineChange, Target: 2, Replaced: 1, IsAwaited: true, Priority: repair},
		},
		"only the standby is complete": {
			racks: "bcde", session: Session{Buddies: repairing, Standby: standby},
			expected: Move{Reason: ReasonCompleteCopy, Target: 2, Replaced: 1, Priority: repair},
		},
		"the members share a rack": {
			racks: "aba", session: Session{Buddies: complete},
			expected: Move{Reason: ReasonSameRack, Target: 2, Replaced: 1, Priority: turn},
		},
	} {
		f := newFixture(1, test.racks)
		f.setConditions(test.conditions)
		actual, isNeeded := f.PlanMove(&test.session)
		if actual.Target == 0 {
			actual = Move{}
		}
		if actual != test.expected || isNeeded != (test.isNeeded || test.expected.Target != 0) {
			t.Errorf("%s: the move is %+v with isNeeded %t, expected %+v", name, actual, isNeeded, test.expected)
		}
	}
}

func TestIdleSessionAvoidsEvictedStandby(t *testing.T) {
	f := newFixture(1, "bcd")
	f.addTurns(20, wire.RoleOwner, 2, 0)
	f.setConditions(conditions{1: "draining"})
	for streamCount, expected := range []wire.MemberID{3, 2} {
		move, _ := f.PlanMove(&Session{Streams: streamCount, Buddies: []Copy{{ID: 1}}, Standby: Copy{ID: 2}})
		if move.Target != expected {
			t.Errorf("with %d streams the target is %d, expected %d", streamCount, move.Target, expected)
		}
	}
}

// runRebalance applies the planned moves until there are none, and returns them.
func (f *fixture) runRebalance(t *testing.T, activity Activity) (applied []Move) {
	for len(applied) < 1000 {
		moves := f.PlanRebalance(activity, func() []Session { return slices.Clone(f.sessions) })
		if len(moves) == 0 {
			return applied
		}
		for _, move := range moves {
			f.applyMove(move)
		}
		applied = append(applied, moves...)
	}
	t.Fatalf("the moves do not end; the last is %+v", applied[len(applied)-1])
	return nil
}

func (f *fixture) applyMove(move Move) {
	index := slices.IndexFunc(f.sessions, func(session Session) bool { return session.UID == move.UID })
	target := f.nodes[move.Target]
	next := *f.usages[move.UID]
	next.Peers[0] = target.Peer
	if move.IsHandover {
		next.Role = wire.RoleBuddy
		f.sessions = slices.Delete(f.sessions, index, index+1)
		target.Load.BuddyCount--
	} else {
		f.sessions[index].Buddies[0].ID = move.Target
		f.nodes[move.Replaced].Load.BuddyCount--
		target.Load.BuddyCount++
		target.Load.FreeSlots--
	}
	f.config.Ledger.UpdateUsage(f.usages[move.UID], &next)
}

// newLoadedFixture owns ownedCount turns, which the nodes 1 to 3 back. Those and node 4
// each run and back partnerCount turns.
func newLoadedFixture(ownedCount, partnerCount int) *fixture {
	f := newFixture(1, "bcde")
	for id := wire.MemberID(1); id <= 3; id++ {
		f.addTurns(ownedCount/3, wire.RoleOwner, id, 0)
	}
	for _, node := range f.nodes {
		*node.Load = wire.Load{Generating: partnerCount, BuddyCount: partnerCount, FreeSlots: slotCount - partnerCount, FreeBlocks: memoryBlocks}
	}
	return f
}

func TestEvenLoadCausesNoMove(t *testing.T) {
	for _, count := range []int{0, 3, 60, slotCount, 150} {
		moves := newLoadedFixture(count, count).runRebalance(t, Activity{})
		if len(moves) > 0 {
			t.Errorf("%d turns on each node cause the moves %+v", count, moves)
		}
	}
}

func TestOverloadIsShedRegardlessOfOtherMoves(t *testing.T) {
	f := newLoadedFixture(150, 100)
	f.setConditions(conditions{1: "full", 3: "unreliable"})
	moves := f.runRebalance(t, Activity{Moves: maxOptionalMoves, Handovers: 2})
	counts := map[wire.MemberID]int{}
	for _, move := range moves {
		if !move.IsHandover || move.Reason != ReasonOverload {
			t.Fatalf("%+v is not a handover for overload", move)
		}
		counts[move.Target]++
	}
	if expected := (map[wire.MemberID]int{1: 14, 2: 14}); !maps.Equal(counts, expected) {
		t.Fatalf("the buddies take %v sessions, expected %v", counts, expected)
	}
}

func TestEmptyNodeCausesNoMove(t *testing.T) {
	f := newLoadedFixture(90, 90)
	*f.nodes[4].Load = wire.Load{FreeSlots: slotCount, FreeBlocks: memoryBlocks}
	moves := f.runRebalance(t, Activity{})
	if len(moves) > 0 {
		t.Fatalf("an empty node causes the moves %+v", moves)
	}
}

func TestHandoversRestoreTakeoverReserve(t *testing.T) {
	f := newLoadedFixture(90, 70)
	f.addTurns(40, wire.RoleBuddy, 1, 0)
	moves := f.runRebalance(t, Activity{})
	if count := len(f.sessions) + f.config.Ledger.CountInheritable(); count != slotCount || len(moves) != 10 {
		t.Fatalf("a takeover needs %d slots after %d moves, expected %d after 10", count, len(moves), slotCount)
	}
}

func TestOvercommittedBuddyIsReplacedWithoutCopy(t *testing.T) {
	f := newLoadedFixture(90, 90)
	f.addTurns(1, wire.RoleOwner, 2, 4)
	f.setConditions(conditions{2: "overcommitted"})
	listSessions := func() []Session { return slices.Clone(f.sessions) }
	for activity, expected := range map[Activity][]Move{
		{}:                        {{UID: 91, Reason: ReasonRebalance, Target: 4, Replaced: 2, Priority: wire.AdmissionTurn}},
		{Moves: 1, Copies: 1}:     nil,
		{Moves: maxOptionalMoves}: nil,
		{IsBusy: true}:            nil,
	} {
		actual := f.PlanRebalance(activity, listSessions)
		if !slices.Equal(actual, expected) {
			t.Errorf("with %+v the moves are %+v, expected %+v", activity, actual, expected)
		}
	}
}

func TestRebalanceTargetNeedsMemory(t *testing.T) {
	f := newLoadedFixture(90, 90)
	f.setConditions(conditions{2: "overcommitted"})
	*f.nodes[4].Load = wire.Load{FreeSlots: slotCount, FreeBlocks: sessionBlocks - 1}
	moves := f.runRebalance(t, Activity{})
	if len(moves) > 0 {
		t.Fatalf("a node without memory causes the moves %+v", moves)
	}
}

func TestThirdVoterPrecedesRebalanceCopy(t *testing.T) {
	for _, searchFails := range []bool{false, true} {
		f := newLoadedFixture(90, 90)
		f.setConditions(conditions{2: "overcommitted"})
		*f.nodes[4].Load = wire.Load{FreeSlots: slotCount, FreeBlocks: memoryBlocks}
		for index := range f.sessions {
			f.sessions[index].Standby, f.sessions[index].HasNoSpare = Copy{}, searchFails
		}
		moves := f.PlanRebalance(Activity{}, func() []Session { return f.sessions })
		if slices.ContainsFunc(moves, Move.AddsBuddy) != searchFails {
			t.Errorf("with HasNoSpare %t, the moves are %+v", searchFails, moves)
		}
	}
}
