package sessionstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// A store can lack objects that it has confirmed to a resident session: it may be a backup, a copy, or the successor of
// the store in which the session started. The owner has the whole log, and so writes them again (rule S7).

// ErrIncomplete reports that an object was written, but that the chain is not readable without WriteChain.
var ErrIncomplete = errors.New("the stored session lacks an earlier object")

// WriteNext is Write for an owner. It also looks for the previous object, at the same time. That suffices, because
// its writer has done the same, and a backup has the start of a chain.
func (s Store) WriteNext(ctx context.Context, object *Object) error {
	if object.IsSnapshot() {
		return s.Write(ctx, object)
	}
	var previousErr error
	err := s.runTasks(ctx, 2, func(ctx context.Context, index int) error {
		if index == 0 {
			return s.Write(ctx, object)
		}
		if previousErr = s.Bucket.CheckExistence(ctx, FormatObjectKey(object.Key, object.Sequence-1)); errors.Is(previousErr, objectstore.ErrNotFound) {
			return nil
		}
		return previousErr
	})
	if err == nil && previousErr != nil {
		return ErrIncomplete
	}
	return err
}

// WriteLast is WriteNext for the object after which the nodes drop the log. It reads the whole chain back.
func (s Store) WriteLast(ctx context.Context, object *Object) error {
	if err := s.Write(ctx, object); err != nil || object.IsSnapshot() {
		return err
	}
	session, err := s.Load(ctx, object.Key)
	if errors.Is(err, ErrCorrupt) || err == nil && session.Head.Sequence < object.Sequence {
		return ErrIncomplete
	}
	return err
}

// WriteChain writes the object of the last boundary of log, and then the missing ones that it continues. An interrupted
// call thus leaves a damaged chain, and never an earlier state. writer is as in NewBoundaryObject.
func (s Store) WriteChain(ctx context.Context, key string, writer wire.UID, log *sessionlog.Log) error {
	claim, last := NewBoundaryObject(key, writer, log, 0), NewBoundaryObject(key, writer, log, len(log.ListBoundaries())-1)
	chain, err := s.listChain(ctx, key)
	if err != nil {
		return err
	}
	chain = slices.DeleteFunc(chain, func(object link) bool { return object.sequence == last.Sequence })
	if err := s.checkLastWriter(ctx, claim, chain); err != nil {
		return err
	}
	if log.IsEvicted() { // A snapshot after the residency's last object also replaces those that are damaged.
		if err := s.WriteLast(ctx, last); !errors.Is(err, ErrIncomplete) {
			return err
		}
		last.Sequence++
		last.Base, last.Entries = last.Sequence, log.ReadRange(0, log.GetLength())
		return s.Write(ctx, last)
	}
	if err := s.Write(ctx, last); err != nil {
		return err
	}
	isListed := map[uint64]bool{}
	for _, object := range chain {
		isListed[object.sequence] = true
	}
	var earlier, own []*Object
	for sequence := last.Base; sequence < last.Sequence; sequence++ {
		switch {
		case isListed[sequence]:
		case sequence < claim.Sequence:
			object := &Object{Header: claim.Header}
			object.Sequence = sequence
			earlier = append(earlier, object)
		default:
			own = append(own, NewBoundaryObject(key, writer, log, int(sequence-claim.Sequence)))
		}
	}
	if len(earlier) > 0 {
		if earlier[0].Entries, err = s.findMissingEntries(ctx, claim, earlier[0].Sequence, log, chain); err != nil {
			return err
		}
		slices.Reverse(earlier)
	}
	if err := s.writeObjects(ctx, earlier); err != nil {
		return err
	}
	return s.writeObjects(ctx, own)
}

// checkLastWriter returns ErrConflict if chain ends, within the numbers of the residency of claim, with another writer's
// object. A write after a gap would not meet that (rule S3).
func (s Store) checkLastWriter(ctx context.Context, claim *Object, chain []link) error {
	if len(chain) == 0 || chain[len(chain)-1].sequence < claim.Sequence {
		return nil
	}
	object, err := s.readObject(ctx, claim.Key, chain[len(chain)-1])
	switch {
	case errors.Is(err, ErrCorrupt):
		return nil
	case err == nil && object.Writer != claim.Writer:
		return fmt.Errorf("%w: %s is not of this residency", ErrConflict, chain[len(chain)-1].Key)
	}
	return err
}

func (s Store) readObject(ctx context.Context, key string, listed link) (*Object, error) {
	data, err := s.getObject(ctx, listed.Key, listed.Size)
	if err != nil {
		return nil, err
	}
	return DecodeObject(key, listed.sequence, data)
}

// findMissingEntries returns what the objects of chain lack of the log that was restored before claim. Nothing records
// how that was divided, so the first missing object, with sequence, gets all of it.
func (s Store) findMissingEntries(ctx context.Context, claim *Object, sequence uint64, log *sessionlog.Log, chain []link) ([]byte, error) {
	start, end := 0, int(log.ListBoundaries()[0].Start)
	for _, listed := range chain {
		if listed.sequence < claim.Base || listed.sequence >= claim.Sequence {
			continue
		}
		switch object, err := s.readObject(ctx, claim.Key, listed); {
		case errors.Is(err, ErrCorrupt):
			return nil, nil // Only the snapshot at the eviction can repair this chain.
		case err != nil:
			return nil, err
		case listed.sequence < sequence:
			start += len(object.Entries)
		default:
			end -= len(object.Entries)
		}
	}
	return log.ReadRange(start, max(end, 0)), nil
}

// writeObjects writes the last of objects after all others, so that its existence implies theirs.
func (s Store) writeObjects(ctx context.Context, objects []*Object) error {
	if len(objects) == 0 {
		return nil
	}
	if err := s.runTasks(ctx, len(objects)-1, func(ctx context.Context, index int) error { return s.Write(ctx, objects[index]) }); err != nil {
		return err
	}
	return s.Write(ctx, objects[len(objects)-1])
}
