package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A compaction starts with a pass over etcd's index, during which a member applies
// few writes: for seconds at a million keys. etcd starts the pass on all members at
// once and cannot pace it. So each coordinator delays its pass to a time slot of its
// own, and directs its clients to the others meanwhile. See journal/etcd-at-fleet-load.md.
const (
	// indexPassMessage is logged by the goroutine that is about to make the pass,
	// which holds no lock. etcd has no other hook there.
	indexPassMessage       = "compact tree index"
	compactionSlotDuration = 15 * time.Second
	// compactionNoticePeriod starts a slot. Each client renews its lease within it.
	compactionNoticePeriod = 2 * time.Second
)

// waitForCompactionSlot blocks until the member may make its pass, or ctx ends.
func (c *Coordinator) waitForCompactionSlot(ctx context.Context) {
	if len(c.peers) == 1 || c.server.Load() == nil {
		return
	}
	slotIndex := slices.Index(slices.Sorted(maps.Keys(c.peers)), c.config.Name)
	start := time.Now().Add(time.Duration(slotIndex) * compactionSlotDuration)
	c.compactionSlotStart.Store(&start)
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(start) + compactionNoticePeriod):
	}
}

// announceCompaction adds wire.CompactingHeader to the streams that start in the
// member's slot.
func (c *Coordinator) announceCompaction(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if start := c.compactionSlotStart.Load(); start != nil && time.Since(*start) >= 0 && time.Since(*start) < compactionSlotDuration {
		if err := stream.SetHeader(metadata.Pairs(wire.CompactingHeader, "true")); err != nil {
			return err
		}
	}
	return handler(service, stream)
}

// indexPassCore calls beforePass at indexPassMessage and writes nothing.
type indexPassCore struct {
	zapcore.Core
	beforePass func()
}

func (indexPassCore) Enabled(level zapcore.Level) bool { return level == zapcore.InfoLevel }

func (i indexPassCore) With([]zapcore.Field) zapcore.Core { return i }

func (i indexPassCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == indexPassMessage {
		i.beforePass()
	}
	return checked
}
