package directory

import (
	"context"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// usageBacklogPrefix holds the objects with usage records that nodes could not write to the store before their exit.
	usageBacklogPrefix = "/tandem/unstored/"
	// maxUsageBacklogCount objects of about 100 KB take a small part of etcd's quota.
	maxUsageBacklogCount = 1024
)

func newUsageBacklogRange() *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(usageBacklogPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(usageBacklogPrefix)), Limit: 1}
}

// AddUsageBacklog keeps the object with objectKey and data for MoveUsageBacklog.
func (c *Client) AddUsageBacklog(ctx context.Context, objectKey string, data []byte) error {
	request := newUsageBacklogRange()
	request.CountOnly = true
	response, err := c.readRange(ctx, hedgeDelay, request)
	if err != nil {
		return err
	}
	if response.Count >= maxUsageBacklogCount {
		return fmt.Errorf("the directory has reached its limit of %d objects with usage records", maxUsageBacklogCount)
	}
	return c.commitOperations(ctx, newPut(usageBacklogPrefix+objectKey, string(data), 0))
}

// MoveUsageBacklog passes each object of AddUsageBacklog to put, and removes it once that has succeeded.
func (c *Client) MoveUsageBacklog(ctx context.Context, put func(ctx context.Context, objectKey string, data []byte) error) error {
	for {
		response, err := c.readRange(ctx, hedgeDelay, newUsageBacklogRange())
		if err != nil || len(response.Kvs) == 0 {
			return err
		}
		key := string(response.Kvs[0].Key)
		if err := put(ctx, strings.TrimPrefix(key, usageBacklogPrefix), response.Kvs[0].Value); err != nil {
			return err
		}
		if err := c.commitOperations(ctx, newDelete(key)); err != nil {
			return err
		}
	}
}
