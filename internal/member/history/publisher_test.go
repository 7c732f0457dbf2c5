package history

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type memoryWriter struct {
	mutex      sync.Mutex
	stored     Summaries
	writeCount int
}

func (w *memoryWriter) WriteHistory(_ context.Context, value []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeCount++
	w.stored = Summaries{}
	return json.Unmarshal(value, &w.stored)
}

func (w *memoryWriter) requireCounts(t *testing.T, expectedWriteCount, expectedEventCount int) {
	t.Helper()
	synctest.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	eventCount := 0
	for _, summary := range w.stored.Events {
		eventCount += summary.Count
	}
	if w.writeCount != expectedWriteCount || eventCount != expectedEventCount || len(w.stored.Events) > maxStoredCount {
		t.Errorf("%d writes stored %d events in %d summaries, expected %d writes and %d events", w.writeCount, eventCount, len(w.stored.Events), expectedWriteCount, expectedEventCount)
	}
}

func TestPublisherWritesOnlyChangesAndFailuresAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		var writer memoryWriter
		stop := recorder.StartPublisher(&writer)
		time.Sleep(time.Hour)
		writer.requireCounts(t, 0, 0)
		for index := range 1000 {
			recorder.Record(Event{Kind: Move, Peer: fmt.Sprint("node-", index)})
		}
		writer.requireCounts(t, 0, 0)
		time.Sleep(time.Minute)
		writer.requireCounts(t, 1, 1000)
		recorder.Record(Event{Kind: Failure})
		writer.requireCounts(t, 2, 1001)
		recorder.Record(Event{Kind: Repair})
		stop()
		writer.requireCounts(t, 3, 1002)
	})
}

func TestRunningRequestOutlastsEndedOnes(t *testing.T) {
	var index RequestIndex
	index.AddRunning(&Request{ID: "running"})
	for number := range maxEndedRequestCount + 1 {
		index.AddEnded(&Request{ID: fmt.Sprint(number)})
	}
	for id, expectedCount := range map[string]int{"running": 1, "0": 0, "1": 1} {
		if count := len(index.FindRequests(id)); count != expectedCount {
			t.Errorf("%d requests have the ID %q, expected %d", count, id, expectedCount)
		}
	}
}
