package directory

import (
	"context"
	"fmt"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	scanPageSize = 500
	// maxPageAttempts lets a scan of minutes outlast an election or a burst.
	maxPageAttempts = 3
	// scanDelayPerRecord limits a scan to 10,000 records a second.
	scanDelayPerRecord = 100 * time.Microsecond
)

// ScanRecords calls visit, on the calling goroutine, for every record that
// exists throughout the scan, in no particular order. It also schedules the
// expiry of records from before an etcd restore.
func (c *Client) ScanRecords(ctx context.Context, visit func(key string, record wire.Record)) error {
	return c.ScanKeys(ctx, "", visit)
}

// ScanKeys is ScanRecords for the keys that start with keyPrefix.
func (c *Client) ScanKeys(ctx context.Context, keyPrefix string, visit func(key string, record wire.Record)) error {
	for bucket := range bucketCount {
		if err := c.scanPrefix(ctx, formatBucketPrefix(bucket), keyPrefix, visit); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) scanPrefix(ctx context.Context, prefix, keyPrefix string, visit func(key string, record wire.Record)) error {
	for startKey := prefix + keyPrefix; ; {
		request := &pb.RangeRequest{Key: []byte(startKey), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix + keyPrefix)), Limit: scanPageSize}
		page, err := c.readRange(ctx, hedgeDelay, request)
		for attempt := 1; err != nil && attempt < maxPageAttempts && sleepFor(ctx, hedgeDelay); attempt++ {
			page, err = c.readRange(ctx, hedgeDelay, request)
		}
		if err != nil {
			return fmt.Errorf("scan session records: %w", err)
		}
		for _, pair := range page.Kvs {
			startKey = string(pair.Key) + "\x00"
			key, value := strings.TrimPrefix(string(pair.Key), prefix), string(pair.Value)
			record, err := c.resolveStoredRecord(pair, page.Header.GetClusterId())
			if err != nil {
				c.logger.Error("ignoring a directory value", "key", string(pair.Key), "error", err)
				continue
			}
			if record.Failure != wire.CodeOK && record.Pointer == nil && pair.Lease == 0 {
				// The swap attaches a lease. If it fails, the next scan repeats it.
				c.Call(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: value, Next: record}, func(wire.DirectoryResult) {})
			}
			visit(key, record)
		}
		if !sleepFor(ctx, time.Duration(len(page.Kvs))*scanDelayPerRecord) || !page.More {
			return ctx.Err()
		}
	}
}
