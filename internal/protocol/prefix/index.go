package prefix

import (
	"cmp"
	"container/list"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxIndexHashes bounds an Index to about 100 MB, or 14,000 contexts of 100,000 tokens.
	maxIndexHashes = 1 << 20
	// hintOverhead is the memory of a hint besides its hashes, in hashes.
	hintOverhead = 8
	// maxBucketSize is the number of hints through which one hash is found: the latest ones.
	maxBucketSize = 64
	// maxMatches bounds the result of a lookup.
	maxMatches = 8
	// minHintLifetime protects a hint whose sender has a newer membership than this node.
	minHintLifetime = time.Minute
)

type indexEntry struct {
	*wire.Hint
	receivedAt clock.Running
}

// Index holds the hints that one node has received, and forgets the oldest when it is full.
// It is not safe for concurrent use.
type Index struct {
	// hints has values of type indexEntry, the oldest first, as has each bucket.
	hints     list.List
	byUID     map[wire.UID]*list.Element
	buckets   map[uint64][]*wire.Hint
	hashCount int
	// prunedAt is the time of the last pruneHints, and cursor the hint that the next one examines.
	prunedAt clock.Running
	cursor   *list.Element
}

// NewIndex returns an empty Index.
func NewIndex() *Index {
	return &Index{byUID: map[wire.UID]*list.Element{}, buckets: map[uint64][]*wire.Hint{}}
}

// CountHints returns the number of sessions in the index.
func (x *Index) CountHints() int { return len(x.byUID) }

// ApplyHint replaces or withdraws the hint of a session, unless that is newer. It retains hint.
func (x *Index) ApplyHint(hint *wire.Hint) error {
	hashes, record := hint.Signature.Hashes, &hint.Record
	if len(hashes) > wire.MaxSignatureHashes || len(hint.Key) > wire.MaxKeySize || !record.IsValid() {
		return fmt.Errorf("hint with %d hashes, a key of %d bytes and record %+v: %w", len(hashes), len(hint.Key), record, wire.ErrMalformed)
	}
	if element := x.byUID[record.UID]; element != nil {
		current := element.Value.(indexEntry)
		if current.Record.Epoch > record.Epoch || (current.Record.Epoch == record.Epoch && current.After > hint.After) {
			return nil
		}
		x.removeHint(element)
	}
	if len(hashes) == 0 {
		return nil
	}
	x.byUID[record.UID] = x.hints.PushBack(indexEntry{hint, x.prunedAt})
	x.hashCount += len(hashes) + hintOverhead
	for _, hash := range hashes {
		bucket := x.buckets[hash]
		x.buckets[hash] = append(slices.Delete(bucket, 0, len(bucket)/maxBucketSize), hint)
	}
	for x.hashCount > maxIndexHashes {
		x.removeHint(x.hints.Front())
	}
	return nil
}

// pruneHints removes the hints that are older than lifetime. It also examines one other hint,
// in turn, and removes that unless isAssigned accepts it.
func (x *Index) pruneHints(now clock.Running, lifetime time.Duration, isAssigned func(*wire.Hint) bool) {
	x.prunedAt = now
	for x.hints.Len() > 0 && now.Sub(x.hints.Front().Value.(indexEntry).receivedAt) > lifetime {
		x.removeHint(x.hints.Front())
	}
	element := cmp.Or(x.cursor, x.hints.Front())
	if element == nil || now.Sub(element.Value.(indexEntry).receivedAt) < minHintLifetime {
		x.cursor = nil
		return
	}
	x.cursor = element.Next()
	if !isAssigned(element.Value.(indexEntry).Hint) {
		x.removeHint(element)
	}
}

func (x *Index) removeHint(element *list.Element) {
	if x.cursor == element {
		x.cursor = element.Next()
	}
	hint := x.hints.Remove(element).(indexEntry).Hint
	delete(x.byUID, hint.Record.UID)
	x.hashCount -= len(hint.Signature.Hashes) + hintOverhead
	for _, hash := range hint.Signature.Hashes {
		bucket := slices.DeleteFunc(x.buckets[hash], func(other *wire.Hint) bool { return other == hint })
		if len(bucket) == 0 {
			delete(x.buckets, hash)
		} else {
			x.buckets[hash] = bucket
		}
	}
}

// FindMatches returns the tenant's sessions with the longest common prefixes. Among equal
// ones, a session whose input ends there comes first, because it can be continued. Of the
// others, it returns the latest one of each owner.
func (x *Index) FindMatches(lookup *wire.Lookup) (matches []wire.Match) {
	for hashIndex, hash := range slices.Backward(lookup.Hashes[:min(len(lookup.Hashes), wire.MaxSignatureHashes)]) {
		bucket := x.buckets[hash]
		for _, needsEnd := range [...]bool{true, false} {
			for _, hint := range slices.Backward(bucket) {
				signature := &hint.Signature
				isRedundant := func(match wire.Match) bool {
					return match.Record.UID == hint.Record.UID || (!needsEnd && match.Record.Owner == hint.Record.Owner)
				}
				endsHere := signature.Hashes[len(signature.Hashes)-1] == hash
				if endsHere != needsEnd || slices.ContainsFunc(matches, isRedundant) || GetTenant(hint.Key) != lookup.Tenant {
					continue
				}
				matches = append(matches, wire.Match{Key: hint.Key, Record: hint.Record, HashIndex: hashIndex, Length: signature.Length, IsContinuable: signature.IsContinuable})
				if len(matches) == maxMatches {
					return matches
				}
			}
		}
	}
	return matches
}
