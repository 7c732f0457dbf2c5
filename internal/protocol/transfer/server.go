package transfer

import (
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
	From      wire.MemberID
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

// HandleFetch queues a request, shortened to Budget.RequestBytes. Its sender made it after
// the local time requestedAfter.
func (s *Server) HandleFetch(now, requestedAfter clock.Monotonic, from wire.MemberID, fetch wire.Fetch) {
	fetch.Count = min(fetch.Count, s.budget.RequestBytes/s.getUnitSize(&fetch))
	// After requestTimeout, the sender no longer has budget reserved for the answer.
	expiresAt := min(now.Add(queueTimeout), requestedAfter.Add(requestTimeout))
	class := getClass(fetch.Priority)
	s.queues[class] = append(s.queues[class], Request{fetch, from, expiresAt})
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
// receiver has reserved nothing for them, so they stay within what its copies leave.
func (s *Server) AdmitBytes(now clock.Monotonic, size int) int {
	available := min(s.getBalance(now)-s.budget.floors[wire.TransferTail], s.budget.floors[wire.TransferInput])
	count := min(max(int(available)-s.admittedBytes, 0), size)
	if count < min(size, s.budget.PushBytes) {
		return 0 // its header would be a large part of it
	}
	s.admittedBytes += count
	return count
}
