package directory

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var (
	errResetBeforeAttempt = errors.New("etcd was rolled back or restored after the request was built")
	errReconnected        = status.Error(codes.Unavailable, "the connection to etcd was replaced after its verification")
)

// requiredDialCount is the context key of a request that must not be sent after a later dial.
type requiredDialCount struct{}

// dialCounter numbers the connections of an endpoint, of which gRPC uses one at a time.
type dialCounter struct {
	// verified is the value of latest before a linearizable read that has succeeded.
	latest, verified atomic.Uint64
}

func (d *dialCounter) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	d.latest.Add(1)
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// GetRequestMetadata implements credentials.PerRPCCredentials, which gRPC calls after it has
// selected a request's connection, and before it sends the request.
func (d *dialCounter) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	if required, isSet := ctx.Value(requiredDialCount{}).(uint64); isSet && required != d.latest.Load() {
		return nil, errReconnected
	}
	return nil, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*dialCounter) RequireTransportSecurity() bool { return false }

// requireNoReset makes send reach only an etcd process in which the client has found no more than
// resetCount resets. No condition of a transaction can ensure that: a snapshot may equal the latest
// state. But a reset starts a new process, so one read on each connection finds it.
func (c *Client) requireNoReset(resetCount int, send sendFunc[pb.TxnResponse]) sendFunc[pb.TxnResponse] {
	return func(ctx context.Context, target *endpoint) (*pb.TxnResponse, error) {
		dialCount := target.dials.latest.Load()
		if target.dials.verified.Load() != dialCount {
			if _, err := target.Range(ctx, &pb.RangeRequest{Key: []byte(unusedKey)}); err != nil {
				return nil, err
			}
			target.dials.verified.Store(dialCount)
		}
		if c.resets.getState().resetCount != resetCount {
			return nil, errResetBeforeAttempt
		}
		return send(context.WithValue(ctx, requiredDialCount{}, dialCount), target)
	}
}

// requireHistory returns the conditions that etcd has the generation of known and at least its number
// of writes. They find a reset behind a proxy that keeps its clients' connections. If one is false,
// monotonicKV rejects the response or counts a reset, so no caller takes it for a conflict.
func requireHistory(known directoryVersion) []*pb.Compare {
	hasGeneration := requireAbsent(wire.RollbackKey)
	if known.rollbackRevision != 0 {
		hasGeneration = requireValue(wire.RollbackKey, pb.Compare_EQUAL, encodeCounter(known.generation))
	}
	return []*pb.Compare{hasGeneration, {
		Key: []byte(wire.HeadKey), Result: pb.Compare_GREATER, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: known.head.writeCount - 1},
	}}
}
