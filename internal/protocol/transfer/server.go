package transfer

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// queueTimeout is how long a request waits for the budget before it is refused. Its
// sender has reserved budget for the answer, which another source could use.
const queueTimeout = 200 * time.Millisecond

// Request is a peer's Fetch.
type Request struct {
	wire.Fetch
	From wire.MemberID
	// backlog is the number of blocks that From has yet to receive from all its sources.
	backlog   int
	expiresAt clock.Monotonic
}

// Server paces the answers to peers' requests.
type Server struct {
	bucket
	// admittedBytes have passed AdmitBytes since the last ServeRequests, and are not charged yet.
	admittedBytes int
	queues        [wire.TransferPriorityCount][]Request
}

// NewServer returns a Server whose bucket is full.
func NewServer(budget Budget) *Server { return &Server{bucket: bucket{budget: budget}} }

// HandleFetch queues a request, shortened to the largest size. Its sender made it after
// the local time requestedAfter.
func (s *Server) HandleFetch(now, requestedAfter clock.Monotonic, from wire.MemberID, backlog int, fetch wire.Fetch) {
	fetch.Count = min(fetch.Count, s.budget.getRequestBytes(fetch.Priority)/s.getUnitSize(&fetch))
	// After requestTimeout, the sender no longer has budget reserved for the answer.
	expiresAt := min(now.Add(queueTimeout), requestedAfter.Add(requestTimeout))
	class := getClass(fetch.Priority)
	request, queue := Request{fetch, from, backlog, expiresAt}, s.queues[class]
	index := len(queue)
	for index > 0 && request.precedes(&queue[index-1]) {
		index--
	}
	s.queues[class] = slices.Insert(queue, index, request)
}

// precedes lets the repair with the larger backlog go first, because the node that has the
// most to receive decides when the last session is protected again. A request that has used
// half of queueTimeout is not passed, so that none is refused for this order.
func (r *Request) precedes(other *Request) bool {
	areRepairs := r.Priority == wire.TransferRepair && other.Priority == wire.TransferRepair
	return areRepairs && r.From != other.From && r.backlog > other.backlog && r.expiresAt.Sub(other.expiresAt) < queueTimeout/2
}

func (s *Server) getUnitSize(fetch *wire.Fetch) int {
	if fetch.Object == wire.ObjectBlocks {
		return s.budget.BlockBytes
	}
	return 1
}

// ServeRequests calls answer for the requests that fit into the budget, by class and
// then in order, and with Count 0 for those that have expired. The caller charges what it
// sends before the next call. ServeRequests returns when to continue.
func (s *Server) ServeRequests(now clock.Monotonic, answer func(*Request)) clock.Monotonic {
	s.admittedBytes = 0
	next := clock.Monotonic(clock.Never)
	balance := s.getBalance(now)
	for priority := range s.queues {
		queue := s.queues[priority]
		servedCount := 0
		for ; servedCount < len(queue); servedCount++ {
			request := &queue[servedCount]
			if now >= request.expiresAt {
				request.Count = 0
			}
			size := float64(request.Count * s.getUnitSize(&request.Fetch))
			missingBytes := size + s.budget.floors[priority] - balance
			if size > 0 && (missingBytes > 0 || next != clock.Never) {
				next = min(next, s.getRefillTime(now, missingBytes), request.expiresAt)
				break
			}
			balance -= size
			answer(request)
		}
		s.queues[priority] = queue[:copy(queue, queue[servedCount:])]
	}
	return next
}

// AdmitBytes returns how many of size bytes that nobody has requested fit into the budget. The
// receiver has reserved nothing for them, and counts them only on arrival. Together with the
// unechoedBytes in transit, they therefore stay within what its copies leave.
func (s *Server) AdmitBytes(now clock.Monotonic, size, unechoedBytes int) int {
	available := int(s.getBalance(now)-s.budget.floors[wire.TransferTail]) - s.admittedBytes
	window := int(s.budget.floors[wire.TransferInput]) - unechoedBytes
	count := max(min(available, window, size), 0)
	if count < min(size, s.budget.PushBytes) {
		return 0 // its header would be a large part of it
	}
	s.admittedBytes += count
	return count
}
