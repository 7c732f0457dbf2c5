// Package objectstore reads and writes immutable objects in a directory, S3, GCS or Azure Blob Storage.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strings"
	"time"
)

var (
	// ErrNotFound reports that no object has the key.
	ErrNotFound = errors.New("object not found")
	// ErrExists reports that Create found an object at the key.
	ErrExists = errors.New("object already exists")
	// ErrFull is the result of CheckSpace.
	ErrFull = errors.New("the store's volume is nearly full")
)

// Object describes a listed object.
type Object struct {
	Key     string
	Size    int64
	ModTime time.Time
}

// Bucket is a strongly consistent object store. It is safe for concurrent use.
//
// A key is a sequence of segments that "/" separates. A segment has 1 to 255 bytes of A-Z, a-z, 0-9, "_", "-", "." and
// "=", and does not start with ".". No key is a directory of another key.
//
// After any error other than ErrExists, a write may still take effect, even after the call has returned.
type Bucket interface {
	// Get returns the object's bytes, or ErrNotFound. It calls ReportProgress while they arrive.
	Get(ctx context.Context, key string) ([]byte, error)
	// CheckExistence returns ErrNotFound unless the object exists.
	CheckExistence(ctx context.Context, key string) error
	// Create durably writes the object if the key is absent, and otherwise returns ErrExists. Of concurrent calls in
	// any processes, at most one succeeds. A call can conflict with its own retry, so compare the bytes after ErrExists.
	Create(ctx context.Context, key string, data []byte) error
	// Put durably writes the object, and atomically replaces an existing one.
	Put(ctx context.Context, key string, data []byte) error
	// Delete durably removes the object. An absent key is not an error.
	Delete(ctx context.Context, key string) error
	// List yields the objects below prefix at any depth, in ascending order of their keys. The prefix is empty or ends
	// with "/". An error ends the sequence.
	List(ctx context.Context, prefix string) iter.Seq2[Object, error]
	// CheckSpace returns ErrFull if size further bytes would leave too little for the turns that run and for deletions,
	// which write before they free anything.
	CheckSpace(ctx context.Context, size int64) error
	// Close releases the connections.
	Close() error
}

const maxSegmentSize = 255

var segmentPattern = regexp.MustCompile(`^[A-Za-z0-9_=-][A-Za-z0-9_.=-]*$`)

// CheckKey returns an error unless key has the syntax that Bucket requires.
func CheckKey(key string) error {
	for segment := range strings.SplitSeq(key, "/") {
		if len(segment) > maxSegmentSize || !segmentPattern.MatchString(segment) {
			return fmt.Errorf("object key %.200q has the invalid segment %.64q", key, segment)
		}
	}
	return nil
}

// CheckPrefix returns an error unless prefix is a valid argument of Bucket.List.
func CheckPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	directory, hasSlash := strings.CutSuffix(prefix, "/")
	if !hasSlash {
		return fmt.Errorf("object prefix %.200q does not end with a slash", prefix)
	}
	return CheckKey(directory)
}
