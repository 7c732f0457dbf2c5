package usage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	// ArchivePrefix starts the keys of the records in the store: usage/2027-01-08/130512-HASH.log.gz, with the time of the
	// first record in UTC.
	ArchivePrefix = "usage/"
	keyTimeLayout = "2006-01-02/150405"
	// uploadInterval is how long a record waits for others, and also the timeout of an upload.
	uploadInterval = 10 * time.Second
	// maxArchiveBacklog bounds the lines that wait through an outage of the store, about 200,000. The log has the others.
	maxArchiveBacklog = 64 << 20
	// maxHandoverSize bounds the lines of one object that goes to the directory, whose requests are limited to 1.5 MiB.
	maxHandoverSize = 1 << 20
	// lateCopyDelay is how long before a period a turn's first record may be if another is within the period.
	lateCopyDelay   = 24 * time.Hour
	maxArchiveReads = 32
)

// PutFunc takes the object with key and data.
type PutFunc func(ctx context.Context, key string, data []byte) error

// archive uploads the records of one node in batches.
type archive struct {
	bucket objectstore.Bucket
	logger *slog.Logger
	// putBacklog takes what the bucket has not accepted at the node's exit.
	putBacklog PutFunc

	// uploadMutex orders the uploads.
	uploadMutex sync.Mutex
	mutex       sync.Mutex
	// lines has the records since startTime that the store has not confirmed. An upload is scheduled unless it is empty.
	lines        []byte
	startTime    time.Time
	droppedCount int
}

// Write takes one line.
func (a *archive) Write(line []byte) (int, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.lines) == 0 {
		a.startTime = time.Now()
		time.AfterFunc(uploadInterval, a.uploadAndReschedule)
	}
	if len(a.lines) < maxArchiveBacklog {
		a.lines = append(a.lines, line...)
	} else {
		a.droppedCount++
	}
	return len(line), nil
}

func (a *archive) uploadAndReschedule() {
	hasMore, err := a.upload()
	if err != nil {
		a.logger.Warn("usage records wait for the store", "error", err)
	}
	if hasMore {
		time.AfterFunc(uploadInterval, a.uploadAndReschedule)
	}
}

// upload stores the waiting lines. One that has timed out may store them too, which Period allows.
func (a *archive) upload() (hasMore bool, err error) {
	a.uploadMutex.Lock()
	defer a.uploadMutex.Unlock()
	a.mutex.Lock()
	lines, startTime, nextStartTime := a.lines, a.startTime, time.Now()
	a.mutex.Unlock()
	if len(lines) == 0 {
		return false, nil
	}
	key, data := encodeObject(startTime, lines)
	ctx, cancel := context.WithTimeout(context.Background(), uploadInterval)
	defer cancel()
	if err := a.bucket.Put(ctx, key, data); err != nil {
		return true, fmt.Errorf("store usage records: %w", err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.droppedCount > 0 {
		go a.logger.Error("the store lacks usage records, which are only in this log", "count", a.droppedCount, "since", startTime)
	}
	a.lines, a.startTime, a.droppedCount = bytes.Clone(a.lines[len(lines):]), nextStartTime, 0
	return len(a.lines) > 0, nil
}

// handOver passes the waiting lines to putBacklog, as objects that another member can store.
func (a *archive) handOver() error {
	a.mutex.Lock()
	lines, startTime := a.lines, a.startTime
	a.mutex.Unlock()
	for len(lines) > 0 {
		size := min(len(lines), maxHandoverSize)
		size += bytes.IndexByte(lines[size-1:], '\n')
		key, data := encodeObject(startTime, lines[:size])
		ctx, cancel := context.WithTimeout(context.Background(), uploadInterval)
		err := a.putBacklog(ctx, key, data)
		if cancel(); err != nil {
			return err
		}
		lines = lines[size:]
	}
	return nil
}

// encodeObject returns the object for lines, of which none precedes startTime. Equal arguments give the same key.
func encodeObject(startTime time.Time, lines []byte) (key string, data []byte) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(lines) // A bytes.Buffer cannot fail.
	_ = writer.Close()
	digest := sha256.Sum256(lines)
	return fmt.Sprintf("%s%s-%x.log.gz", ArchivePrefix, startTime.UTC().Format(keyTimeLayout), digest[:16]), compressed.Bytes()
}

// EncodeArchive returns an object for the store with the result of ListLines, or nil data if that is empty.
func (p *Period) EncodeArchive() (key string, data []byte) {
	lines := p.ListLines()
	if len(lines) == 0 {
		return "", nil
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	for _, line := range lines {
		_ = encoder.Encode(line) // It was decoded from JSON.
	}
	return encodeObject(lines[0].Time, encoded.Bytes())
}

// ReadArchive adds the records in bucket that can affect the period.
func (p *Period) ReadArchive(ctx context.Context, bucket objectstore.Bucket) error {
	var keys []string
	for object, err := range bucket.List(ctx, ArchivePrefix) {
		if err != nil {
			return err
		}
		startText := object.Key[len(ArchivePrefix):min(len(ArchivePrefix)+len(keyTimeLayout), len(object.Key))]
		startTime, err := time.Parse(keyTimeLayout, startText)
		isBefore, isAfter := object.ModTime.Before(p.Since.Add(-lateCopyDelay)), !p.Until.IsZero() && startTime.After(p.Until.Add(time.Second))
		if err == nil && path.Ext(object.Key) == ".gz" && !isBefore && !isAfter {
			keys = append(keys, object.Key)
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxArchiveReads)
	for _, key := range keys {
		group.Go(func() error {
			data, err := bucket.Get(ctx, key)
			if err != nil {
				return fmt.Errorf("%s: %w", key, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			lines, err := gzip.NewReader(bytes.NewReader(data))
			if err == nil {
				_, err = p.ReadLog(lines) // gzip's checksum reports any damage.
			}
			if err != nil {
				return fmt.Errorf("%s: %w", key, err)
			}
			return nil
		})
	}
	return group.Wait()
}
