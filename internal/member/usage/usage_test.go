package usage

import (
	"bytes"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
)

// fullDisk fails every write until hasSpace is set.
type fullDisk struct {
	hasSpace atomic.Bool
	content  bytes.Buffer
}

func (d *fullDisk) Write(data []byte) (int, error) {
	if !d.hasSpace.Load() {
		return 0, syscall.ENOSPC
	}
	return d.content.Write(data)
}

func TestRecordsSurviveLogLevelAndWriteErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 10_000
		var disk fullDisk
		recorder := NewRecorder(slog.New(slog.NewTextHandler(&disk, &slog.HandlerOptions{Level: slog.LevelError})), nil)
		for after := range uint64(recordCount) {
			recorder.AddRecord(Record{
				UID: 0xab, After: after, Key: "acme/run", Model: "fake", RequestID: "req_1", Outcome: "stop",
				InputTokens: 3, CachedTokens: 2, OutputTokens: 1,
			})
		}
		if recorder.Flush() == nil {
			t.Error("Flush succeeded although nothing was written")
		}
		disk.hasSpace.Store(true)
		if err := recorder.Flush(); err != nil {
			t.Fatal(err)
		}
		const expected = "msg=usage id=00000000000000ab-9999 tenant=acme session=run request_id=req_1 model=fake outcome=stop " +
			"input_tokens=3 cached_tokens=2 output_tokens=1 committed=true\n"
		text := disk.content.String()
		if lineCount := strings.Count(text, "\n"); lineCount != recordCount || !strings.HasSuffix(text, expected) {
			t.Errorf("the log has %d lines, expected %d of which the last ends with %q", lineCount, recordCount, expected)
		}
	})
}

func TestFullQueueDropsOnlyCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk fullDisk
		recorder := NewRecorder(slog.New(slog.NewTextHandler(&disk, nil)), nil)
		for range MaxUnwrittenCount + 1 {
			recorder.AddRecord(Record{IsCopy: true})
		}
		recorder.AddRecord(Record{Outcome: "stop"})
		disk.hasSpace.Store(true)
		if err := recorder.Flush(); err != nil {
			t.Fatal(err)
		}
		text := disk.content.String()
		if lineCount := strings.Count(text, "\n"); lineCount != MaxUnwrittenCount+1 || !strings.Contains(text, "outcome=stop") {
			t.Errorf("the log has %d lines, expected %d copies and the owner's record", lineCount, MaxUnwrittenCount)
		}
	})
}
