package directory

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newGenerationWrite returns the operation that starts the generation after previous, unless
// wire.RollbackKey has changed since rollbackRevision.
func newGenerationWrite(previous uint64, rollbackRevision int64) *pb.RequestOp {
	isUnchanged := &pb.Compare{Key: []byte(wire.RollbackKey), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: rollbackRevision}}
	return newConditionalWrite(wire.RollbackKey, newPut(wire.RollbackKey, wire.FormatNextGeneration(previous, time.Now()), 0), isUnchanged)
}

// EndAllSessions starts a new generation, in which every earlier record reads as failed. It returns
// once the registration of each node has ended, after which a running node reads all its records.
func (c *Client) EndAllSessions(ctx context.Context) error {
	if err := c.CheckQuorum(ctx); err != nil {
		return err
	}
	known := c.resets.getState().latest
	if err := c.commitOperations(ctx, newGenerationWrite(known.generation, known.rollbackRevision)); err != nil {
		return err
	}
	const prefix = memberPrefix + string(wire.KindNode) + "/"
	request := &pb.RangeRequest{
		Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), KeysOnly: true, MaxCreateRevision: c.resets.getState().latest.rollbackRevision,
	}
	ctx, cancel := context.WithTimeout(ctx, 4*wire.RegistrationTTL)
	defer cancel()
	for sleepFor(ctx, retryDelay) {
		if response, err := c.readRange(ctx, hedgeDelay, request); err == nil && len(response.Kvs) == 0 {
			return nil
		}
	}
	return fmt.Errorf("wait until the nodes have learned that their sessions have ended: %w", ctx.Err())
}
