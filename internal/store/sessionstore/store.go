// Package sessionstore keeps sessions in an object store.
//
// Each session key has one chain of numbered objects, which outlasts the sessions that use the key.
// Every writer, be it an owner, a former owner or a gateway, creates the object after the last one that it
// knows, so the store itself decides among them. An object is never replaced by other content, and deleted
// text leaves through Store.Purge, which keeps the numbers taken. So a write that arrives late has no effect.
//
// "Rule N" in a comment refers to the list in internal/README.md.
package sessionstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// DefaultConcurrency reads the objects of 200 turns in two round trips.
const DefaultConcurrency = 256

// defaultTransferRate is the Store.TransferRate of a client's request, which is tried once.
const defaultTransferRate = 128 << 10

// ErrConflict reports that another writer has continued the chain.
var ErrConflict = errors.New("another writer has changed the stored session")

// Store reads and writes the chains in a bucket. It is safe for concurrent use.
type Store struct {
	Bucket objectstore.Bucket
	// Concurrency limits the simultaneous requests of one call. Below 2, no call starts a goroutine.
	Concurrency int
	// TransferRate, in bytes a second, gives a large object its time under objectstore.WithStallTimeout. 0 selects a default.
	TransferRate int
	// ReserveMemory, if set, precedes the reads of a load with a bound on their size. It may wait, and its error ends the load.
	ReserveMemory func(ctx context.Context, size int64) error
}

// runTasks calls task with each index below count, and returns the first error.
func (s Store) runTasks(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	if s.Concurrency < 2 || count < 2 {
		for index := range count {
			if err := task(ctx, index); err != nil {
				return err
			}
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.Concurrency)
	for index := range count {
		group.Go(func() error { return task(ctx, index) })
	}
	return group.Wait()
}

// allowTransfer is objectstore.AllowDelay for size bytes. No write shows its progress, nor a read through a proxy that buffers.
func (s Store) allowTransfer(ctx context.Context, size int64) (finish func()) {
	return objectstore.AllowDelay(ctx, time.Duration(size)*time.Second/time.Duration(cmp.Or(s.TransferRate, defaultTransferRate)))
}

// getObject is Bucket.Get for an object of about size bytes.
func (s Store) getObject(ctx context.Context, objectKey string, size int64) ([]byte, error) {
	defer s.allowTransfer(ctx, size)()
	return s.Bucket.Get(ctx, objectKey)
}

// link is a listed object of a chain.
type link struct {
	objectstore.Object
	sequence uint64
}

// listChain returns the objects of key in ascending order.
func (s Store) listChain(ctx context.Context, key string) (chain []link, err error) {
	for object, err := range s.Bucket.List(ctx, FormatSessionPrefix(key)) {
		if err != nil {
			return nil, err
		}
		if _, sequence, isValid := ParseObjectKey(object.Key); isValid {
			chain = append(chain, link{object, sequence})
		}
		objectstore.ReportProgress(ctx)
	}
	return chain, nil
}

// Write adds object to its chain, and with Header.NeedsPurge calls Purge. It succeeds if the chain has the same
// bytes already, and returns ErrConflict if it has others (rule S3).
func (s Store) Write(ctx context.Context, object *Object) error {
	data, err := object.Encode()
	if err != nil {
		return err
	}
	objectKey := FormatObjectKey(object.Key, object.Sequence)
	finishTransfer := s.allowTransfer(ctx, int64(len(data)))
	err = s.Bucket.Create(ctx, objectKey, data)
	finishTransfer()
	if errors.Is(err, objectstore.ErrExists) {
		var existing []byte
		if existing, err = s.getObject(ctx, objectKey, int64(len(data))); err == nil && !bytes.Equal(existing, data) {
			return fmt.Errorf("%w: %s has other bytes", ErrConflict, objectKey)
		}
	}
	if err != nil || !object.NeedsPurge {
		return err
	}
	return s.Purge(ctx, object.Key, object.Sequence)
}

// WriteFirst is Write for the first object of a key whose chain the writer has not read. A sweep may have removed that
// object from a longer chain, so it lists the chain too, at the same time.
func (s Store) WriteFirst(ctx context.Context, object *Object) error {
	var chain []link
	err := s.runTasks(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			return s.Write(ctx, object)
		}
		chain, err = s.listChain(ctx, object.Key)
		return err
	})
	if err != nil || len(chain) == 0 || chain[len(chain)-1].sequence == object.Sequence {
		return err
	}
	// The later objects may also continue this one, if the writer is a former owner.
	session, err := s.LoadHead(ctx, object.Key)
	if err == nil && session.Head.Base > object.Sequence {
		err = s.Purge(ctx, object.Key, object.Sequence+1)
	}
	if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrUnknownFormat) {
		return err
	}
	return fmt.Errorf("%w: %s exists", ErrConflict, chain[len(chain)-1].Key)
}

// Purge replaces the objects of key before the snapshot with sequence by empty ones (rule S4).
func (s Store) Purge(ctx context.Context, key string, sequence uint64) error {
	chain, err := s.listChain(ctx, key)
	if err != nil {
		return err
	}
	return s.emptyObjects(ctx, chain, sequence)
}

// emptyObjects is Purge for a listed chain.
func (s Store) emptyObjects(ctx context.Context, chain []link, sequence uint64) error {
	var objectKeys []string
	for _, object := range chain {
		if object.sequence < sequence && object.Size > 0 {
			objectKeys = append(objectKeys, object.Key)
		}
	}
	return s.runTasks(ctx, len(objectKeys), func(ctx context.Context, index int) error {
		defer objectstore.ReportProgress(ctx)
		return s.Bucket.Put(ctx, objectKeys[index], nil)
	})
}
