package planner

import (
	"cmp"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestListNextBuddies(t *testing.T) {
	type ids = []wire.MemberID
	const self, buddy, standby, spare, learner = 100, 1, 2, 3, 4
	keepsBuddy := Move{Reason: ReasonStandby, Target: buddy}
	exchange := Move{Reason: ReasonDrain, Target: standby, Replaced: buddy}
	for name, test := range map[string]struct {
		racks                 string
		conditions            conditions
		hasSpare, searchFails bool
		move                  Move
		expected              ids
	}{
		"a healthy standby stays":                 {hasSpare: true, move: keepsBuddy, expected: ids{buddy, standby}},
		"a third rack replaces a shared one":      {racks: "bbde", hasSpare: true, move: keepsBuddy, expected: ids{buddy, spare}},
		"a spare on the owner's rack stays spare": {racks: "bbae", hasSpare: true, move: keepsBuddy, expected: ids{buddy, standby}},
		"a draining standby waits for the spare":  {conditions: conditions{standby: "draining"}, move: keepsBuddy, expected: ids{buddy, standby}},
		"the spare replaces it":                   {conditions: conditions{standby: "draining"}, hasSpare: true, move: keepsBuddy, expected: ids{buddy, spare}},
		"no spare exists":                         {conditions: conditions{standby: "draining"}, searchFails: true, move: keepsBuddy, expected: ids{buddy}},
		"a leaving standby cannot wait":           {conditions: conditions{standby: "leaving"}, move: keepsBuddy, expected: ids{buddy}},
		"a degraded standby delays tokens":        {conditions: conditions{standby: "degraded"}, move: keepsBuddy, expected: ids{buddy}},
		"a draining buddy keeps its vote":         {conditions: conditions{buddy: "draining"}, move: exchange, expected: ids{standby, buddy}},
		"one swap replaces both":                  {conditions: conditions{buddy: "draining"}, hasSpare: true, move: exchange, expected: ids{standby, spare}},
		"an unhealthy buddy loses its vote":       {move: Move{Reason: ReasonUnhealthy, Target: standby, Replaced: buddy}, expected: ids{standby}},
		"a new buddy keeps the standby":           {move: Move{Reason: ReasonRebalance, Target: learner, Replaced: buddy}, expected: ids{learner, standby}},
		"a handover keeps all voters":             {move: Move{Target: buddy, IsHandover: true}, expected: ids{self, standby}},
	} {
		f := newFixture(1, cmp.Or(test.racks, "bcde"))
		f.setConditions(test.conditions)
		session := Session{Buddies: []Copy{{ID: buddy}}, Standby: Copy{ID: standby}, Spare: Copy{ID: spare}, IsSpareReady: test.hasSpare, HasNoSpare: test.searchFails}
		if actual := f.ListNextBuddies(&session, test.move); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the followers are %v, expected %v", name, actual, test.expected)
		}
		isNeeded := !slices.Equal(test.expected, ids{buddy, standby})
		if move := f.PlanStandbyMove(&session); test.move == keepsBuddy && (move.Target != 0) != isNeeded {
			t.Errorf("%s: the move is %+v, expected one: %t", name, move, isNeeded)
		}
	}
}

// TestThirdVoterPrecedesMemoryMove has a buddy without memory, whose replacement needs all blocks.
func TestThirdVoterPrecedesMemoryMove(t *testing.T) {
	for _, searchFails := range []bool{false, true} {
		f := newFixture(1, "bcde")
		f.nodes[1].Load.Flags = wire.LoadMemoryExceeded
		session := Session{Streams: 1, Buddies: []Copy{{ID: 1}}, HasNoSpare: searchFails}
		if move, _ := f.PlanMove(&session); (move.Reason == ReasonMemory) != searchFails {
			t.Errorf("with HasNoSpare %t, the move is %+v", searchFails, move)
		}
	}
}
