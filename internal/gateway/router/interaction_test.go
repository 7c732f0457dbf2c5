package router

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

// The scripts run a Router, member 9, with one call. Nodes 1 and 2 answer pings, and send
// messages only on a command. RECORD stands for epoch=N owner=ID [uid=UID]. The commands are:
//
//	create [source=BYTES] | read | close     the client starts or ends its call
//	delete [uid=UID] | repeat uid=UID        starts a delete, or a create, with a BoundUID
//	refuse                                   the gateway ends the call with a refusal
//	reply node=ID [RECORD] [code=CODE] [unverified] [unconfirmed]   answers the node's last request
//	events node=ID epoch=N first=EVENT TEXT...        sends tokens
//	fence node=ID RECORD                     announces an epoch
//	absent node=ID                           answers that the node lacks the session
//	result [RECORD] [code=CODE] [timeout]    completes the oldest directory request
//	stall node=ID | resume node=ID           delays the node's frames, or delivers them
//	run for=DURATION                         time passes
func TestInteractions(t *testing.T) { transcript.Run(t, newCluster) }

const (
	gatewayID  wire.MemberID = 9
	sessionKey               = "tenant/id"
	sessionUID wire.UID      = 7
)

// cluster implements Environment and Handler.
type cluster struct {
	idleNetwork
	script *transcript.Script
	router *Router
	call   *Call
	nodes  []*scriptedNode
	// inTransit holds the deliveries of frames, and directoryIDs the unanswered requests, oldest first.
	inTransit    []func()
	directoryIDs []uint64
}

func newCluster(script *transcript.Script) transcript.System {
	c := &cluster{script: script}
	members := nodetest.NewMembers(2)
	for _, member := range members {
		member.Models = []string{"model"}
		n := &scriptedNode{cluster: c, id: member.ID}
		n.links = link.NewTable[struct{}](n.id, n, n)
		c.nodes = append(c.nodes, n)
	}
	c.router = New(gatewayID, 1, c)
	c.router.SetMembers(script.Now.Monotonic, members)
	c.router.SetRegistration(1)
	c.runFor(time.Second)
	return c
}

// HandleMessage is unused, because the members exchange whole frames.
func (c *cluster) HandleMessage(_, _ wire.MemberID, _ wire.Message) {}

func (c *cluster) RunCommand(command transcript.Command) {
	now := c.script.Now.Monotonic
	switch command.Name {
	case "create":
		source := make([]byte, transcript.GetArgument(command, "source", uint64(0)))
		c.call = c.router.Start(now, wire.Request{Operation: wire.OperationCreate, Key: sessionKey, KeyIsNew: true, Model: "model", Source: source}, c)
	case "read":
		c.call = c.router.Start(now, wire.Request{Operation: wire.OperationRead, Key: sessionKey}, c)
	case "delete", "repeat":
		operation := map[string]wire.Operation{"delete": wire.OperationDelete, "repeat": wire.OperationCreate}[command.Name]
		c.call = c.router.Start(now, wire.Request{Operation: operation, Key: sessionKey, BoundUID: wire.UID(transcript.GetArgument(command, "uid", uint64(0)))}, c)
	case "close":
		c.router.Close(now, c.call)
	case "refuse":
		c.router.Refuse(now, c.call)
	case "result":
		result := wire.DirectoryResult{ID: c.directoryIDs[0], Record: parseRecord(command), ResetAge: transcript.GetArgument(command, "reset", time.Duration(0))}
		if command.HasFlag("timeout") {
			result.Err = context.DeadlineExceeded
		}
		c.directoryIDs = c.directoryIDs[1:]
		c.router.HandleDirectoryResult(now, result)
	case "run":
		c.runFor(transcript.GetArgument(command, "for", time.Duration(0)))
	default:
		c.nodes[command.GetMember("node")-1].runCommand(command)
	}
	c.runFor(time.Millisecond)
}

// parseRecord returns the record in the arguments of command, which has both nodes as members unless it has failed.
func parseRecord(command transcript.Command) wire.Record {
	uid := wire.UID(transcript.GetArgument(command, "uid", uint64(sessionUID)))
	record := wire.Record{UID: uid, Epoch: transcript.GetArgument(command, "epoch", uint64(0)), Owner: command.GetMember("owner")}
	switch {
	case record.Epoch == 0:
		return wire.Record{}
	case record.Owner == 0:
		record.Failure = parseCode(command)
	default:
		record.Buddies = []wire.MemberID{3 - record.Owner}
	}
	return record
}

func parseCode(command transcript.Command) wire.Code {
	return wire.Code(transcript.GetArgument(command, "code", ""))
}

func (c *cluster) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		c.script.Now.Monotonic = c.script.Now.Monotonic.Add(time.Millisecond)
		c.router.Flush(c.script.Now.Monotonic)
		for _, n := range c.nodes {
			n.links.SetTime(c.script.Now.Monotonic)
			n.links.Flush()
		}
		for ; len(c.inTransit) > 0; c.inTransit = c.inTransit[1:] {
			c.inTransit[0]()
		}
	}
}

// shownFields keeps sizes and keys out of the transcripts.
var shownFields = regexp.MustCompile(`^\w+|\b(Operation|Action|Code|Failure|Epoch|Owner|Number|PermitNumber|FirstID|After|Entries|IsUnverified)=(\[.*?]|\w+)`)

