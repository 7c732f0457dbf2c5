package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var errOutdatedResponse = errors.New("etcd was rolled back, restored or answered with an outdated state")

// monotonicKV fails each linearizable response that is behind one that the client received
// before the request. That happens if a quorum has started from outdated disks, and
// could give a session a second owner. It then starts a new generation, in which every
// earlier record reads as failed on all members.
type monotonicKV struct {
	pb.KVClient
	client *Client
}

func (k monotonicKV) Range(ctx context.Context, request *pb.RangeRequest, options ...grpc.CallOption) (*pb.RangeResponse, error) {
	if request.Serializable {
		return k.KVClient.Range(ctx, request, options...)
	}
	response, err := k.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}})
	if err != nil {
		return nil, err
	}
	result := response.Responses[0].GetResponseRange()
	result.Header = response.Header
	return result, nil
}

// Txn takes a request of newTransaction, which has no conditions at its top level.
func (k monotonicKV) Txn(ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	if !slices.ContainsFunc(request.Success, func(operation *pb.RequestOp) bool { return !operation.GetRequestRange().GetSerializable() }) {
		return k.KVClient.Txn(ctx, request, options...)
	}
	known := k.client.resets.getState()
	response, version, err := k.commitWithVersion(ctx, request.Success...)
	if err != nil {
		return nil, err
	}
	previous := version
	isWrite := slices.ContainsFunc(response.Responses, hasChangedKey)
	if isWrite {
		previous.revision--
	}
	if previous.isBehind(known.latest) {
		// The request has been applied, so its caller must not see the status code of this error.
		if err := k.recordRollback(ctx, known.latest, previous, isWrite); err != nil {
			k.client.logger.Debug("recording a rollback of the directory failed", "error", err)
		}
		return nil, errOutdatedResponse
	}
	if !k.client.resets.observeVersion(known, version) {
		return nil, errOutdatedResponse
	}
	return response, nil
}

func hasChangedKey(response *pb.ResponseOp) bool {
	return response.GetResponsePut() != nil || response.GetResponseDeleteRange().GetDeleted() > 0 ||
		slices.ContainsFunc(response.GetResponseTxn().GetResponses(), hasChangedKey)
}

// commitWithVersion applies operations, and reads the directory's version atomically with them.
func (k monotonicKV) commitWithVersion(ctx context.Context, operations ...*pb.RequestOp) (*pb.TxnResponse, directoryVersion, error) {
	response, err := k.KVClient.Txn(ctx, &pb.TxnRequest{Success: append(slices.Clip(operations), newGet(wire.RollbackKey, false))})
	if err != nil {
		return nil, directoryVersion{}, err
	}
	if len(response.Responses) != len(operations)+1 {
		return nil, directoryVersion{}, fmt.Errorf("etcd returned %d responses to %d operations", len(response.Responses), len(operations)+1)
	}
	version, err := decodeVersion(response.Header, response.Responses[len(operations)].GetResponseRange().GetKvs())
	response.Responses = response.Responses[:len(operations)]
	return response, version, err
}

// decodeVersion takes the response to a read of wire.RollbackKey.
func decodeVersion(header *pb.ResponseHeader, pairs []*mvccpb.KeyValue) (version directoryVersion, err error) {
	version = directoryVersion{clusterID: header.GetClusterId(), revision: header.GetRevision()}
	for _, pair := range pairs {
		version.rollbackRevision = pair.ModRevision
		if version.generation, err = strconv.ParseUint(string(pair.Value), 16, 64); err != nil {
			return version, fmt.Errorf("decode %s: %w", wire.RollbackKey, err)
		}
	}
	return version, nil
}

// recordRollback replaces the generation of outdated by the one after that of known, unless
// another member has replaced it. isWrite reports that outdated came through the raft log.
func (k monotonicKV) recordRollback(ctx context.Context, known, outdated directoryVersion, isWrite bool) (err error) {
	if !isWrite {
		// A stale read, which some etcd releases serve after a pause, must not end every session.
		if _, outdated, err = k.commitWithVersion(ctx, newDelete(unusedKey)); err != nil || !outdated.isBehind(known) {
			return err
		}
	}
	if k.client.resets.endGeneration(known) {
		k.client.logger.Error("etcd has lost committed writes, so every earlier session ends with session_lost",
			"revision", outdated.revision, "known_revision", known.revision)
	}
	isUnchanged := &pb.Compare{Key: []byte(wire.RollbackKey), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: outdated.rollbackRevision}}
	_, _, err = k.commitWithVersion(ctx, newConditionalWrite(wire.RollbackKey, newPut(wire.RollbackKey, encodeCounter(known.generation+1), 0), isUnchanged))
	return err
}

// resolveStoredRecord is resolveRecord for pair, which may be nil. A record from before a
// rollback reads as failed too.
func (c *Client) resolveStoredRecord(pair *mvccpb.KeyValue, clusterID uint64) (wire.Record, error) {
	record, err := resolveRecord(string(pair.GetValue()), clusterID)
	latest := c.resets.getState().latest
	if record.Exists() && record.Pointer == nil && clusterID == latest.clusterID && pair.CreateRevision < latest.rollbackRevision {
		return newLostRecord(record.UID), nil
	}
	return record, err
}

// requireCreatedAfter returns the condition that key was created after revision.
func requireCreatedAfter(key string, revision int64) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Result: pb.Compare_GREATER, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}
}

func isLiveSession(record *wire.Record) bool {
	return record.Exists() && record.Pointer == nil && record.Failure == wire.CodeOK
}

// storeLostRecords stores a failed record for each call in batch whose record a rollback has
// removed. Requests for that session would otherwise get 404.
func (c *Client) storeLostRecords(batch []*call, results []wire.DirectoryResult) error {
	latest := c.resets.getState().latest
	if latest.generation == 0 {
		return nil
	}
	writes := map[string]*pb.RequestOp{}
	for index, pending := range batch {
		result := &results[index]
		if pending.Known.UID == 0 || result.Version != "" || result.GetAbsenceCause(pending.Known.Age) != wire.CodeSessionLost {
			continue
		}
		key := formatRecordKey(pending.Key)
		var err error
		if writes[key], _, err = c.buildWrite(key, newLostRecord(pending.Known.UID), latest.clusterID, requireAbsent(key)); err != nil {
			return err
		}
	}
	if len(writes) == 0 {
		return nil
	}
	err := c.commitOperations(c.lifetime, slices.Collect(maps.Values(writes))...)
	if isLeaseNotFound(err) {
		c.failureLease.invalidate()
	}
	return err
}
