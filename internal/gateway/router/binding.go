package router

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// getBoundUID returns the only session that may get the call's request, or 0 for any with its key.
// An accepted call needs none, because it ends with its route's session.
func (c *Call) getBoundUID() wire.UID {
	if c.isAccepted() {
		return 0
	}
	return c.request.BoundUID
}

func (c *Call) acceptsSession(uid wire.UID) bool {
	return c.isAccepted() || c.request.AcceptsSession(uid)
}

// bindCalls applies the session that the directory has found to the calls that had started before.
// A call of another session ends, because that session has. Any other call is bound to this one,
// so that no repetition reaches a later session with the same key.
func (d *dispatcher) bindCalls(rt *route, result *wire.DirectoryResult) {
	if !result.Record.Exists() || result.Record.Pointer != nil {
		return
	}
	for _, call := range rt.calls {
		switch {
		case call.id > result.ID || call.isAccepted() || call.needsPlacement() || call.getOperation() == wire.OperationContinue:
		case call.acceptsSession(result.Record.UID):
			call.request.BoundUID = result.Record.UID
		case call.getOperation() == wire.OperationDelete && call.checked:
			d.endCall(call, &wire.Reply{})
		default:
			d.endCall(call, &wire.Reply{Code: wire.CodeNotFound})
		}
	}
}
