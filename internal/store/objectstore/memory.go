package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"
)

// Memory is a Bucket in this process's memory, for tests.
type Memory struct {
	// Now gives each object its ModTime. It may be replaced before the first write.
	Now func() time.Time

	mutex   sync.Mutex
	objects *btree.BTreeG[memoryObject]
}

type memoryObject struct {
	key     string
	data    []byte
	modTime time.Time
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory {
	const degree = 16
	return &Memory{Now: time.Now, objects: btree.NewG(degree, func(a, b memoryObject) bool { return a.key < b.key })}
}

// accessObject calls access under the lock, with the object at key if that exists.
func (m *Memory) accessObject(ctx context.Context, key string, access func(object memoryObject, exists bool) error) error {
	if err := CheckKey(key); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return access(m.objects.Get(memoryObject{key: key}))
}

// Get implements Bucket.
func (m *Memory) Get(ctx context.Context, key string) (data []byte, err error) {
	err = m.accessObject(ctx, key, func(object memoryObject, exists bool) error {
		if !exists {
			return ErrNotFound
		}
		data = bytes.Clone(object.data)
		return nil
	})
	return data, err
}

// CheckExistence implements Bucket.
func (m *Memory) CheckExistence(ctx context.Context, key string) error {
	return m.accessObject(ctx, key, func(_ memoryObject, exists bool) error {
		if !exists {
			return ErrNotFound
		}
		return nil
	})
}

// Create implements Bucket.
func (m *Memory) Create(ctx context.Context, key string, data []byte) error {
	return m.writeObject(ctx, key, data, false)
}

// Put implements Bucket.
func (m *Memory) Put(ctx context.Context, key string, data []byte) error {
	return m.writeObject(ctx, key, data, true)
}

func (m *Memory) writeObject(ctx context.Context, key string, data []byte, mayReplace bool) error {
	return m.accessObject(ctx, key, func(_ memoryObject, exists bool) error {
		if exists && !mayReplace {
			return ErrExists
		}
		m.objects.ReplaceOrInsert(memoryObject{key, bytes.Clone(data), m.Now()})
		return nil
	})
}

// Delete implements Bucket.
func (m *Memory) Delete(ctx context.Context, key string) error {
	return m.accessObject(ctx, key, func(memoryObject, bool) error {
		m.objects.Delete(memoryObject{key: key})
		return nil
	})
}

// List implements Bucket.
func (m *Memory) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := cmp.Or(CheckPrefix(prefix), ctx.Err()); err != nil {
			yield(Object{}, err)
			return
		}
		m.mutex.Lock()
		snapshot := m.objects.Clone()
		m.mutex.Unlock()
		snapshot.AscendGreaterOrEqual(memoryObject{key: prefix}, func(object memoryObject) bool {
			return strings.HasPrefix(object.key, prefix) && yield(Object{object.key, int64(len(object.data)), object.modTime}, nil)
		})
	}
}

// CheckSpace implements Bucket.
func (m *Memory) CheckSpace(context.Context, int64) error { return nil }

// Close implements Bucket.
func (m *Memory) Close() error { return nil }
