package fake

import (
	"context"
	"sync"

	"github.com/caldera-inference/tandem/engine"
)

// backgroundExport fills the objects of a sequence's large snapshots while the sequence continues, as a GPU's
// copy engine does. Its methods belong to the sequence's current owner. A nil one never has an export.
type backgroundExport struct {
	ctx     context.Context
	cancel  context.CancelFunc
	writers *sync.WaitGroup
	// onDone must cause a call of finishExport.
	onDone func()
	// done is nil without an export. It is closed once the objects are filled.
	done chan struct{}
}

// startExport runs write, whose objects no event publishes meanwhile.
func (e *backgroundExport) startExport(objects engine.Objects, write func(context.Context)) {
	release, done := objects.HoldSnapshots(), make(chan struct{})
	e.done = done
	e.writers.Go(func() {
		if write(e.ctx); e.ctx.Err() == nil {
			release()
		}
		close(done)
		e.onDone()
	})
}

// isPending reports whether an export has started, and finishExport has not yet returned true.
func (e *backgroundExport) isPending() bool { return e != nil && e.done != nil }

// finishExport reports once that the export is done. An event must then publish it before the next one starts.
func (e *backgroundExport) finishExport() bool {
	if !e.isPending() {
		return false
	}
	select {
	case <-e.done:
		e.done = nil
		return true
	default:
		return false
	}
}

// cancelExport returns once the sequence's memory is no longer in use.
func (e *backgroundExport) cancelExport() {
	if e != nil {
		e.cancel()
	}
	if e.isPending() {
		<-e.done
	}
}
