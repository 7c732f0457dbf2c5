package coordinator

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/directory/priority"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// roundTimeout is how long a round whose proposal was lost delays the next.
const roundTimeout = electionTimeoutMs * time.Millisecond

// maxOperationBytes exceeds a swap, which has its key three times and two records.
const maxOperationBytes = 4 * wire.MaxKeySize

// roundPolicy shapes the rounds of one priority.
type roundPolicy struct {
	level priority.Level
	// A round takes no further transaction once it has operationCount operations.
	// etcd applies about 60 in a millisecond.
	operationCount int
	// pause follows a round that had several transactions but was not full, so that the
	// next is larger.
	pause time.Duration
}

var (
	// A commit takes up to 250 ms on a busy host, and a large rack has 20,000 swaps.
	highPriorityRounds = roundPolicy{level: priority.High, operationCount: 4096}
	lowPriorityRounds  = roundPolicy{level: priority.Low, operationCount: 128, pause: 3 * time.Millisecond}
)

// writeScheduler passes the transactions of one priority to etcd, one round at a time.
// etcd applies its log in order, so a failover would otherwise wait for the whole
// backlog of other writes, and so would every read. See journal/etcd-priorities.md.
type writeScheduler struct {
	roundPolicy
	// watchLeader returns a channel that the next election closes.
	watchLeader func() <-chan struct{}
	waiting     chan *scheduledWrite
}

// newWriteScheduler returns an interceptor that works until ctx ends.
func newWriteScheduler(ctx context.Context, policy roundPolicy, watchLeader func() <-chan struct{}) grpc.UnaryServerInterceptor {
	s := &writeScheduler{roundPolicy: policy, watchLeader: watchLeader, waiting: make(chan *scheduledWrite)}
	go s.runRounds(ctx)
	return s.scheduleWrite
}

func (s *writeScheduler) scheduleWrite(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	transaction, isTransaction := request.(*pb.TxnRequest)
	if !isTransaction || priority.GetLevel(ctx) != s.level {
		return handler(ctx, request)
	}
	write := &scheduledWrite{operations: transaction.Success, handler: handler, results: make(chan writeResult, 1)}
	select {
	case s.waiting <- write:
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	result := <-write.results
	if result.mustRunAlone {
		return handler(ctx, request)
	}
	return result.response, result.err
}

// runRounds runs until ctx ends. A write that arrives alone never waits.
func (s *writeScheduler) runRounds(ctx context.Context) {
	for {
		select {
		case next := <-s.waiting:
			for next != nil {
				next = s.runRound(ctx, next)
			}
		case <-ctx.Done():
			return
		}
	}
}

// runRound commits first with the writes that wait. It returns the one that did not fit, or nil.
func (s *writeScheduler) runRound(ctx context.Context, first *scheduledWrite) *scheduledWrite {
	current := round{writtenKeys: map[string]bool{}}
	next := first
	for next != nil && len(current.operations) < s.operationCount && !current.conflictsWith(next) {
		current.addWrite(next)
		next = s.pollWrite()
	}
	pending, finish := context.WithTimeout(ctx, roundTimeout)
	go func() {
		defer finish()
		current.commitWrites(ctx, s.watchLeader())
	}()
	<-pending.Done()
	if len(current.writes) > 1 && next == nil && len(current.operations) < s.operationCount {
		time.Sleep(s.pause)
	}
	return next
}

func (s *writeScheduler) pollWrite() *scheduledWrite {
	select {
	case write := <-s.waiting:
		return write
	default:
		return nil
	}
}