func formatValue(value any) string {
	return strings.Join(shownFields.FindAllString(transcript.FormatValue(value), -1), " ")
}

func (c *cluster) printFrame(from, to wire.MemberID, frame []byte) {
	for message := range nodetest.ReadMessages(frame) {
		if _, isProbe := message.(*wire.Probe); !isProbe { // the tests of package link cover probes
			c.script.Printf("%d->%d %s", from, to, formatValue(message))
		}
	}
}

func (c *cluster) printError(err error) {
	if err != nil {
		c.script.Printf("error: %v", err)
	}
}

func (c *cluster) SendFrame(to wire.MemberID, frame []byte) {
	frame = slices.Clone(frame)
	c.printFrame(gatewayID, to, frame)
	c.inTransit = append(c.inTransit, func() {
		n := c.nodes[to-1]
		c.printError(n.links.HandleFrame(gatewayID, frame))
		n.links.Flush()
	})
}

func (c *cluster) CallDirectory(request wire.DirectoryRequest) {
	c.script.Printf("%d->etcd %s", gatewayID, formatValue(request))
	c.directoryIDs = append(c.directoryIDs, request.ID)
}

func (c *cluster) HandleReply(reply *wire.Reply) { c.script.Printf("client: %s", formatValue(reply)) }

func (c *cluster) HandleEvent(id uint64, entry *wire.Entry) {
	c.script.Printf("client: event %d is %s", id, entry.Text)
}

func (c *cluster) HandleError(code wire.Code, _ string)    { c.script.Printf("client: error %s", code) }
func (*cluster) HandleBacklog(Backlog)                     {}
func (*cluster) ReportStall(string)                        {}
func (*cluster) ReportPause(string, uint64, time.Duration) {}

// idleNetwork is the part of link.Network that reports nothing.
type idleNetwork struct{}

func (idleNetwork) IsSending(wire.MemberID, time.Duration) bool  { return false }
func (idleNetwork) SamplePath(wire.MemberID) detector.PathSample { return detector.PathSample{} }
func (idleNetwork) Disconnect(wire.MemberID)                     {}

// scriptedNode implements link.Network and link.Handler.
type scriptedNode struct {
	idleNetwork
	cluster     *cluster
	id          wire.MemberID
	links       *link.Table[struct{}]
	lastRequest wire.Request
	// stalledFrames holds the deliveries since isStalled was set.
	isStalled     bool
	stalledFrames []func()
}

func (n *scriptedNode) runCommand(command transcript.Command) {
	gateway, request := n.links.GetPeer(gatewayID), &n.lastRequest
	switch command.Name {
	case "reply":
		gateway.Send(&wire.Reply{
			CallID: request.CallID, PermitNumber: request.Permit.Number, Code: parseCode(command), Record: parseRecord(command),
			IsUnverified: command.HasFlag("unverified"), Turn: wire.TurnInfo{NeedsConfirmation: command.HasFlag("unconfirmed")},
		})
	case "events":
		events := wire.Events{CallID: request.CallID, Epoch: parseRecord(command).Epoch, FirstID: transcript.GetArgument(command, "first", uint64(1))}
		for _, entry := range command.ListEntries() {
			events.Entries = entry.Encode(events.Entries)
		}
		gateway.Send(&events)
	case "fence":
		gateway.Send(&wire.Fence{Key: sessionKey, Record: parseRecord(command)})
	case "absent":
		gateway.Send(&wire.Absent{Key: sessionKey, UID: request.UID, Epoch: request.Epoch})
	case "stall":
		n.isStalled = true
	case "resume":
		n.cluster.inTransit = append(n.cluster.inTransit, n.stalledFrames...)
		n.isStalled = false
		n.stalledFrames = nil
	default:
		command.Fail("unknown command")
	}
}

func (n *scriptedNode) SendFrame(_ wire.MemberID, frame []byte) {
	c := n.cluster
	frame = slices.Clone(frame)
	deliver := func() {
		c.printFrame(n.id, gatewayID, frame)
		c.printError(c.router.HandleFrame(c.script.Now.Monotonic, n.id, frame))
		c.router.Flush(c.script.Now.Monotonic)
	}
	if n.isStalled {
		n.stalledFrames = append(n.stalledFrames, deliver)
	} else {
		c.inTransit = append(c.inTransit, deliver)
	}
}

func (n *scriptedNode) HandleMessage(_ *link.Peer[struct{}], message wire.Message) error {
	if request, isRequest := message.(*wire.Request); isRequest {
		n.lastRequest = *request
	}
	return nil
}

// DescribeSelf makes node 1 the only one with free slots, and so the first choice for a create.
func (n *scriptedNode) DescribeSelf(*link.Peer[struct{}]) wire.Load {
	return wire.Load{Flags: wire.LoadReady, FreeSlots: 2 - int(n.id)}
}

func (*scriptedNode) HandleLoss(*link.Peer[struct{}])                    {}
func (*scriptedNode) HandleSuspicion(*link.Peer[struct{}])               {}
func (*scriptedNode) AdmitRelay(_ *link.Peer[struct{}], size, _ int) int { return size }
