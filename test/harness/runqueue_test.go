package harness

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestMeasureWait(t *testing.T) {
	origin := time.Unix(1e9, 0)
	getWallTime := func(milliseconds time.Duration) time.Time { return origin.Add(milliseconds * time.Millisecond) }
	newWait := func(process, thread string, start, end time.Duration) runQueueWait {
		return runQueueWait{process, thread, getWallTime(start), getWallTime(end)}
	}
	// The monotonic clock advances by only 40 ms from 200 to 1,000 ms of the wall clock.
	var samples []clockSample
	for wall := time.Duration(0); wall <= 1400; wall += 20 {
		if wall <= 200 {
			samples = append(samples, clockSample{getWallTime(wall), wall * time.Millisecond})
		} else if wall >= 1000 {
			samples = append(samples, clockSample{getWallTime(wall), (wall - 760) * time.Millisecond})
		}
	}
	// Each silence lasts 120 ms. All times are in milliseconds.
	for name, test := range map[string]struct {
		waits         []runQueueWait
		end, expected time.Duration
	}{
		"no wait":            {nil, 1300, 0},
		"one thread twice":   {[]runQueueWait{newWait("node", "1", 1190, 1220), newWait("node", "1", 1260, 1300)}, 1300, 70},
		"two threads":        {[]runQueueWait{newWait("node", "1", 1250, 1300), newWait("node", "2", 1260, 1300)}, 1300, 50},
		"other process":      {[]runQueueWait{newWait("other", "1", 1200, 1300)}, 1300, 0},
		"before the silence": {[]runQueueWait{newWait("node", "1", 1000, 1200)}, 1300, 20},
		"beyond the silence": {[]runQueueWait{newWait("node", "1", 1210, 1400)}, 1300, 90},
		"omitted steal":      {[]runQueueWait{newWait("node", "1", 200, 1000)}, 1040, 40},
	} {
		monitor := runQueueMonitor{samples: samples, waits: test.waits}
		if actual := monitor.measureWait("node", getWallTime(test.end), 120*time.Millisecond); actual != test.expected*time.Millisecond {
			t.Errorf("%s: the wait is %v, expected %d ms", name, actual, test.expected)
		}
	}
}

func TestCounterReadsOnlyTheWait(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "schedstat"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	counter := threadCounter{file: file, totalWait: 5 * time.Millisecond}
	if _, err := counter.readIncrease(); err == nil {
		t.Error("an empty file gives no error")
	}
	if _, err := file.WriteString("900000000 75000000 12\n"); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []time.Duration{70 * time.Millisecond, 0} {
		if actual, err := counter.readIncrease(); actual != expected || err != nil {
			t.Errorf("the increase is %v with error %v, expected %v", actual, err, expected)
		}
	}
}
