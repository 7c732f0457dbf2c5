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
