package api

import (
	"testing"
	"testing/synctest"
	"time"
)

// flowRecorder is an eventStream that only keeps its state of flow control.
type flowRecorder struct {
	eventStream
	isPaused bool
}

func (r *flowRecorder) Pause() { r.isPaused = true }

func (r *flowRecorder) Resume(_ bool, isOutdated func() bool) {
	r.isPaused = r.isPaused && isOutdated()
}

func TestLateResumeKeepsBlockedStreamPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := &flowRecorder{}
		call := &Call{events: flow, share: &share{backlogWindow: make(chan struct{}, 1)}}
		source := &streamSource{call: call}
		source.HandleBlocked()

		call.share.backlogWindow <- struct{}{} // Another call delays the resumption.
		call.takeBatch()
		synctest.Wait()
		source.HandleBlocked()
		<-call.share.backlogWindow
		time.Sleep(2 * backlogFetchTimeout)
		synctest.Wait()
		if !flow.isPaused {
			t.Fatal("the call of a blocked client is resumed, expected paused")
		}

		call.takeBatch()
		time.Sleep(2 * backlogFetchTimeout)
		synctest.Wait()
		if flow.isPaused {
			t.Error("the call is paused after its client has taken all output, expected resumed")
		}
	})
}
