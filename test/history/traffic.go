package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// transfer is a number of bytes that a node sent at some time from earliest to latest.
type transfer struct {
	earliest, latest time.Duration
	size             int
}

// findPeakSecond returns the largest number of bytes that were certainly sent within one second.
func findPeakSecond(transfers []transfer) (peak int) {
	type change struct {
		windowStart time.Duration
		size        int
	}
	var changes []change
	for _, item := range transfers {
		if item.latest-item.earliest < time.Second {
			changes = append(changes, change{item.latest - time.Second, item.size}, change{item.earliest, -item.size})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.windowStart, b.windowStart), a.size-b.size) })
	sum := 0
	for _, change := range changes {
		sum += change.size
		peak = max(peak, sum)
	}
	return peak
}

// FindPeakTraffic maps "NODE sent" and "NODE received" to the bytes of the busiest second
// between that node and other nodes.
//
// A proxy forwards in bursts after a partition or when it is short of CPU, so the times are
// the senders'. A frame's header has its own. A block was sent after its request was forwarded.
func (h *History) FindPeakTraffic() map[string]int {
	transfers := map[string][]transfer{}
	addTransfer := func(from, to wire.MemberID, item transfer) {
		if h.Members[from].Kind == wire.KindNode && h.Members[to].Kind == wire.KindNode {
			for _, direction := range []string{h.getName(from) + " sent", h.getName(to) + " received"} {
				transfers[direction] = append(transfers[direction], item)
			}
		}
	}
	clockOffsets := h.estimateClockOffsets()
	for _, frame := range h.Frames {
		sentAt := frame.SenderTime + clockOffsets[frame.From]
		addTransfer(frame.From, frame.To, transfer{sentAt, sentAt, frame.Size})
	}

	type ticketKey struct {
		requester wire.MemberID
		ticket    uint64
	}
	requestTimes := map[ticketKey]time.Duration{}
	for _, message := range slices.Backward(h.Messages) {
		if fetch, isFetch := message.Body.(*wire.Fetch); isFetch {
			requestTimes[ticketKey{message.From, fetch.Ticket}] = message.Time
		}
	}
	for _, block := range h.Blocks {
		requestedAt := cmp.Or(requestTimes[ticketKey{block.To, block.Header.Ticket}], block.Time)
		addTransfer(block.From, block.To, transfer{requestedAt, block.Time, block.Size})
	}

	peaks := map[string]int{}
	for direction, list := range transfers {
		peaks[direction] = findPeakSecond(list)
	}
	return peaks
}

// estimateClockOffsets returns the History's time less each member's, from its fastest frame.
func (h *History) estimateClockOffsets() map[wire.MemberID]time.Duration {
	offsets := map[wire.MemberID]time.Duration{}
	for _, frame := range h.Frames {
		if offset, exists := offsets[frame.From]; !exists || frame.Time-frame.SenderTime < offset {
			offsets[frame.From] = frame.Time - frame.SenderTime
		}
	}
	return offsets
}
