package delivery

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

var flowActions = map[string]wire.FlowAction{"pause": wire.FlowPause, "resume": wire.FlowResume, "close": wire.FlowClose, "decline": wire.FlowDecline}

// owner is the Publisher of node 1 in epoch 2. The script acts as the gateways 8 and 9.
type owner struct {
	*transcript.Script
	log       sessionlog.Log
	publisher Publisher
}

func TestInteractions(t *testing.T) {
	transcript.Run(t, func(script *transcript.Script) transcript.System {
		return &owner{Script: script, log: sessionlog.New(4)}
	})
}

func (*owner) AdmitEvents(wire.MemberID, clock.Monotonic) bool { return true }

func (o *owner) RunCommand(command transcript.Command) {
	now := o.Now.Monotonic
	gateway := command.GetMember("gateway")
	getNumber := func(key string) uint64 { return transcript.GetArgument(command, key, uint64(0)) }
	switch command.Name {
	case "start":
		o.publisher = NewPublisher(now, "t/s", wire.Record{UID: transcript.UID, Epoch: 2}, &o.log, command.ListMembers("attached"), o.NewSender(1))
	case "append":
		for _, entry := range command.ListEntries() {
			o.log.AppendEntry(entry)
		}
	case "queue-reply":
		message := wire.Reply{CallID: getNumber("call"), PermitNumber: getNumber("permit")}
		o.publisher.QueueReply(Reply{Gateway: gateway, Message: message, StartsReader: command.HasFlag("after"), After: getNumber("after"), Index: getNumber("index")})
	case "commit":
		o.publisher.ReleaseReplies(getNumber("index"), func(reply *wire.Reply) { reply.Key = "t/s" })
		if o.publisher.HasUnsentEvents(getNumber("events")) {
			o.publisher.ReleaseEvents(now, getNumber("events"), o, new(wire.Events))
		}
	case "pause", "resume", "close", "decline":
		isReader := o.publisher.HandleFlow(now, gateway, &wire.Flow{CallID: getNumber("call"), Action: flowActions[command.Name], After: getNumber("after")})
		if !isReader {
			o.Printf("1: the call is not a reader")
		}
	case "repeat-fence":
		o.publisher.RepeatFence(gateway)
	case "mark-ended":
		o.publisher.MarkEnded(gateway)
	case "expire-gateways":
		o.Printf("1: hasDetached=%t", o.publisher.ExpireGateways(now))
	case "redirect-readers":
		o.publisher.RedirectReaders(now, gateway)
	case "redirect-calls":
		o.publisher.RedirectCalls(now, wire.Record{UID: transcript.UID, Epoch: 3})
	case "status":
		o.printStatus()
	default:
		command.Fail("unknown command")
	}
}

func (o *owner) printStatus() {
	readers := "has no reader"
	if attached := o.publisher.ListAttached(); slices.ContainsFunc(attached, o.publisher.HasReader) || slices.ContainsFunc(attached, o.publisher.AwaitsReader) {
		readers = "has a reader"
	}
	o.Printf("1: attached=%v IsFencing=%t HasCalls=%t, %s", o.publisher.ListAttached(), o.publisher.IsFencing(), o.publisher.HasCalls(), readers)
}

func (o *owner) HandleMessage(from, to wire.MemberID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Fence:
		o.NewSender(to).Send(from, &wire.FenceAck{UID: message.Record.UID, Epoch: message.Record.Epoch})
	case *wire.FenceAck:
		o.publisher.MarkFenced(from)
	}
}
