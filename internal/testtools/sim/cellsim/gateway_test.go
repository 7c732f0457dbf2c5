package cellsim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	fullCellNodeCount = 125
	// A fleet has a gateway for every gatewayStreamCount streams, and nodeStreamCount on each node.
	gatewayStreamCount, nodeStreamCount = 3000, 150
	tokenInterval                       = 25 * time.Millisecond
	simulatedGatewayID                  = wire.MemberID(fullCellNodeCount + 1)
)

// losslessNetwork queues the frames of one sender.
type losslessNetwork struct {
	frames []queuedFrame
}

type queuedFrame struct {
	to      wire.MemberID
	content []byte
}

func (n *losslessNetwork) SendFrame(to wire.MemberID, frame []byte) {
	n.frames = append(n.frames, queuedFrame{to, bytes.Clone(frame)})
}

func (n *losslessNetwork) takeFrames() (frames []queuedFrame) {
	frames, n.frames = n.frames, nil
	return frames
}

func (*losslessNetwork) IsSending(wire.MemberID, time.Duration) bool { return false }
func (*losslessNetwork) SamplePath(wire.MemberID) detector.PathSample {
	return detector.PathSample{}
}
func (*losslessNetwork) Disconnect(wire.MemberID) {}

// nodeModel speaks the real link protocol, accepts every read, and sends each reader a token in each step.
type nodeModel struct {
	losslessNetwork
	links   *link.Table[struct{}]
	records map[string]wire.Record
	streams []wire.Events
}

func (n *nodeModel) HandleMessage(peer *link.Peer[struct{}], message wire.Message) error {
	if request, isRequest := message.(*wire.Request); isRequest {
		peer.Send(&wire.Reply{CallID: request.CallID, Record: n.records[request.Key]})
		n.streams = append(n.streams, wire.Events{CallID: request.CallID, Epoch: 1, Entries: (&wire.Entry{Kind: wire.EntryToken}).Encode(nil)})
	}
	return nil
}

func (*nodeModel) DescribeSelf(*link.Peer[struct{}]) wire.Load {
	return wire.Load{Flags: wire.LoadReady, FreeSlots: 1}
}
func (*nodeModel) HandleLoss(*link.Peer[struct{}])               {}
func (*nodeModel) HandleSuspicion(*link.Peer[struct{}])          {}
func (*nodeModel) AdmitRelay(*link.Peer[struct{}], int, int) int { return 0 }

// routedCell is a real router.Router, and the models of its cell's nodes and directory.
type routedCell struct {
	losslessNetwork
	t       *testing.T
	router  *router.Router
	nodes   map[wire.MemberID]*nodeModel
	records map[string]wire.Record
	reads   []wire.DirectoryRequest
}

func (c *routedCell) CallDirectory(request wire.DirectoryRequest) { c.reads = append(c.reads, request) }
func (c *routedCell) ReportStall(key string)                      { c.t.Errorf("%s stalls", key) }
func (c *routedCell) ReportPause(key string, _ uint64, pause time.Duration) {
	c.t.Errorf("%s pauses for %v", key, pause)
}
func (c *routedCell) HandleError(code wire.Code, _ string) { c.t.Errorf("a stream ends with %s", code) }
func (*routedCell) HandleReply(*wire.Reply)                {}
func (*routedCell) HandleEvent(uint64, *wire.Entry)        {}
func (*routedCell) HandleBacklog(router.Backlog)           {}

func newRoutedCell(t *testing.T, now clock.Monotonic, gatewayCount int) *routedCell {
	c := &routedCell{t: t, nodes: map[wire.MemberID]*nodeModel{}, records: map[string]wire.Record{}}
	var members []*wire.Member
	for id := wire.MemberID(1); id < simulatedGatewayID+wire.MemberID(gatewayCount); id++ {
		member := &wire.Member{ID: id, Kind: wire.KindGateway, Name: fmt.Sprint("member-", id), MinProtocol: wire.MinProtocolVersion, MaxProtocol: wire.MaxProtocolVersion}
		if id <= fullCellNodeCount {
			member.Kind = wire.KindNode
		}
		members = append(members, member)
	}
	for _, member := range members[:fullCellNodeCount] {
		node := &nodeModel{records: c.records}
		node.links = link.NewTable[struct{}](member.ID, node, node)
		node.links.SetTime(now)
		node.links.SetMembers([]*wire.Member{member, members[fullCellNodeCount]})
		c.nodes[member.ID] = node
	}
	c.router = router.New(simulatedGatewayID, 1, c)
	c.router.SetMembers(now, members)
	return c
}

