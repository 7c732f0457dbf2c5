package router

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// SetMaxInlinePayloadSize replaces wire.MaxInlinePayloadSize, for a simulation with small inputs.
func (r *Router) SetMaxInlinePayloadSize(size int) { r.calls.maxInlinePayloadSize = size }

// sendPayload answers a node that has admitted a request without its payload.
func (d *dispatcher) sendPayload(from *node, fetch *wire.PayloadFetch) {
	call := d.byID[fetch.CallID]
	if call == nil || call.target != from || call.isAccepted() {
		from.Send(&wire.Flow{CallID: fetch.CallID, Action: wire.FlowWithdraw})
		return
	}
	for _, chunk := range call.request.ListPayloadChunks(fetch) {
		from.Send(&chunk)
	}
}

// withdrawInput stops the target's work on the input of a call that ends without its reply.
func (c *Call) withdrawInput() {
	if c.target != nil && !c.isAccepted() && c.request.GetPayloadSize() > 0 {
		c.target.Send(&wire.Flow{CallID: c.id, Action: wire.FlowWithdraw})
	}
}
