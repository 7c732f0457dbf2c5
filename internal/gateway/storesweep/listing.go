package storesweep

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// maxTombstoneSize exceeds the size of a tombstone without its key.
const maxTombstoneSize = 128

// chain is the listed objects of one session key.
type chain struct {
	key       string
	objects   []objectstore.Object
	sequences []uint64
}

func (c *chain) getHead() objectstore.Object { return c.objects[len(c.objects)-1] }

func (c *chain) sumSizes() (size int64) {
	for _, object := range c.objects {
		size += object.Size
	}
	return size
}

// listObjects is bucket.List, and fails once it has waited for the next object for requestTimeout.
func listObjects(ctx context.Context, bucket objectstore.Bucket, prefix string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(requestTimeout, func() {
			cancel(fmt.Errorf("list %s: no answer for %v: %w", prefix, requestTimeout, context.DeadlineExceeded))
		})
		defer timer.Stop()
		for object, err := range bucket.List(ctx, prefix) {
			timer.Stop()
			if err != nil && ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			if !yield(object, err) {
				return
			}
			timer.Reset(requestTimeout)
		}
	}
}

// visitChains calls visit with each chain below prefix.
func visitChains(ctx context.Context, bucket objectstore.Bucket, prefix string, visit func(*chain)) error {
	var current *chain
	for object, err := range listObjects(ctx, bucket, prefix) {
		if err != nil {
			return err
		}
		key, sequence, isValid := sessionstore.ParseObjectKey(object.Key)
		if !isValid {
			continue
		}
		if current != nil && current.key != key {
			visit(current)
			current = nil
		}
		if current == nil {
			current = &chain{key: key}
		}
		current.objects, current.sequences = append(current.objects, object), append(current.sequences, sequence)
	}
	if current != nil {
		visit(current)
	}
	return nil
}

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
