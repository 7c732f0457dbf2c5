package call

import (
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/delivery"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func formatRefusal(code wire.Code, format string, arguments ...any) wire.Reply {
	return wire.Reply{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// RecordRefusal returns the reply for a lack of resource. The refusal is counted with the reply.
func (c *Call) RecordRefusal(resource wire.Resource) wire.Reply {
	c.shortage = resource
	refusal := formatRefusal(wire.CodeNoCapacity, "no capacity to protect a turn with an input of %d bytes and max_tokens %d (exhausted: %s)",
		c.Request.GetInputSize(), c.Request.MaxTokens, resource)
	refusal.Resource = resource
	if resource == wire.ResourceLink && c.IsRendered() && !c.Request.IsLogOnly {
		if delay := c.services.Settings.GetCopyDelay(c.CountNewTokens(), wire.RoleOwner, restorelimit.Rates{}); delay > admission.MaxCopyDelay {
			refusal.Message += fmt.Sprintf("; the copy of its blocks takes %v at the nodes' --link-gbps and --link-share", delay.Round(time.Second))
			refusal.IsPermanent = true
		}
	}
	return refusal
}

// recordPermanentRefusal is RecordRefusal for a turn that would not fit an idle node.
func (c *Call) recordPermanentRefusal(resource wire.Resource) wire.Reply {
	refusal := c.RecordRefusal(resource)
	refusal.IsPermanent = true
	return refusal
}

// NewAcceptance returns the successful reply for turn of the session with key and log.
func (c *Call) NewAcceptance(key string, log *sessionlog.Log, turn *sessionlog.Turn) wire.Reply {
	reply := log.DescribeTurn(c.Request, turn)
	reply.Key, reply.Charge = key, ComputeCharge(c.services.Settings, log)
	reply.Charge.AddedBytes, reply.IsLogOnly = c.addedBytes, log.IsLogOnly()
	return reply
}

func (c *Call) addressReply(reply *wire.Reply) {
	reply.CallID = c.Request.CallID
	reply.PermitNumber = c.Request.Permit.Number
	if c.shortage != "" {
		c.services.Report(telemetry.Event{Kind: telemetry.EventRefused, Cause: telemetry.Cause(c.shortage), Key: c.Request.Key})
	}
}

// SendReply sends a reply that reveals nothing of a session's log.
func (c *Call) SendReply(reply wire.Reply) {
	c.addressReply(&reply)
	c.services.Sender.Send(c.Gateway, &reply)
}

// SendRetry asks the gateway to repeat the call. record is the newest that the node knows.
func (c *Call) SendRetry(record wire.Record) {
	c.SendReply(wire.Reply{Code: wire.CodeRetry, Record: record})
}

// SendProgress restarts the gateway's timeout for the call.
func (c *Call) SendProgress() {
	c.services.Sender.Send(c.Gateway, &wire.RenderProgress{CallID: c.Request.CallID})
}

// SendAbsence is SendRetry on a node that is not needed by the session.
func (c *Call) SendAbsence(record wire.Record) {
	c.SendRetry(record)
	c.services.Sender.Send(c.Gateway, &wire.Absent{Key: c.Request.Key, UID: c.Request.UID, Epoch: c.Request.Epoch})
}

// NewDeferredReply returns reply as one that waits for the commit of the Append with index. A
// successful reply to a streaming operation is followed by its events.
func (c *Call) NewDeferredReply(reply wire.Reply, index uint64) delivery.Reply {
	c.addressReply(&reply)
	after := reply.Turn.After
	if c.Request.Operation == wire.OperationRead {
		after = c.Request.After
	}
	return delivery.Reply{
		Gateway: c.Gateway, Message: reply, Index: index, After: after,
		StartsReader: reply.Code == wire.CodeOK && c.Request.Operation.HasEvents() && (!c.Request.IsPoll || reply.Turn.DoneID != 0),
		OnRemove:     c.services.replies.chargeReply(c.GetTenant(), &reply),
	}
}
