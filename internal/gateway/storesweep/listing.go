package storesweep

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// maxTombstoneSize exceeds the size of a tombstone without its key.
const maxTombstoneSize = 128

// ListSessions returns the stored bytes of each session key in one of the tenant's sessionstore.ShardCount shards. It
// includes damaged sessions, and expired ones that no sweep has deleted yet.
func ListSessions(ctx context.Context, bucket objectstore.Bucket, tenantName string, shard int) (map[string]int64, error) {
	sizes := map[string]int64{}
	var uncertainKeys []string
	err := visitChains(ctx, bucket, sessionstore.FormatShardPrefix(tenantName, shard), func(listed *chain) {
		sizes[listed.key] = listed.sumSizes()
		if listed.getHead().Size <= int64(maxTombstoneSize+len(listed.key)) {
			uncertainKeys = append(uncertainKeys, listed.key)
		}
	})
	if err != nil {
		return nil, err
	}
	isDeleted := make([]bool, len(uncertainKeys))
	var loads errgroup.Group
	loads.SetLimit(inspectionConcurrency)
	for index, key := range uncertainKeys {
		loads.Go(func() error {
			session, err := sessionstore.Store{Bucket: bucket}.LoadHead(ctx, key)
			if isDeleted[index] = !session.Exists(); errors.Is(err, sessionstore.ErrCorrupt) {
				return nil
			}
			return err
		})
	}
	err = loads.Wait()
	for index, key := range uncertainKeys {
		if isDeleted[index] {
			delete(sizes, key)
		}
	}
	return sizes, err
}
