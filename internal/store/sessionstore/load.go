package sessionstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// prefetchCount objects are read together with the last, whose header says which are needed. They are all
// that a session of one turn has.
const prefetchCount = 3

// Load returns the latest state of the chain of key, and completes an interrupted purge. The result is never nil:
// with ErrCorrupt it still has the Key and Sequence of its Head, which suffice for Delete.
func (s Store) Load(ctx context.Context, key string) (*Session, error) { return s.load(ctx, key, true) }

// LoadHead is Load without the session's Log.
func (s Store) LoadHead(ctx context.Context, key string) (*Session, error) {
	return s.load(ctx, key, false)
}

func (s Store) load(ctx context.Context, key string, needsLog bool) (*Session, error) {
	session := &Session{Head: Header{Key: key}}
	var damage error
	for {
		chain, err := s.listChain(ctx, key)
		if err != nil || len(chain) == 0 {
			return &Session{Head: Header{Key: key}}, err
		}
		// A purge empties objects only after it has extended the chain.
		if chain[len(chain)-1].sequence == session.Head.Sequence {
			return session, damage
		}
		session = &Session{Head: Header{Key: key, Sequence: chain[len(chain)-1].sequence}}
		if damage = s.readChain(ctx, session, chain, needsLog); !errors.Is(damage, ErrCorrupt) {
			return session, damage
		}
	}
}

// readChain completes session, whose Head has the Key and the Sequence of the last object of chain.
func (s Store) readChain(ctx context.Context, session *Session, chain []link, needsLog bool) error {
	key, last := session.Head.Key, session.Head.Sequence
	if s.ReserveMemory != nil {
		size := sumSizes(chain, last)
		if needsLog {
			size = sumSizes(chain, 0)
		}
		if err := s.ReserveMemory(ctx, size); err != nil {
			return err
		}
	}
	// contents[i] is the object with the number last-i, or nil if that is absent.
	var contents [][]byte
	readObjects := func(count int) error {
		readCount := len(contents)
		if count <= readCount {
			return nil
		}
		defer s.allowTransfer(ctx, sumSizes(chain, last+1-uint64(count)))()
		contents = append(contents, make([][]byte, count-readCount)...)
		return s.runTasks(ctx, count-readCount, func(ctx context.Context, index int) (err error) {
			contents[readCount+index], err = s.Bucket.Get(ctx, FormatObjectKey(key, last-uint64(readCount+index)))
			if errors.Is(err, objectstore.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	firstCount := 1
	for needsLog && firstCount <= prefetchCount && firstCount < len(chain) && chain[len(chain)-1-firstCount].Size > 0 {
		firstCount++
	}
	if err := readObjects(firstCount); err != nil {
		return err
	}
	head, err := DecodeObject(key, last, contents[0])
	if err != nil {
		return err
	}
	session.Head, session.UsedAt = head.Header, chain[len(chain)-1].ModTime.Add(-head.IdleFor)
	// An erasure is a snapshot, and the start and the end of a residency add no entries.
	session.EndsWithDone = head.IsResidencyOpen() && !head.IsRunning && !head.IsSnapshot() && len(head.Entries) > 0
	if head.NeedsPurge { // Its writer may have failed. Every other writer loads first, so only the last object can need this.
		if err := s.emptyObjects(ctx, chain, last); err != nil {
			return err
		}
	}
	if !needsLog || head.IsDeleted {
		return nil
	}
	if err := readObjects(int(last - head.Base + 1)); err != nil {
		return err
	}
	log := newLog()
	for sequence := head.Base; sequence <= last; sequence++ {
		if contents[last-sequence] == nil {
			return fmt.Errorf("%w: object %s is missing", ErrCorrupt, FormatObjectKey(key, sequence))
		}
		object, err := DecodeObject(key, sequence, contents[last-sequence])
		if err != nil {
			return err
		}
		if object.UID != head.UID || object.Base != head.Base || log.WriteAt(log.GetLength(), object.Entries) != nil || log.CountTurns() == 0 {
			return fmt.Errorf("%w: object %s does not continue the previous one", ErrCorrupt, FormatObjectKey(key, sequence))
		}
	}
	session.Log = log
	return nil
}

// sumSizes returns the size of the objects of chain from firstSequence on.
func sumSizes(chain []link, firstSequence uint64) (size int64) {
	for _, object := range chain {
		if object.sequence >= firstSequence {
			size += object.Size
		}
	}
	return size
}
