// Package priority carries the priority of a directory request from a client to a
// coordinator, in gRPC metadata that a plain etcd ignores.
package priority

import (
	"cmp"
	"context"

	"google.golang.org/grpc/metadata"
)

const header = "tandem-priority"

// Level is the priority of a transaction of record writes. Such a transaction has no
// top-level conditions, and its nested ones compare single keys.
type Level string

// The levels.
const (
	// High marks writes that a paused stream waits for.
	High Level = "high"
	Low  Level = "low"
)

// WithLevel marks the requests of ctx with level.
func WithLevel(ctx context.Context, level Level) context.Context {
	return metadata.AppendToOutgoingContext(ctx, header, string(level))
}

// IsHigh reports whether WithLevel has marked ctx with High.
func IsHigh(ctx context.Context) bool {
	headers, _ := metadata.FromOutgoingContext(ctx)
	return Level(cmp.Or(headers.Get(header)...)) == High
}

// GetLevel returns the level of the request that a server handles with ctx, or "".
func GetLevel(ctx context.Context) Level {
	return Level(cmp.Or(metadata.ValueFromIncomingContext(ctx, header)...))
}
