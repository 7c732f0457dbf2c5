package host

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

// The scripts run four Hosts on four racks, a gateway and a directory. Nothing takes time,
// and after each command all messages are delivered in order. The commands are:
//
//	create node=ID [tokens=N]    the gateway creates a session with an input of one block
//	turn node=ID after=EVENT     the gateway starts the next turn
//	read node=ID after=EVENT     the gateway reads the session's events
//	generate node=ID text=TEXT   the node's engine emits a token
//	crash node=(ID,...)          the nodes' connections are refused
//	drain node=ID                the node starts to drain
//	run for=DURATION             time passes
func TestInteractions(t *testing.T) { transcript.Run(t, newCluster) }

const (
	gatewayID  wire.MemberID = 9
	sessionKey               = "tenant/id"
)

type cluster struct {
	script *transcript.Script
	nodes  []*node
	// inTransit holds the deliveries of frames, blocks and results, oldest first.
	inTransit  []func()
	record     wire.Record
	lastCallID uint64
}

func newCluster(script *transcript.Script) transcript.System {
	c, now := &cluster{script: script}, script.Now.Monotonic
	members := append(nodetest.NewMembers(4), &wire.Member{ID: gatewayID, Kind: wire.KindGateway})
	for _, member := range members[:4] {
		n := &node{cluster: c, id: member.ID}
		config := nodetest.NewConfig(member)
		config.EngineTimeout = time.Hour // the engine generates only on a command
		n.host = New(config, n)
		n.host.SetMembers(now, members)
		n.host.SetRegistration(now, 1, clock.Never)
		n.host.HandleOutputs(now, []generation.Output{{Event: engine.Event{Kind: engine.EventReady}}})
		c.nodes = append(c.nodes, n)
	}
	c.runFor(time.Second)
	return c
}

// HandleMessage is unused, because Hosts exchange whole frames.
func (c *cluster) HandleMessage(_, _ wire.MemberID, _ wire.Message) {}

func (c *cluster) RunCommand(command transcript.Command) {
	ids := transcript.GetArgument(command, "node", []int{1})
	n, now := c.nodes[ids[0]-1], c.script.Now.Monotonic
	after, maxTokens := transcript.GetArgument(command, "after", uint64(0)), transcript.GetArgument(command, "tokens", uint64(100))
	switch command.Name {
	case "create":
		c.sendRequest(n.id, &wire.Request{Operation: wire.OperationCreate, Model: "model", HasSeed: true, MaxTokens: maxTokens})
	case "turn":
		c.sendRequest(n.id, &wire.Request{Operation: wire.OperationTurn, After: after, MaxTokens: maxTokens})
	case "read":
		c.sendRequest(n.id, &wire.Request{Operation: wire.OperationRead, After: after})
	case "generate":
		if n.length >= n.limit {
			command.Fail("the engine may generate no token")
		}
		n.length++
		text := transcript.GetArgument(command, "text", "")
		n.host.HandleOutputs(now, []generation.Output{{Event: engine.Event{Kind: engine.EventToken, ID: n.sequenceID, Text: []byte(text)}}})
	case "crash":
		for _, id := range ids {
			c.nodes[id-1].crash()
		}
	case "drain":
		n.host.Drain(now, time.Minute)
	case "run":
		c.runFor(transcript.GetArgument(command, "for", time.Duration(0)))
	default:
		command.Fail("unknown command")
	}
	c.deliverAll()
}

func (c *cluster) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		c.script.Now.Monotonic = c.script.Now.Monotonic.Add(time.Millisecond)
		c.deliverAll()
	}
}

func (c *cluster) deliverAll() {
	for _, n := range c.nodes {
		n.queueInput(func(*Host, clock.Monotonic) {})
	}
	for ; len(c.inTransit) > 0; c.inTransit = c.inTransit[1:] {
		c.inTransit[0]()
	}
}

func (c *cluster) sendRequest(to wire.MemberID, request *wire.Request) {
	c.lastCallID++
	request.CallID = c.lastCallID
	request.Key = sessionKey
	request.UID = c.record.UID
	request.Epoch = c.record.Epoch
	c.sendFromGateway(to, request)
}

func (c *cluster) sendFromGateway(to wire.MemberID, message wire.Message) {
	header := &c.nodes[to-1].gatewayHeader
	header.Previous = header.SentAt
	header.SentAt++
	c.transmitFrame(gatewayID, to, wire.EncodeMessage(header.Encode(nil), message))
}

func (c *cluster) transmitFrame(from, to wire.MemberID, frame []byte) {
	for message := range nodetest.ReadMessages(frame) {
		c.printValue(fmt.Sprintf("%d->%d", from, to), message)
		if fence, isFence := message.(*wire.Fence); isFence {
			c.inTransit = append(c.inTransit, func() { c.sendFromGateway(from, &wire.FenceAck{UID: fence.Record.UID, Epoch: fence.Record.Epoch}) })
		}
	}
	if to == gatewayID {
		return
	}
	c.nodes[to-1].queueInput(func(h *Host, now clock.Monotonic) {
		err := h.HandleFrame(now, from, frame)
		if err != nil {
			c.script.Printf("%d: %v", to, err)
		}
	})
}

