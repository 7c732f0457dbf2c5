package restorelimit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/cachelayout"
)

var testRates = Rates{Prefill: 10_000, Import: 1e9}

// newLimit has a budget of 1 s, and blocks of 1,000 bytes a token.
func newLimit(t *testing.T, tokensPerBlock, exportLagTokens int, others ...cachelayout.Group) Limit {
	layout, err := cachelayout.New(append(others, cachelayout.Group{ObjectSize: 1000 * tokensPerBlock, TokensPerObject: tokensPerBlock})...)
	if err != nil {
		t.Fatal(err)
	}
	return New(TakeoverDuration+time.Second, layout, exportLagTokens)
}

func TestComputeLag(t *testing.T) {
	limit := newLimit(t, 16, 0)
	least := Cost{Least: 200 * time.Millisecond, Permitted: 200 * time.Millisecond}
	greedy := Cost{Least: 200 * time.Millisecond, Permitted: 900 * time.Millisecond}
	for name, test := range map[string]struct {
		turn       Turn
		otherCount int
		others     Cost
		expected   int
	}{
		"unknown rates":                 {Turn{ContextTokens: 100_000}, 0, Cost{}, 32},
		"alone":                         {Turn{Rates: testRates}, 0, Cost{}, 32 + 4984},
		"an import takes time":          {Turn{Rates: testRates, ContextTokens: 400_000}, 0, Cost{}, 32 + 2984},
		"an import takes all time":      {Turn{Rates: testRates, ContextTokens: 2_000_000}, 0, Cost{}, 32},
		"a slow link":                   {Turn{Rates: testRates, LinkRate: 1e6, LinkTurnCount: 1}, 0, Cost{}, 32 + 500},
		"a prompt on a slow link":       {Turn{Rates: testRates, LinkRate: 1e5, IsStarting: true, LagTokens: 2000}, 0, Cost{}, 32 + 224},
		"a prompt on a fast link":       {Turn{Rates: testRates, LinkRate: 1e7, LinkTurnCount: 99, IsStarting: true, LagTokens: 2000}, 0, Cost{}, 32 + 2224},
		"an equal part":                 {Turn{Rates: testRates}, 3, least, 32 + 996},
		"others use the spare time":     {Turn{Rates: testRates}, 3, greedy, 32},
		"a stream keeps its lag":        {Turn{Rates: testRates, LagTokens: 3000, PermittedTokens: 5000}, 3, greedy, 3032},
		"but gets no more":              {Turn{Rates: testRates, LagTokens: 5000, PermittedTokens: 5000}, 3, greedy, 5000},
		"an earlier turn keeps its lag": {Turn{Rates: testRates, IsStarting: true, LagTokens: 9000, InputTokens: 8000, PermittedTokens: 5000}, 3, greedy, 1032},
		"a prompt has no lag to retain": {Turn{Rates: testRates, IsStarting: true, LagTokens: 9000, PermittedTokens: 5000}, 3, greedy, 32},
	} {
		if actual := limit.ComputeLag(&test.turn, test.otherCount, test.others); actual < test.expected-1 || actual > test.expected {
			t.Errorf("%s: the lag is %d, expected %d", name, actual, test.expected)
		}
	}
}

// TestAdmittedTurnsStayWithinTheBudget lets turns arrive, end and use all of their lag in a random order.
func TestAdmittedTurnsStayWithinTheBudget(t *testing.T) {
	limit, random := newLimit(t, 16, 0), rand.New(rand.NewPCG(1, 2))
	var turns []*Turn
	sumCosts := func(omitted *Turn) (total Cost) {
		for _, turn := range turns {
			if turn != omitted {
				total.Add(limit.ComputeCost(turn), 1)
			}
		}
		return total
	}
	maxCount := 0
	for range 20_000 {
		switch index := random.IntN(len(turns) + 1); {
		case index == len(turns) || random.IntN(8) == 0:
			turns = append(turns, &Turn{Rates: testRates, ContextTokens: 10_000 + random.IntN(50_000)})
			if !limit.Admits(len(turns), sumCosts(nil)) {
				turns = turns[:len(turns)-1]
			}
		case random.IntN(10) == 0:
			turns = append(turns[:index], turns[index+1:]...)
		default:
			turn := turns[index]
			turn.PermittedTokens = limit.ComputeLag(turn, len(turns)-1, sumCosts(turn))
			turn.LagTokens = turn.PermittedTokens * random.IntN(2)
		}
		// A turn that has caught up may still use one restore point's transit time twice.
		if used := sumCosts(nil).Used; used > limit.Budget+testRates.GetPrefillDuration(len(turns)*limit.MinLagTokens) {
			t.Fatalf("%d turns need %v", len(turns), used)
		}
		maxCount = max(maxCount, len(turns))
	}
	if maxCount < 24 {
		t.Errorf("at most %d turns of 38 ms were admitted into 1 s", maxCount)
	}
}

func TestSnapshotsArriveBeforeTheLagIsUsed(t *testing.T) {
	const interval, exportLagTokens = 1152, 12
	limit := newLimit(t, interval, exportLagTokens, cachelayout.Group{ObjectSize: 450e6, TokensPerObject: interval, Retention: cachelayout.RetainLast})
	for lag := limit.MinLagTokens; lag < 50_000; lag += 37 {
		spacing := limit.GetSnapshotSpacing(lag)
		if spacing%interval != 0 || spacing+exportLagTokens+maxTransitTokens > lag || 2*(spacing+interval) < lag {
			t.Fatalf("a lag of %d tokens has a snapshot every %d", lag, spacing)
		}
	}
}

func TestFirstTokenWaitsForASlowSnapshot(t *testing.T) {
	limit := newLimit(t, 16, 0, cachelayout.Group{ObjectSize: 450e6, TokensPerObject: 16, Retention: cachelayout.RetainLast})
	for linkRate, isWithheld := range map[float64]bool{1e8: true, 4e9: false} {
		turn := Turn{Rates: Rates{Prefill: 10_000}, LagTokens: 1100, IsStarting: true, LinkRate: linkRate}
		if lag := limit.ComputeLag(&turn, 0, Cost{}); (lag <= turn.LagTokens) != isWithheld {
			t.Errorf("the lag is %d at %v bytes a second", lag, linkRate)
		}
	}
}
