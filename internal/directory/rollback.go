package directory

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var errOutdatedResponse = errors.New("etcd was rolled back, restored or answered with an outdated state")

// monotonicKV fails each linearizable response whose history lacks a write that the client had
// seen before the request. That happens if a quorum has started from outdated disks, and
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
	// The response replaces the latest head unless it is older, so it must continue that one too.
	expected := known.latest
	if latest := k.client.resets.getState().latest; latest.hasSameGeneration(version) && latest.head.writeCount <= version.head.writeCount {
		expected = latest
	}
	if isLacking, err := k.lacksHistory(ctx, expected, version); err != nil || isLacking {
		if isLacking {
			err = k.client.recordRollback(expected)
		}
		// The request has been applied, so its caller must not see the status code of this error.
		k.client.logger.Debug("rejecting a response of the directory", "error", err)
		return nil, errOutdatedResponse
	}
	if !k.client.resets.observeVersion(known, version) {
		return nil, errOutdatedResponse
	}
	return response, nil
}

func hasPut(operation *pb.RequestOp) bool {
	return operation.GetRequestPut() != nil || slices.ContainsFunc(operation.GetRequestTxn().GetSuccess(), hasPut)
}

// commitWithVersion applies operations, and reads the directory's version atomically with them.
// Only those with a put replace the head, because etcd accepts the others even over its quota.
func (k monotonicKV) commitWithVersion(ctx context.Context, operations ...*pb.RequestOp) (*pb.TxnResponse, directoryVersion, error) {
	request := &pb.TxnRequest{Success: slices.Clip(operations)}
	if slices.ContainsFunc(operations, hasPut) {
		request.Success = append(request.Success, newPut(wire.HeadKey, encodeCounter(rand.Uint64()), 0))
	}
	request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: newVersionRange()}})
	var connection peer.Peer
	response, err := k.KVClient.Txn(ctx, request, grpc.Peer(&connection))
	if err != nil {
		return nil, directoryVersion{}, err
	}
	if len(response.Responses) != len(request.Success) {
		return nil, directoryVersion{}, fmt.Errorf("etcd returned %d responses to %d operations", len(response.Responses), len(request.Success))
	}
	pairs := response.Responses[len(response.Responses)-1].GetResponseRange().GetKvs()
	version, err := decodeVersion(response.Header, pairs)
	version.head = decodeHead(response.Header, pairs, connection.LocalAddr)
	restart := findPair(pairs, wire.RestartKey)
	version.restart = restartMark{string(restart.GetValue()), restart.GetModRevision()}
	response.Responses = response.Responses[:len(operations)]
	return response, version, err
}

func newVersionRange() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(wire.RollbackKey), RangeEnd: []byte(wire.HistoryRangeEnd)}
}

// decodeVersion takes the response to a read that includes wire.RollbackKey. It leaves head and restart empty.
func decodeVersion(header *pb.ResponseHeader, pairs []*mvccpb.KeyValue) (version directoryVersion, err error) {
	version = directoryVersion{clusterID: header.GetClusterId(), revision: header.GetRevision()}
	if pair := findPair(pairs, wire.RollbackKey); pair != nil {
		version.rollbackRevision = pair.ModRevision
		version.generation, err = wire.ParseGeneration(pair.Value)
	}
	return version, err
}

// findPair returns nil if pairs lacks key.
func findPair(pairs []*mvccpb.KeyValue, key string) *mvccpb.KeyValue {
	for _, pair := range pairs {
		if string(pair.Key) == key {
			return pair
		}
	}
	return nil
}

// recordRollback starts the generation after that of known, if etcd lacks a write of known and no
// other member has started one.
func (c *Client) recordRollback(known directoryVersion) error {
	if !c.rollbackMutex.TryLock() {
		return nil
	}
	defer c.rollbackMutex.Unlock()
	lacking := c.pollEndpoints(known)
	if lacking == nil {
		return nil
	}
	c.rollbackLogLimiter.Do(func() {
		c.logger.Error("etcd has lost committed writes, so every earlier session ends with session_lost",
			"revision", lacking.version.revision, "known_revision", known.revision)
	})
	ctx, cancel := context.WithTimeout(c.lifetime, requestTimeout)
	defer cancel()
	_, _, err := lacking.target.commitWithVersion(ctx, newGenerationWrite(known.generation, lacking.version.rollbackRevision))
	return err
}

// historyVote is one endpoint's result of lacksHistory.
type historyVote struct {
	target    monotonicKV
	version   directoryVersion
	isLacking bool
	err       error
}

// pollEndpoints returns an endpoint that lacks a write of known if most of those that answer do,
// and otherwise nil. One damaged coordinator must not end every session.
func (c *Client) pollEndpoints(known directoryVersion) (lacking *historyVote) {
	ctx, cancel := context.WithTimeout(c.lifetime, requestTimeout)
	defer cancel()
	votes := make(chan historyVote, len(c.endpoints))
	for _, target := range c.endpoints {
		go func() {
			vote := historyVote{target: target.KVClient.(monotonicKV)}
			// Unlike a read, which some etcd releases serve from an outdated state after a pause, this passes the raft log.
			if _, vote.version, vote.err = vote.target.commitWithVersion(ctx, newDelete(unusedKey)); vote.err == nil {
				vote.isLacking, vote.err = vote.target.lacksHistory(ctx, known, vote.version)
			}
			votes <- vote
		}()
	}
	margin := 0
	for remaining := len(c.endpoints); remaining > 0 && margin <= remaining && margin > -remaining; remaining-- {
		switch vote := <-votes; {
		case vote.err != nil:
		case vote.isLacking:
			lacking = &vote
			margin++
		default:
			margin--
		}
	}
	if margin <= 0 {
		return nil
	}
	return lacking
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
