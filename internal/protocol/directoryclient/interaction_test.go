package directoryclient

import (
	"errors"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

var requests = map[string]wire.DirectoryRequest{
	"read":   {Action: wire.DirectoryRead, Key: "t/s", Registration: 7},
	"swap":   {Action: wire.DirectorySwap, Key: "t/s", Version: "v1", Next: wire.Record{UID: transcript.UID, Epoch: 2}, Urgent: true},
	"create": {Action: wire.DirectoryCreate, Key: "t/s", Next: wire.Record{UID: transcript.UID, Epoch: 1}, Permit: wire.Permit{Number: 1}},
}

// cluster has the clients of nodes 1 to 3. The script supplies the directory's results.
type cluster struct {
	*transcript.Script
	clients [4]*Client
}

type directoryFunc func(wire.DirectoryRequest)

func (f directoryFunc) CallDirectory(request wire.DirectoryRequest) { f(request) }

func TestInteractions(t *testing.T) {
	transcript.Run(t, func(script *transcript.Script) transcript.System {
		c := &cluster{Script: script}
		for id := range c.clients {
			printRequest := func(request wire.DirectoryRequest) { c.Printf("%d: %s", id, transcript.FormatValue(request)) }
			c.clients[id] = New(directoryFunc(printRequest), c.NewSender(wire.MemberID(id)))
		}
		return c
	})
}

func (c *cluster) RunCommand(command transcript.Command) {
	id := command.GetMember("node")
	a := c.clients[id]
	requestID := transcript.GetArgument(command, "id", uint64(0))
	registration := wire.Registration(transcript.GetArgument(command, "registration", 0))
	switch command.Name {
	case "register":
		a.SetRegistration(c.Now.Running, registration, c.Now.Monotonic.Add(transcript.GetArgument(command, "ttl", time.Minute)))
	case "status":
		c.Printf("%d: IsRegisteredAs(%d)=%t IsConnected=%t", id, registration, a.IsRegisteredAs(c.Now.Monotonic, registration), a.IsConnected(c.Now.Running))
	case "read", "swap", "create":
		a.StartCall(c.Now.Running, requests[command.Name], Call{UID: transcript.UID, KnownEpoch: 1}, command.GetMember("relay"))
	case "result":
		result := parseResult(requestID, command)
		isOwn := a.HandleResult(c.Now.Running, &result)
		if isOwn {
			c.completeCall(id, result)
		}
	case "expire-forwards":
		for _, result := range a.ExpireForwards(c.Now.Running) {
			c.completeCall(id, result)
		}
	case "send-answer":
		c.NewSender(id).Send(command.GetMember("to"), &wire.DirectoryAnswer{ID: requestID})
	case "forward-create":
		c.NewSender(id).Send(command.GetMember("to"), &wire.DirectoryForward{ID: requestID, Action: wire.DirectoryCreate})
	default:
		command.Fail("unknown command")
	}
}

func parseResult(id uint64, command transcript.Command) wire.DirectoryResult {
	result := wire.DirectoryResult{
		ID: id, Version: transcript.GetArgument(command, "version", ""), Refused: command.HasFlag("refused"), RegistrationEnded: command.HasFlag("registration-ended"),
	}
	if command.HasFlag("epoch") {
		result.Record = wire.Record{UID: transcript.UID, Epoch: transcript.GetArgument(command, "epoch", uint64(0))}
	}
	if command.HasFlag("error") {
		result.Err = errors.New(transcript.GetArgument(command, "error", ""))
	}
	return result
}

func (c *cluster) completeCall(id wire.MemberID, result wire.DirectoryResult) {
	call, exists := c.clients[id].TakeCall(result.ID)
	if exists {
		c.Printf("%d: %s ends with %s", id, transcript.FormatValue(call), transcript.FormatValue(result))
	} else {
		c.Printf("%d: call %d is not in progress", id, result.ID)
	}
}

func (c *cluster) HandleMessage(from, to wire.MemberID, message wire.Message) {
	switch message := message.(type) {
	case *wire.DirectoryForward:
		c.clients[to].HandleForward(from, message)
	case *wire.DirectoryAnswer:
		result, isExpected := c.clients[to].HandleAnswer(from, message)
		if isExpected {
			c.completeCall(to, result)
		} else {
			c.Printf("%d: ignores the answer", to)
		}
	}
}
