package transfer

import (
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
		f := NewFetcher(NewBudget(125e6, 64<<10), sampleNoDelay)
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
		f := NewFetcher(NewBudget(125e6, blockSize), sampleNoDelay)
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
		f := NewFetcher(NewBudget(125e6, 256), sampleNoDelay)
		for source := range wire.MemberID(8) {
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

// TestSlowConnectionGetsNoRepetition delivers 1 MB/s, at which two full requests take over requestTimeout.
func TestSlowConnectionGetsNoRepetition(t *testing.T) {
	const source, blockInterval, lostTicket = 2, 65 * time.Millisecond, 7
	budget := NewBudget(125e6, 64<<10)
	f := NewFetcher(budget, sampleNoDelay)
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

func sampleNoDelay(wire.MemberID) time.Duration { return 0 }

func TestQueueingDelaySlowsOnlyCopiesFromItsSource(t *testing.T) {
	const congestedSource, otherSource = 2, 3
	delay := 4 * targetDelay
	f := NewFetcher(NewBudget(125e6, 64<<10), func(source wire.MemberID) time.Duration {
		if source == congestedSource {
			return delay
		}
		return 0
	})
	copied, urgent, other := Demand{1, congestedSource, wire.TransferStandby}, Demand{2, congestedSource, wire.TransferLive}, Demand{3, otherSource, wire.TransferStandby}
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	countRequests := func(duration time.Duration) map[Demand]int {
		counts := map[Demand]int{}
		for range duration / (100 * time.Millisecond) {
			now = clock.Time{Monotonic: now.Monotonic.Add(100 * time.Millisecond), Running: now.Running.Add(100 * time.Millisecond)}
			answered := map[Demand]uint64{}
			for _, demand := range []Demand{copied, urgent, other} {
				f.AddDemand(demand)
			}
			f.SendRequests(now, func(demand Demand, ticket uint64, maxBytes int) (wire.Object, int) {
				if answered[demand] != 0 {
					return wire.ObjectBlocks, 0
				}
				answered[demand] = ticket
				return wire.ObjectBlocks, maxBytes
			})
			for demand, ticket := range answered {
				counts[demand]++
				f.HandleAnswer(now.Running, demand.Source, wire.ObjectBlocks, ticket, 1, true)
			}
			f.ExpireRequests(now.Running)
		}
		return counts
	}
	if counts := countRequests(5 * time.Second); counts[copied] > 10 || counts[urgent] != 50 || counts[other] != 50 {
		t.Errorf("with a delay of %v the requests are %v, expected at most 10 for %v and 50 for the others", delay, counts, copied)
	}
	delay = 0
	countRequests(8 * time.Second)
	if counts := countRequests(time.Second); counts[copied] != 10 || len(f.controls) > 0 {
		t.Errorf("after the congestion there are %d requests and %d controls, expected 10 and 0", counts[copied], len(f.controls))
	}
}
