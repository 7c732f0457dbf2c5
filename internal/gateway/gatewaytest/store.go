package gatewaytest

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// Store is a bucket in memory that a test can turn off.
type Store struct {
	*objectstore.Memory
	// IsDown fails every request.
	IsDown atomic.Bool
	// ReadCount counts the reads of sessions' objects.
	ReadCount atomic.Int64
}

var errStoreDown = errors.New("the test's store is down")

// NewStore returns an empty Store.
func NewStore() *Store { return &Store{Memory: objectstore.NewMemory()} }

// StartClusterWithStore is StartCluster for members that have store.
func StartClusterWithStore(t testing.TB, store objectstore.Bucket, nodeCount int, tokenRate float64, options ...func(*nodeconfig.Config)) *Cluster {
	c := StartCluster(t, 0, 0)
	c.store, c.storeName = store, "test"
	for index := range nodeCount {
		c.StartNode(index, tokenRate, options...)
	}
	return c
}

// Get implements objectstore.Bucket.
func (s *Store) Get(ctx context.Context, key string) ([]byte, error) {
	if s.IsDown.Load() {
		return nil, errStoreDown
	}
	if strings.HasPrefix(key, sessionstore.RootPrefix) {
		s.ReadCount.Add(1)
	}
	return s.Memory.Get(ctx, key)
}

// Create implements objectstore.Bucket.
func (s *Store) Create(ctx context.Context, key string, data []byte) error {
	if s.IsDown.Load() {
		return errStoreDown
	}
	return s.Memory.Create(ctx, key, data)
}

// Put implements objectstore.Bucket.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	if s.IsDown.Load() {
		return errStoreDown
	}
	return s.Memory.Put(ctx, key, data)
}

// List implements objectstore.Bucket.
func (s *Store) List(ctx context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	if s.IsDown.Load() {
		return func(yield func(objectstore.Object, error) bool) { yield(objectstore.Object{}, errStoreDown) }
	}
	return s.Memory.List(ctx, prefix)
}

// HasText reports whether an object of any session contains text.
func (s *Store) HasText(t testing.TB, text string) bool {
	for _, key := range buckettest.ListKeys(t, s.Memory, sessionstore.RootPrefix) {
		if data, _ := s.Memory.Get(t.Context(), key); bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}
