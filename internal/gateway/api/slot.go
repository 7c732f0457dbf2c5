package api

import (
	"context"
	"net/http"
	"sync/atomic"
)

// processorSlot is a request's permission to compute. The request releases it before
// it waits for its client or for a node.
type processorSlot struct {
	share  *share
	isHeld atomic.Bool
}

// acquire returns false if ctx ends first.
func (p *processorSlot) acquire(ctx context.Context) bool {
	select {
	case p.share.tenantSlots <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	p.share.gatewaySlots <- struct{}{}
	p.isHeld.Store(true)
	return true
}

// release reports whether the slot was held.
func (p *processorSlot) release() bool {
	wasHeld := p.isHeld.Swap(false)
	if wasHeld {
		<-p.share.gatewaySlots
		<-p.share.tenantSlots
	}
	return wasHeld
}

// yieldingWriter releases slot before a write, which blocks if the client does not read.
type yieldingWriter struct {
	http.ResponseWriter
	slot *processorSlot
}

func (w yieldingWriter) Write(data []byte) (int, error) { return w.Unwrap().Write(data) }

// Unwrap serves http.ResponseController.
func (w yieldingWriter) Unwrap() http.ResponseWriter {
	w.slot.release()
	return w.ResponseWriter
}
