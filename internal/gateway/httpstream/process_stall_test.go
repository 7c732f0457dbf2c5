package httpstream

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStallIsReportedUntilEachConnectionWasWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var server Server
		arrivalTime := time.Now()
		tickFor := func(duration time.Duration) {
			for range duration / tickInterval {
				time.Sleep(tickInterval)
				server.recordTick()
			}
		}
		expectStall := func(moment string, expected bool) {
			if actual := server.HasJustStalled(arrivalTime); actual != expected {
				t.Errorf("HasJustStalled is %t %s, expected %t", actual, moment, expected)
			}
		}
		tickFor(time.Minute)
		expectStall("without a stall", false)
		time.Sleep(2 * minStall)
		expectStall("before the first tick after a stall", true)
		tickFor(keepAliveInterval)
		expectStall("at the first keep-alive after a stall", true)
		if server.HasJustStalled(time.Now()) {
			t.Error("HasJustStalled is true for a request that has arrived after the stall")
		}
		tickFor(tickInterval)
		expectStall("after that keep-alive", false)
	})
}
