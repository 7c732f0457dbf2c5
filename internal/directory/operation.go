package directory

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func (c *Client) readRange(ctx context.Context, delay time.Duration, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return sendHedged(ctx, c, delay, requestTimeout, func(ctx context.Context, target *endpoint) (*pb.RangeResponse, error) {
		return target.Range(ctx, request)
	})
}

// newTransaction returns a request that applies operations atomically. etcd
// serves one that holds only gets without writing to its raft log.
func newTransaction(operations ...*pb.RequestOp) sendFunc[pb.TxnResponse] {
	request := &pb.TxnRequest{Success: operations}
	return func(ctx context.Context, target *endpoint) (*pb.TxnResponse, error) {
		response, err := target.Txn(ctx, request)
		if err == nil && len(response.Responses) != len(operations) {
			err = fmt.Errorf("etcd returned %d responses to %d operations", len(response.Responses), len(operations))
		}
		return response, err
	}
}

func (c *Client) commitOperations(ctx context.Context, operations ...*pb.RequestOp) error {
	_, err := sendWrite(ctx, c, c.getHedgeDelay(), newTransaction(operations...))
	return err
}

func newGet(key string, serializable bool) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(key), Serializable: serializable}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func newPut(key, value string, leaseID int64) *pb.RequestOp {
	request := &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: leaseID}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func newDelete(key string) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(key)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

// newConditionalWrite returns a nested transaction that applies write if all
// conditions hold, and otherwise reads key.
func newConditionalWrite(key string, write *pb.RequestOp, conditions ...*pb.Compare) *pb.RequestOp {
	request := &pb.TxnRequest{Compare: conditions, Success: []*pb.RequestOp{write}, Failure: []*pb.RequestOp{newGet(key, false)}}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

func requireAbsent(key string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}
}

// requireEmptyRange returns the condition that no key from firstKey on starts with prefix.
func requireEmptyRange(firstKey, prefix string) *pb.Compare {
	condition := requireAbsent(firstKey)
	condition.RangeEnd = []byte(clientv3.GetPrefixRangeEnd(prefix))
	return condition
}

// addRangeCondition adds the condition that a range is empty, and the read of its first
// value if the transaction fails.
func addRangeCondition(transaction *pb.TxnRequest, condition *pb.Compare) {
	read := &pb.RangeRequest{Key: condition.Key, RangeEnd: condition.RangeEnd, Limit: 1}
	transaction.Compare = append(transaction.Compare, condition)
	transaction.Failure = append(transaction.Failure, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}})
}

// commitUnlessConflict returns no conflicts if transaction succeeds. Otherwise it returns, for
// each call of addRangeCondition, the range's first value or "".
func (c *Client) commitUnlessConflict(ctx context.Context, transaction *pb.TxnRequest) (conflicts []string, err error) {
	response, err := sendWrite(ctx, c, c.getHedgeDelay(), newTransaction(&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: transaction}}))
	if err != nil {
		return nil, err
	}
	if result := response.Responses[0].GetResponseTxn(); !result.GetSucceeded() {
		for _, read := range result.GetResponses() {
			conflicts = append(conflicts, getValue(read))
		}
	}
	return conflicts, nil
}

// requireValue compares the stored value with value, byte by byte. The
// condition is false if key is absent.
func requireValue(key string, relation pb.Compare_CompareResult, value string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Result: relation, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(value)}}
}

// getValue returns the value that a get or a failed conditional write read, or
// "" if the key is absent.
func getValue(response *pb.ResponseOp) string { return string(getPair(response).GetValue()) }

// getPair is like getValue, and returns nil if the key is absent.
func getPair(response *pb.ResponseOp) *mvccpb.KeyValue {
	if nested := response.GetResponseTxn().GetResponses(); len(nested) > 0 {
		response = nested[0]
	}
	if pairs := response.GetResponseRange().GetKvs(); len(pairs) > 0 {
		return pairs[0]
	}
	return nil
}
