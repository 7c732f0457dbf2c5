// Package priority carries the priority of a directory request from a client to a
// coordinator, in gRPC metadata that a plain etcd ignores.
package priority

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const lowPriorityHeader = "tandem-low-priority"

// WithLow marks the requests of ctx as ones that no paused stream waits for.
func WithLow(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, lowPriorityHeader, "true")
}

// IsLow reports whether the request that a server handles with ctx was sent with WithLow.
func IsLow(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, lowPriorityHeader)) > 0
}
