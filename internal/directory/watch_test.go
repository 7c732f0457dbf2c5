package directory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

type silentWatchClient struct{}

func (silentWatchClient) Watch(ctx context.Context, _ ...grpc.CallOption) (pb.Watch_WatchClient, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSilentWatchEndsOnlyIfItsEndpointIsSilentToo(t *testing.T) {
	for latency, expectedLifetime := range map[time.Duration]time.Duration{requestTimeout / 2: time.Minute, time.Hour: watchTimeout + requestTimeout} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			start := time.Now()
			target := &endpoint{KVClient: &delayedKV{latency: latency}, WatchClient: silentWatchClient{}}
			wasCreated, _ := newMirror(nil, memberPrefix, decodeMember).watchEndpoint(ctx, target)
			assertEqual(t, false, wasCreated)
			assertEqual(t, expectedLifetime, time.Since(start))
		})
	}
}
