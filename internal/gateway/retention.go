package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// retentionPollInterval delays a change of the key file's idle timeouts.
	retentionPollInterval = 100 * time.Millisecond
	retentionWriteTimeout = 2 * time.Second
	// retentionRetryInterval is the pause before a write is repeated that the watch has not confirmed.
	retentionRetryInterval = 500 * time.Millisecond
	// A gateway repeats its vote every retentionRefreshInterval, so that outlasts its exit by at least 10 minutes.
	retentionRefreshInterval, retentionVoteTTL = 5 * time.Minute, 15 * time.Minute
	// retentionHoldDuration lets the other gateways vote again after the directory has lost this one's digest.
	retentionHoldDuration = 30 * time.Second
)

// retentionWriter merges the gateway's key file into the retention.Table of one cell.
type retentionWriter struct {
	gateway   *Gateway
	publisher *directory.RetentionPublisher
	cell      wire.CellID
	// table is the last result. It refills a directory that has lost its data or was restored.
	table             retention.Table
	failureLogLimiter rate.Sometimes
	// hasDigest reports that the last Retention had the gateway's digest. No timeout is lowered before heldUntil.
	hasDigest          bool
	heldUntil, votedAt time.Time
}

// followRetention keeps the cell's table and the gateway's retention.Tracker current until ctx ends.
func (g *Gateway) followRetention(ctx context.Context, client *directory.Client, cell wire.CellID) {
	var group sync.WaitGroup
	defer group.Wait()
	defer g.retention.SetTable(cell, nil, nil)
	var latest atomic.Pointer[directory.Retention]
	changed := make(chan struct{}, 1)
	group.Go(func() {
		client.WatchRetention(ctx, func(current directory.Retention) {
			latest.Store(&current)
			select {
			case changed <- struct{}{}:
			default:
			}
		})
	})
	writer := retentionWriter{gateway: g, publisher: client.NewRetentionPublisher(&g.config.Self, retentionVoteTTL), cell: cell, table: retention.Table{}, failureLogLimiter: rate.Sometimes{Interval: time.Minute}}
	var mergedStored *directory.Retention
	var mergedKeys *tenant.Keys
	var repeatAt time.Time
	for polls := time.Tick(retentionPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-polls:
		}
		if stored, keys := latest.Load(), g.keys.GetKeys(); stored != nil && (stored != mergedStored || keys != mergedKeys || time.Now().After(repeatAt)) {
			mergedStored, mergedKeys = stored, keys
			pause := writer.mergeKeys(ctx, stored, keys)
			repeatAt = time.Now().Add(pause)
		}
	}
}

// isSharedDigest reports whether all gateways besides self have digest. One that has left recently may return, so it counts.
func isSharedDigest(stored *directory.Retention, self *wire.Member, digest []byte) bool {
	for id, other := range stored.Digests {
		if id != self.ID && !bytes.Equal(other, digest) {
			return false
		}
	}
	for name, other := range stored.Votes {
		if name != self.Name && !bytes.Equal(other, digest) {
			return false
		}
	}
	return true
}

// mergeKeys returns the time after which it must be repeated. keys is nil on a gateway without API keys.
func (w *retentionWriter) mergeKeys(ctx context.Context, stored *directory.Retention, keys *tenant.Keys) (pause time.Duration) {
	g, storedTable := w.gateway, retention.Table{}
	if err := json.Unmarshal(stored.Table, &storedTable); err != nil && len(stored.Table) > 0 {
		g.config.Logger.Warn("malformed table of idle timeouts", "error", err)
	}
	options := keys.GetIdleTimeouts()
	digest, hasDigest := retention.HashOptions(options), stored.Digests[g.config.Self.ID] != nil
	if w.hasDigest && !hasDigest {
		w.heldUntil = time.Now().Add(retentionHoldDuration)
	}
	w.hasDigest = hasDigest
	isHeld := time.Now().Before(w.heldUntil)
	isUnanimous := !isHeld && isSharedDigest(stored, &g.config.Self, digest)
	policy, _ := g.retention.GetPolicy(false)
	w.table = w.table.MergeStored(storedTable).MergeKeyFile(options, policy.Default, isUnanimous, time.Now())
	g.retention.SetTable(w.cell, w.table, options)

	if keys == nil {
		return retentionRefreshInterval
	}
	untilVote := retentionRefreshInterval - time.Since(w.votedAt)
	if bytes.Equal(stored.Digests[g.config.Self.ID], digest) && maps.Equal(w.table, storedTable) && untilVote > 0 {
		if isHeld {
			return min(untilVote, time.Until(w.heldUntil))
		}
		return untilVote
	}
	ctx, cancel := context.WithTimeout(ctx, retentionWriteTimeout)
	defer cancel()
	encoded, _ := json.Marshal(w.table) // Its fields cannot fail.
	if err := w.publisher.Publish(ctx, digest, stored.Table, encoded); err == nil {
		w.votedAt = time.Now()
	} else if len(w.table) > 0 {
		w.failureLogLimiter.Do(func() {
			g.config.Logger.Warn("the nodes may not know the tenants' current idle timeouts", "error", err)
		})
	}
	return retentionRetryInterval
}
