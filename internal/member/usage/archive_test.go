package usage

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

type failingBucket struct {
	*objectstore.Memory
	isDown atomic.Bool
}

// Put fails after its write while the bucket is down.
func (b *failingBucket) Put(ctx context.Context, key string, data []byte) error {
	if err := b.Memory.Put(ctx, key, data); err != nil || !b.isDown.Load() {
		return err
	}
	return errors.New("timeout")
}

func TestFlushHandsOverRecordsDuringOutage(t *testing.T) {
	const recordCount = 10_000
	bucket, backlog := &failingBucket{Memory: objectstore.NewMemory()}, &failingBucket{Memory: objectstore.NewMemory()}
	bucket.isDown.Store(true)
	recorder := NewRecorder(slog.New(slog.DiscardHandler), nil)
	recorder.StartArchive(bucket, "node-0", backlog.Put)
	for index := range recordCount {
		recorder.AddRecord(Record{UID: 1, After: uint64(index), Key: "acme/a"})
	}
	var period Period
	if err := errors.Join(recorder.Flush(), period.ReadArchive(t.Context(), backlog)); err != nil || len(period.ListLines()) != recordCount {
		t.Errorf("the backlog has %d turns (error %v), expected %d", len(period.ListLines()), err, recordCount)
	}
	if backlog.isDown.Store(true); recorder.Flush() == nil {
		t.Error("Flush succeeds although neither the store nor the backlog has confirmed the records")
	}
}

func TestArchiveHasEachTurnOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &failingBucket{Memory: objectstore.NewMemory()}
		expectTurns := func(period Period, expected int) {
			t.Helper()
			if err := period.ReadArchive(t.Context(), bucket); err != nil || len(period.ListLines()) != expected {
				t.Fatalf("the store has %v (error %v), expected %d turns", period.ListLines(), err, expected)
			}
		}
		recorder := NewRecorder(slog.New(slog.DiscardHandler), nil)
		recorder.StartArchive(bucket, "node-0", nil)
		recorder.AddRecord(Record{UID: 1, Key: "acme/a"})
		time.Sleep(3 * lateCopyDelay)
		expectTurns(Period{}, 1)

		boundary := time.Now()
		bucket.isDown.Store(true)
		recorder.AddRecord(Record{UID: 2, Key: "acme/b"})
		time.Sleep(time.Minute + time.Second)
		bucket.isDown.Store(false)
		recorder.AddRecord(Record{UID: 3, Key: "acme/c"})
		if err := recorder.Flush(); err != nil {
			t.Fatal(err)
		}
		expectTurns(Period{}, 3)
		expectTurns(Period{Since: boundary}, 2)
		expectTurns(Period{Until: boundary}, 1)
	})
}