// runStep advances the cell by one token. It returns the time in the router, and the frames that
// the router has received and sent.
func (c *routedCell) runStep(now clock.Monotonic) (routerTime time.Duration, frameCount int) {
	sent := c.takeFrames()
	for _, frame := range sent {
		c.nodes[frame.to].links.SetTime(now)
		c.requireNoError(c.nodes[frame.to].links.HandleFrame(simulatedGatewayID, frame.content))
	}
	for _, node := range c.nodes {
		node.links.SetTime(now)
		for index := range node.streams {
			node.streams[index].FirstID++
			node.links.GetPeer(simulatedGatewayID).Send(&node.streams[index])
		}
		node.links.Flush()
	}
	startTime, frameCount := time.Now(), len(sent)
	for _, read := range c.reads {
		c.router.HandleDirectoryResult(now, wire.DirectoryResult{ID: read.ID, Record: c.records[read.Key]})
	}
	c.reads = nil
	for id, node := range c.nodes {
		for _, frame := range node.takeFrames() {
			c.requireNoError(c.router.HandleFrame(now, id, frame.content))
			frameCount++
		}
	}
	c.router.Flush(now)
	return time.Since(startTime), frameCount
}

func (c *routedCell) requireNoError(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

// The log has the figures of journal/cells.md.
func TestOneGatewayServesManyCells(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, cellCount := range []int{1, 16, 80} {
		for _, streamCount := range []int{0, gatewayStreamCount} {
			t.Run(fmt.Sprintf("%d cells, %d streams", cellCount, streamCount), func(t *testing.T) { runGateway(t, cellCount, streamCount) })
		}
	}
}

func runGateway(t *testing.T, cellCount, streamCount int) {
	const stepCount = int(2 * time.Second / tokenInterval)
	now, random := clock.Monotonic(time.Hour), rand.New(rand.NewPCG(1, 0))
	cells := make([]*routedCell, cellCount)
	for index := range cells {
		cells[index] = newRoutedCell(t, now, cellCount*fullCellNodeCount*nodeStreamCount/gatewayStreamCount)
	}
	for index := range streamCount {
		c, key, nodeIndexes := cells[index%cellCount], fmt.Sprint("t/", index), random.Perm(fullCellNodeCount)
		c.records[key] = wire.Record{UID: wire.UID(index + 1), Epoch: 1, Owner: wire.MemberID(nodeIndexes[0] + 1), Buddies: []wire.MemberID{wire.MemberID(nodeIndexes[1] + 1)}}
		c.router.Start(now, wire.Request{Operation: wire.OperationRead, Key: key}, c)
	}
	runSteps := func() (stats router.Stats, routerTime time.Duration, frameCount int) {
		for range stepCount {
			now = now.Add(tokenInterval)
			for _, c := range cells {
				stepTime, stepFrameCount := c.runStep(now)
				routerTime, frameCount = routerTime+stepTime, frameCount+stepFrameCount
			}
		}
		for _, c := range cells {
			stats.Add(c.router.GetStats())
		}
		return stats, routerTime, frameCount
	}
	before, _, _ := runSteps()
	stats, routerTime, frameCount := runSteps()
	seconds := (time.Duration(stepCount) * tokenInterval).Seconds()
	t.Logf("%d connections, %d of them preferred, %.0f frames/s, %.3f cores in the routers", stats.Peers, stats.PreferredNodes, float64(frameCount)/seconds, routerTime.Seconds()/seconds)
	if tokenCount := int(stats.EventsDelivered - before.EventsDelivered); tokenCount != streamCount*stepCount {
		t.Errorf("%d tokens are delivered, expected %d", tokenCount, streamCount*stepCount)
	}
	if stats.ReadyNodes != stats.PreferredNodes || stats.Peers > stats.PreferredNodes+2*streamCount {
		t.Errorf("the stats are %+v, expected connections only to ready preferred nodes, owners and buddies", stats)
	}
}
