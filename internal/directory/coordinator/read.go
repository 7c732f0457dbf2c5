package coordinator

import (
	"context"
	"errors"
	"runtime"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxRunnableReads bounds the linearizable reads in Go's run queue, about 10 ms of work.
const maxRunnableReads = 64

// newReadPacer keeps linearizable reads from starving raft. etcd wakes all reads that
// waited for an election at once, and the goroutines that receive raft's messages would
// queue behind them for longer than the election timeout. See journal/etcd-burst.md.
//
// So the pacer does the two steps of such a read itself. waitForReadIndex returns
// once the member has applied everything that was committed before the call. The
// read then takes its turn, and runs as a serializable one.
func newReadPacer(waitForReadIndex func(context.Context) error) grpc.UnaryServerInterceptor {
	permits := make(chan struct{}, maxRunnableReads)
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		ranges := listLinearizableRanges(request)
		if len(ranges) == 0 {
			return handler(ctx, request)
		}
		err := waitForReadIndex(ctx)
		for errors.Is(err, etcderrors.ErrLeaderChanged) {
			err = waitForReadIndex(ctx)
		}
		if err == nil {
			permits <- struct{}{}
			if ctx.Err() == nil {
				runtime.Gosched() // moves behind the goroutines that the network has woken
			}
			<-permits
		}
		switch {
		case ctx.Err() != nil: // usually, another member has answered the same read
			return nil, status.FromContextError(ctx.Err()).Err()
		case err != nil:
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		for _, read := range ranges {
			read.Serializable = true
		}
		return handler(ctx, request)
	}
}

// listLinearizableRanges returns the ranges of request if it is a linearizable read.
func listLinearizableRanges(request any) (ranges []*pb.RangeRequest) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		if !request.Serializable {
			ranges = append(ranges, request)
		}
	case *pb.TxnRequest:
		if txn.IsTxnReadonly(request) && !txn.IsTxnSerializable(request) {
			for _, operation := range slices.Concat(request.Success, request.Failure) {
				ranges = append(ranges, operation.GetRequestRange())
			}
		}
	}
	return ranges
}
