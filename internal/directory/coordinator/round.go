package coordinator

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// scheduledWrite is one client's transaction, of the form that priority.Level describes.
type scheduledWrite struct {
	operations []*pb.RequestOp
	handler    grpc.UnaryHandler
	results    chan writeResult
	// responseIndexes has the index of each operation in its round.
	responseIndexes []int
}

type writeResult struct {
	response *pb.TxnResponse
	err      error
	// mustRunAlone reports that etcd refused the round, perhaps for another of its writes.
	mustRunAlone bool
}

// round merges transactions into one raft entry, whose effect is that of running them
// in order. See journal/etcd-rack-burst.md.
type round struct {
	writes      []*scheduledWrite
	operations  []*pb.RequestOp
	writtenKeys map[string]bool
}

// conflictsWith reports whether a condition of write depends on the round's writes. etcd
// evaluates all conditions of an entry before its first write.
func (r *round) conflictsWith(write *scheduledWrite) bool {
	for _, operation := range write.operations {
		for _, condition := range operation.GetRequestTxn().GetCompare() {
			if r.writtenKeys[string(condition.GetKey())] {
				return true
			}
		}
	}
	return false
}

func (r *round) addWrite(write *scheduledWrite) {
	r.writes = append(r.writes, write)
	for _, operation := range write.operations {
		write.responseIndexes = append(write.responseIndexes, r.addOperation(operation))
		for _, nested := range operation.GetRequestTxn().GetSuccess() {
			key := nested.GetRequestPut().GetKey()
			if key == nil {
				key = nested.GetRequestDeleteRange().GetKey()
			}
			r.writtenKeys[string(key)] = true
		}
	}
}

// addOperation returns the index of operation. The writes of a round share one put of wire.HeadKey,
// because etcd refuses an entry that writes a key twice.
func (r *round) addOperation(operation *pb.RequestOp) int {
	if isHeadPut(operation) {
		if index := slices.IndexFunc(r.operations, isHeadPut); index >= 0 {
			return index
		}
	}
	r.operations = append(r.operations, operation)
	return len(r.operations) - 1
}

func isHeadPut(operation *pb.RequestOp) bool {
	return string(operation.GetRequestPut().GetKey()) == wire.HeadKey
}

// commitWrites gives each write its result. It fails them when leaderChanged is closed,
// because etcd would wait for seconds for a proposal that went to the lost leader. Only
// the clients may repeat it: they must know that it can still be applied (rule 4).
func (r *round) commitWrites(ctx context.Context, leaderChanged <-chan struct{}) {
	ctx, cancel := cancelOnClose(ctx, leaderChanged)
	defer cancel()
	response, err := r.writes[0].handler(ctx, &pb.TxnRequest{Success: r.operations})
	if err != nil {
		for _, write := range r.writes {
			write.results <- writeResult{err: err, mustRunAlone: len(r.writes) > 1 && isRefusal(err)}
		}
		return
	}
	merged := response.(*pb.TxnResponse)
	for _, write := range r.writes {
		own := &pb.TxnResponse{Header: merged.Header, Succeeded: true}
		for _, index := range write.responseIndexes {
			own.Responses = append(own.Responses, merged.Responses[index])
		}
		write.results <- writeResult{response: own}
	}
}

// isRefusal reports whether err is etcd's final answer to a request: an exceeded
// quota, a missing lease or a malformed operation.
func isRefusal(err error) bool {
	code := status.Code(err)
	return code == codes.ResourceExhausted || code == codes.NotFound || code == codes.InvalidArgument
}
