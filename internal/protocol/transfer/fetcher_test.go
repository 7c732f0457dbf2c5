package transfer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestOnlyDataFromSourceContinuesDemand(t *testing.T) {
	const source = 2
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	for name, test := range map[string]struct {
		from                 wire.MemberID
		byteCount            int
		isPending, continues bool
	}{
		"data":         {from: source, byteCount: 1, continues: true},
		"refusal":      {from: source},
		"another node": {from: 3, byteCount: 1, isPending: true},
	} {
		var tickets []uint64
		sendFetch := func(_ Demand, ticket uint64, maxBytes int) (wire.Object, int) {
			tickets = append(tickets, ticket)
			return wire.ObjectLog, maxBytes
		}
		f := NewFetcher(NewBudget(125e6, 64<<10))
		f.AddDemand(Demand{UID: 1, Source: source, Priority: wire.TransferRepair})
		f.SendRequests(now, sendFetch)
		firstTicket := tickets[0]
		for _, ticket := range tickets {
			f.HandleAnswer(now.Running, test.from, wire.ObjectLog, ticket, test.byteCount, true)
		}
		tickets = nil
		f.SendRequests(now, sendFetch)
		if f.IsPending(firstTicket) != test.isPending || (len(tickets) > 0) != test.continues {
			t.Errorf("%s: IsPending is %t and %d requests follow, expected %+v", name, f.IsPending(firstTicket), len(tickets), test)
		}
	}
}

func TestPausedStreamGetsLogInOneRoundTrip(t *testing.T) {
	const logBytes = 1e6
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	for _, blockSize := range []int{16, 64 << 10} {
		requestedBytes := 0
		f := NewFetcher(NewBudget(125e6, blockSize))
		f.AddDemand(Demand{UID: 1, Source: 2, Priority: wire.TransferTail})
		f.SendRequests(now, func(_ Demand, _ uint64, maxBytes int) (wire.Object, int) {
			requestedBytes += maxBytes
			return wire.ObjectLog, maxBytes
		})
		if requestedBytes < logBytes {
			t.Errorf("blockSize %d: requestedBytes is %d, expected at least %.0f", blockSize, requestedBytes, logBytes)
		}
	}
}

func TestFewLogsAreCopiedAtOnce(t *testing.T) {
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	for priority, expected := range map[wire.TransferPriority][]wire.MemberID{wire.TransferLog: {0, 1, 2, 3}, wire.TransferRepair: {0, 0, 1, 1}} {
		f := NewFetcher(NewBudget(125e6, 256))
		for source := range wire.MemberID(8) {
			f.windows[source] = copyWindow{doublingCount: 8}
			f.AddDemand(Demand{UID: wire.UID(source), Source: source, Priority: priority})
		}
		var sources []wire.MemberID
		f.SendRequests(now, func(demand Demand, _ uint64, maxBytes int) (wire.Object, int) {
			sources = append(sources, demand.Source)
			return wire.ObjectLog, maxBytes
		})
		if !slices.Equal(sources, expected) {
			t.Errorf("priority %v: requests went to %v, expected %v", priority, sources, expected)
		}
	}
}

func TestLogCopyDoesNotWaitForBlocksFromItsSource(t *testing.T) {
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	f := NewFetcher(NewBudget(125e6, 256))
	f.AddDemand(Demand{UID: 1, Source: 2, Priority: wire.TransferRepair})
	f.AddDemand(Demand{UID: 2, Source: 2, Priority: wire.TransferRepair, IsLogCopy: true})
	var uids []wire.UID
	f.SendRequests(now, func(demand Demand, _ uint64, maxBytes int) (wire.Object, int) {
		uids = append(uids, demand.UID)
		return wire.ObjectBlocks, maxBytes
	})
	if !slices.Contains(uids, 2) {
		t.Errorf("the requests are for the sessions %v, expected 2 among them", uids)
	}
}

// TestSlowConnectionGetsNoRepetition delivers 1 MB/s, at which two full requests take over requestTimeout.
func TestSlowConnectionGetsNoRepetition(t *testing.T) {
	const source, blockInterval, lostTicket = 2, 65 * time.Millisecond, 7
	budget := NewBudget(125e6, 64<<10)
	f := NewFetcher(budget)
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	var backlog []uint64 // the ticket of each block in transit
	for range 200 {
		f.AddDemand(Demand{UID: 1, Source: source, Priority: wire.TransferInput})
		f.SendRequests(now, func(_ Demand, ticket uint64, maxBytes int) (wire.Object, int) {
			if ticket != lostTicket {
				backlog = append(backlog, slices.Repeat([]uint64{ticket}, maxBytes/budget.BlockBytes)...)
			}
			return wire.ObjectBlocks, maxBytes
		})
		now = clock.Time{Monotonic: now.Monotonic.Add(blockInterval), Running: now.Running.Add(blockInterval)}
		f.ExpireRequests(now.Running)
		ticket := backlog[0]
		backlog = backlog[1:]
		if !f.IsPending(ticket) {
			t.Fatalf("ticket %d has expired with %d blocks in transit", ticket, len(backlog))
		}
		f.HandleAnswer(now.Running, source, wire.ObjectBlocks, ticket, budget.BlockBytes, !slices.Contains(backlog, ticket))
	}
	if f.IsPending(lostTicket) {
		t.Error("the lost request has not expired")
	}
}