// shownFields keeps sizes, loads and identifiers out of the transcripts, which they would tie to
// the encoding. hiddenFields would show a second record in one message.
var (
	shownFields  = regexp.MustCompile(`^\w+|\b(Kind|Cause|Action|Code|Epoch|Owner|Buddies|Spare|Role|Accepted|Index|Entries|FirstID|After|Object)=(\[.*?]|\w+)`)
	hiddenFields = regexp.MustCompile(`(Base|Status)=\{.*?}`)
)

func (c *cluster) printValue(prefix string, value any) {
	text := hiddenFields.ReplaceAllString(transcript.FormatValue(value), "")
	c.script.Printf("%s %s", prefix, strings.Join(shownFields.FindAllString(text, -1), " "))
}

// node implements Environment. Its engine runs one sequence, and prefills at once.
type node struct {
	*cluster
	id            wire.MemberID
	host          *Host
	hasCrashed    bool
	sequenceID    engine.SequenceID
	length, limit int
	// gatewayHeader is that of the gateway's last frame to the node.
	gatewayHeader wire.Header
}

func (n *node) crash() {
	n.hasCrashed = true
	for _, other := range n.nodes {
		other.queueInput(func(h *Host, now clock.Monotonic) { h.HandleRefused(now, n.id) })
	}
}

func (n *node) queueInput(apply func(*Host, clock.Monotonic)) {
	n.inTransit = append(n.inTransit, func() {
		if !n.hasCrashed {
			apply(n.host, n.script.Now.Monotonic)
			n.host.Flush(n.script.Now.Monotonic)
		}
	})
}

func (n *node) SendFrame(to wire.MemberID, frame []byte) {
	n.transmitFrame(n.id, to, slices.Clone(frame))
}

func (n *node) SendBlock(to wire.MemberID, header wire.BlockHeader, handle blockstore.Handle) {
	n.script.Printf("%d->%d block %d", n.id, to, header.Index)
	n.nodes[to-1].queueInput(func(h *Host, now clock.Monotonic) {
		h.HandleBlock(now, n.id, header, blockstore.Block{Handle: handle, Checksum: header.Checksum})
	})
}

func (n *node) CallDirectory(request wire.DirectoryRequest) {
	n.printValue(fmt.Sprintf("%d->etcd", n.id), request)
	isCreation := request.Action == wire.DirectoryCreate && !n.record.Exists()
	expectedVersion := cmp.Or(request.Version, fmt.Sprint(request.Base.Epoch))
	if isCreation || (request.Action == wire.DirectorySwap && expectedVersion == fmt.Sprint(n.record.Epoch)) {
		n.record = request.Next
	}
	result := wire.DirectoryResult{ID: request.ID, Record: n.record, Version: fmt.Sprint(n.record.Epoch)}
	n.queueInput(func(h *Host, now clock.Monotonic) { h.HandleDirectoryResult(now, result) })
}

func (n *node) Render(job *call.RenderJob) (cancel func()) {
	job.SetResult(make([]uint32, nodetest.TokensPerBlock), nil)
	n.queueInput(func(h *Host, now clock.Monotonic) { h.HandleRendered(now, job) })
	return func() {}
}

func (n *node) SendCommands(commands []generation.Command) {
	for _, command := range commands {
		n.limit = command.Limit
		output := generation.Output{Event: engine.Event{Kind: engine.EventProgress, ID: command.ID}}
		if command.Kind == engine.CommandClose {
			n.script.Printf("%d: engine stops", n.id)
			output.Kind = engine.EventClosed
		}
		if command.Kind == engine.CommandStart {
			n.sequenceID = command.ID
			n.length = len(command.Sequence.Tokens)
			n.script.Printf("%d: engine starts with tokens=%d blocks=%d", n.id, n.length, len(command.Blocks))
			for index := len(command.Blocks); index < n.length/nodetest.TokensPerBlock; index++ {
				output.Blocks = append(output.Blocks, nodetest.NewBlock(index))
			}
		}
		n.queueInput(func(h *Host, now clock.Monotonic) { h.HandleOutputs(now, []generation.Output{output}) })
	}
}

func (n *node) Report(event telemetry.Event)               { n.printValue(fmt.Sprintf("%d:", n.id), event) }
func (*node) IsSending(wire.MemberID, time.Duration) bool  { return false }
func (*node) SamplePath(wire.MemberID) detector.PathSample { return detector.PathSample{} }
func (*node) Disconnect(wire.MemberID)                     {}
func (*node) StartDiskJob(*diskcache.Job)                  {}
func (*node) StartStoreJob(*storage.Job)                   {}
func (*node) ReleaseBlock(blockstore.Handle)               {}

func (*node) RestartEngine(error) {}
