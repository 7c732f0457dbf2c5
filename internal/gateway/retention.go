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
	// retentionRefreshInterval is far below the unit of retention.Entry.SeenDay.
	retentionRefreshInterval = time.Hour
)

// retentionWriter merges the gateway's key file into the retention.Table of one cell.
type retentionWriter struct {
	gateway *Gateway
	client  *directory.Client
	cell    wire.CellID
	// table is the last result. It refills a directory that has lost its data or was restored.
	table             retention.Table
	failureLogLimiter rate.Sometimes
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
	writer := retentionWriter{gateway: g, client: client, cell: cell, table: retention.Table{}, failureLogLimiter: rate.Sometimes{Interval: time.Minute}}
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

// mergeKeys returns the time after which it must be repeated. keys is nil on a gateway without API keys.
func (w *retentionWriter) mergeKeys(ctx context.Context, stored *directory.Retention, keys *tenant.Keys) (pause time.Duration) {
	g, storedTable := w.gateway, retention.Table{}
	if err := json.Unmarshal(stored.Table, &storedTable); err != nil && len(stored.Table) > 0 {
		g.config.Logger.Warn("malformed table of idle timeouts", "error", err)
	}
	options := keys.GetIdleTimeouts()
	digest, isUnanimous := retention.HashOptions(options), true
	for id, other := range stored.Digests {
		isUnanimous = isUnanimous && (id == g.config.Self.ID || bytes.Equal(other, digest))
	}
	policy, _ := g.retention.GetPolicy(false)
	w.table = w.table.MergeStored(storedTable).MergeKeyFile(options, policy.Default, isUnanimous, time.Now())
	g.retention.SetTable(w.cell, w.table, options)

	if keys == nil || bytes.Equal(stored.Digests[g.config.Self.ID], digest) && maps.Equal(w.table, storedTable) {
		return retentionRefreshInterval
	}
	ctx, cancel := context.WithTimeout(ctx, retentionWriteTimeout)
	defer cancel()
	encoded, _ := json.Marshal(w.table) // Its fields cannot fail.
	if err := w.client.PublishRetention(ctx, g.config.Self.ID, digest, stored.Table, encoded); err != nil && len(w.table) > 0 {
		w.failureLogLimiter.Do(func() {
			g.config.Logger.Warn("the nodes may not know the tenants' current idle timeouts", "error", err)
		})
	}
	return retentionRetryInterval
}