// TestCopyFillsBudgetOfLongFastPath copies from one source for a second, at 400 Gbit/s.
func TestCopyFillsBudgetOfLongFastPath(t *testing.T) {
	const source, step, rampDuration = 2, 100 * time.Microsecond, 400 * time.Millisecond
	type answer struct {
		ticket    uint64
		size      int
		arrivesAt clock.Running
	}
	budget := NewBudget(5e9, 64<<10)
	for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		f, copiedBytes := NewFetcher(budget), 0
		f.AddDemand(Demand{UID: 1, Source: source, Priority: wire.TransferRepair})
		var answers []answer
		for elapsed := time.Duration(0); elapsed < rampDuration+time.Second; elapsed += step {
			now := clock.Time{Monotonic: clock.Monotonic(time.Hour + elapsed), Running: clock.Running(time.Hour + elapsed)}
			for ; len(answers) > 0 && answers[0].arrivesAt <= now.Running; answers = answers[1:] {
				f.ChargeMessage(now.Monotonic, answers[0].size)
				f.HandleAnswer(now.Running, source, wire.ObjectBlocks, answers[0].ticket, answers[0].size, true)
				if elapsed >= rampDuration {
					copiedBytes += answers[0].size
				}
			}
			f.SendRequests(now, func(_ Demand, ticket uint64, maxBytes int) (wire.Object, int) {
				answers = append(answers, answer{ticket, maxBytes, now.Running.Add(roundTrip)})
				return wire.ObjectBlocks, maxBytes
			})
		}
		if share := float64(copiedBytes) / budget.Rate; share < 0.9 || share > 1.05 {
			t.Errorf("roundTrip %v: the copy used %.2f of the budget after %v, expected about all", roundTrip, share, rampDuration)
		}
	}
}

func TestNewBlocksOfSeveralStandbysShareARoundTrip(t *testing.T) {
	const sessionCount = 8
	budget := NewBudget(125e6, 256)
	f, isRequested := NewFetcher(budget), map[wire.UID]bool{}
	for uid := range wire.UID(sessionCount) {
		f.AddDemand(Demand{UID: uid, Source: 2, Priority: wire.TransferStandby})
	}
	f.SendRequests(clock.Time{Monotonic: clock.Monotonic(time.Hour)}, func(demand Demand, _ uint64, _ int) (wire.Object, int) {
		if isRequested[demand.UID] {
			return wire.ObjectBlocks, 0
		}
		isRequested[demand.UID] = true
		return wire.ObjectBlocks, budget.BlockBytes
	})
	if len(isRequested) != sessionCount {
		t.Errorf("%d sessions have a request, expected %d", len(isRequested), sessionCount)
	}
}

// TestCopiesFollowTheDelayOfTheirSource has a round trip above targetDelay, which alone must not limit a copy.
func TestCopiesFollowTheDelayOfTheirSource(t *testing.T) {
	const congestedSource, otherSource, roundTrip = 2, 3, 2 * targetDelay
	budget := NewBudget(125e6, 16<<10)
	f := NewFetcher(budget)
	copied, urgent, other := Demand{1, congestedSource, wire.TransferStandby, false}, Demand{2, congestedSource, wire.TransferLive, false}, Demand{3, otherSource, wire.TransferStandby, false}
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	// requestSizes makes one request for each demand in each of roundCount rounds, and returns the sizes of the last.
	requestSizes := func(roundCount int, queueingDelay time.Duration) map[Demand]int {
		sizes := map[Demand]int{}
		for range roundCount {
			tickets := map[Demand]uint64{}
			for _, demand := range []Demand{copied, urgent, other} {
				f.AddDemand(demand)
			}
			f.SendRequests(now, func(demand Demand, ticket uint64, maxBytes int) (wire.Object, int) {
				if tickets[demand] != 0 {
					return wire.ObjectBlocks, 0
				}
				tickets[demand], sizes[demand] = ticket, maxBytes
				return wire.ObjectBlocks, maxBytes
			})
			for demand, ticket := range tickets {
				answeredAt := now.Running.Add(roundTrip)
				if demand.Source == congestedSource {
					answeredAt = answeredAt.Add(queueingDelay)
				}
				f.HandleAnswer(answeredAt, demand.Source, wire.ObjectBlocks, ticket, sizes[demand], true)
			}
			now = clock.Time{Monotonic: now.Monotonic.Add(4 * roundTrip), Running: now.Running.Add(4 * roundTrip)}
			f.ExpireRequests(now.Running)
		}
		return sizes
	}
	small, full := budget.BlockBytes, budget.RequestBytes
	for _, step := range []struct {
		name                  string
		roundCount            int
		queueingDelay         time.Duration
		copiedSize, otherSize int
	}{{"start", 1, 0, small, small}, {"timely answers", 8, 0, full, full}, {"late answers", 8, 2 * targetDelay, small, full}, {"recovery", 8, 0, full, full}} {
		expected := map[Demand]int{copied: step.copiedSize, urgent: full, other: step.otherSize}
		if actual := requestSizes(step.roundCount, step.queueingDelay); !maps.Equal(actual, expected) {
			t.Errorf("%s: the sizes are %v, expected %v", step.name, actual, expected)
		}
	}
	if f.ExpireRequests(now.Running.Add(windowIdleTimeout)); len(f.windows) > 0 {
		t.Errorf("the windows %v outlast windowIdleTimeout", f.windows)
	}
}
