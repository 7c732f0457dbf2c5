package coordinator

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/directory/priority"
)

const (
	// A round takes no further transaction once it has roundOperationCount operations,
	// which etcd applies in 1 to 2 ms.
	roundOperationCount = 64
	// roundPause follows a round that had several transactions but was not full, so
	// that the next is larger.
	roundPause = 3 * time.Millisecond
	// roundTimeout ends a round whose writes were forwarded to a lost leader.
	roundTimeout = electionTimeoutMs * time.Millisecond
)

// writeScheduler passes low-priority transactions to etcd in rounds of bounded size.
// etcd applies its log in order, so a failover would otherwise wait for their whole
// backlog, which reaches seconds when idle sessions fail over or a compaction holds
// the index lock. The writes of a round also share raft's messages and disk syncs.
// See journal/etcd-priorities.md.
type writeScheduler struct{ waiting chan *scheduledWrite }

type scheduledWrite struct {
	operationCount     int
	admitted, finished chan struct{}
}

func newWriteScheduler() *writeScheduler {
	return &writeScheduler{waiting: make(chan *scheduledWrite)}
}

// scheduleWrite is a grpc.UnaryServerInterceptor.
func (s *writeScheduler) scheduleWrite(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	transaction, isTransaction := request.(*pb.TxnRequest)
	if !isTransaction || !priority.IsLow(ctx) {
		return handler(ctx, request)
	}
	write := &scheduledWrite{operationCount: len(transaction.Success), admitted: make(chan struct{}), finished: make(chan struct{})}
	defer close(write.finished)
	select {
	case s.waiting <- write:
		<-write.admitted
		return handler(ctx, request)
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// runRounds admits writes until ctx ends. A write that arrives alone never waits.
func (s *writeScheduler) runRounds(ctx context.Context) {
	for {
		select {
		case first := <-s.waiting:
			round, isFull := s.collectRound(first)
			runRound(round)
			if len(round) > 1 && !isFull {
				time.Sleep(roundPause)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *writeScheduler) collectRound(first *scheduledWrite) (round []*scheduledWrite, isFull bool) {
	round = []*scheduledWrite{first}
	for operationCount := first.operationCount; operationCount < roundOperationCount; {
		select {
		case write := <-s.waiting:
			round = append(round, write)
			operationCount += write.operationCount
		default:
			return round, false
		}
	}
	return round, true
}

func runRound(round []*scheduledWrite) {
	for _, write := range round {
		close(write.admitted)
	}
	timeout := time.After(roundTimeout)
	for _, write := range round {
		select {
		case <-write.finished:
			continue
		case <-timeout:
			return
		}
	}
}
