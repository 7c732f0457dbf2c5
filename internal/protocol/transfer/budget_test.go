package transfer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	stepDuration   = 250 * time.Microsecond
	stepsPerSecond = int(time.Second / stepDuration)
	nodeCount      = 9
	// Every node sends and receives frameShare of its budget in frames, which never wait.
	frameShare      = 0.1
	framesPerSecond = 40
)

// links are the budgets and block sizes of the tests.
var links = []struct {
	limit     float64
	blockSize int
}{{125e6, 64 << 10}, {125e6, 2 << 20}, {12.5e6, 64 << 10}, {12.5e6, 1024}, {1.25e6, 12240}}

// direction records the bytes that one node sends or receives in each step.
type direction map[int]int

// findPeak returns the most bytes in any second up to endStep.
func (d direction) findPeak(endStep int) (peakBytes int) {
	windowBytes := 0
	for step := range endStep + 1 {
		windowBytes += d[step] - d[step-stepsPerSecond]
		peakBytes = max(peakBytes, windowBytes)
	}
	return peakBytes
}

type simulatedNode struct {
	fetcher        *Fetcher
	server         *Server
	sent, received direction
	// wakeAt is the deadline that fetcher and server have returned, or 0 after a message.
	wakeAt clock.Monotonic
}

// blockCopy is the transfer of one session's blocks to target.
type blockCopy struct {
	Demand
	target       wire.MemberID
	missingCount int
	// requestedCounts has the number of blocks that each ticket still covers.
	requestedCounts map[uint64]int
	endStep         int
}

// network runs nodes in simulated time.
type network struct {
	limit  float64
	budget Budget
	random *rand.Rand
	// A request or an answer takes 1 to maxDelaySteps, and is lost with lossProbability.
	maxDelaySteps   int
	lossProbability float64

	step     int
	now      clock.Time
	nodes    [nodeCount]simulatedNode
	copies   []*blockCopy // by UID
	arrivals map[int][]func()
}

// runOnEachLink passes a new network to test for each element of links.
func runOnEachLink(t *testing.T, test func(*testing.T, *network)) {
	for _, link := range links {
		n := &network{limit: link.limit, budget: NewBudget(link.limit, link.blockSize), random: rand.New(rand.NewPCG(1, 0)), maxDelaySteps: 1, arrivals: map[int][]func(){}}
		for id := range n.nodes {
			n.nodes[id] = simulatedNode{fetcher: NewFetcher(n.budget), server: NewServer(n.budget), sent: direction{}, received: direction{}}
		}
		t.Run(fmt.Sprintf("limit=%.0f,blockSize=%d", link.limit, link.blockSize), func(t *testing.T) { test(t, n) })
	}
}

// addCopy adds the blocks that the whole budget would carry in duration.
func (n *network) addCopy(source, target wire.MemberID, priority wire.TransferPriority, duration time.Duration) *blockCopy {
	c := &blockCopy{
		Demand: Demand{wire.UID(len(n.copies)), source, priority, false}, target: target,
		missingCount: max(int(duration.Seconds()*n.limit)/n.budget.BlockBytes, 1), requestedCounts: map[uint64]int{},
	}
	n.copies = append(n.copies, c)
	return c
}

// runCopies completes all copies, and fails if a node exceeds its budget in any second.
func (n *network) runCopies(t *testing.T) {
	for slices.ContainsFunc(n.copies, func(c *blockCopy) bool { return c.missingCount > 0 }) {
		if n.step > 60*stepsPerSecond {
			t.Fatal("the copies are incomplete after 60 s")
		}
		n.runStep()
	}
	for id, node := range n.nodes {
		sentBytes, receivedBytes := node.sent.findPeak(n.step), node.received.findPeak(n.step)
		if limit := int(n.limit * payloadShare); max(sentBytes, receivedBytes) > limit {
			t.Errorf("node %d sends %d and receives %d bytes in a second, expected at most %d", id, sentBytes, receivedBytes, limit)
		}
		if node.fetcher.outstandingBytes != 0 {
			t.Errorf("node %d still reserves %d bytes", id, node.fetcher.outstandingBytes)
		}
	}
}

func (n *network) runStep() {
	elapsed := time.Hour + time.Duration(n.step)*stepDuration
	n.now = clock.Time{Monotonic: clock.Monotonic(elapsed), Running: clock.Running(elapsed)}
	if n.step%(stepsPerSecond/framesPerSecond) == 0 {
		n.runTick()
	}
	for _, deliverMessage := range n.arrivals[n.step] {
		deliverMessage()
	}
	delete(n.arrivals, n.step)
	for id := range n.nodes {
		node := &n.nodes[id]
		if n.now.Monotonic >= node.wakeAt {
			node.wakeAt = min(node.server.ServeRequests(n.now.Monotonic, n.sendAnswer), node.fetcher.SendRequests(n.now, n.sendFetch))
		}
	}
	n.step++
}

func (n *network) runTick() {
	frameBytes := int(n.limit * frameShare / framesPerSecond)
	for id := range n.nodes {
		node := &n.nodes[id]
		n.chargeBytes(&node.server.bucket, node.sent, frameBytes)
		n.chargeBytes(&node.fetcher.bucket, node.received, frameBytes)
		node.fetcher.ExpireRequests(n.now.Running)
		node.wakeAt = 0
	}
	for _, c := range n.copies {
		if c.missingCount > 0 {
			n.nodes[c.target].fetcher.AddDemand(c.Demand)
		}
	}
}

func (n *network) chargeBytes(b *bucket, d direction, byteCount int) {
	b.ChargeMessage(n.now.Monotonic, byteCount-MessageOverhead)
	d[n.step] += byteCount
}

func (n *network) sendMessage(to wire.MemberID, handleMessage func(*simulatedNode)) {
	if n.random.Float64() < n.lossProbability {
		return
	}
	step := n.step + 1 + n.random.IntN(n.maxDelaySteps)
	n.arrivals[step] = append(n.arrivals[step], func() {
		n.nodes[to].wakeAt = 0
		handleMessage(&n.nodes[to])
	})
}

func (n *network) sendFetch(demand Demand, ticket uint64, maxBytes int) (wire.Object, int) {
	c := n.copies[demand.UID]
	maps.DeleteFunc(c.requestedCounts, func(ticket uint64, _ int) bool { return !n.nodes[c.target].fetcher.IsPending(ticket) })
	count := c.missingCount
	for _, requestedCount := range c.requestedCounts {
		count -= requestedCount
	}
	count = min(count, maxBytes/n.budget.BlockBytes)
	if count <= 0 {
		return wire.ObjectBlocks, 0
	}
	c.requestedCounts[ticket] = count
	sentAt := n.now.Monotonic
	n.sendMessage(c.Source, func(source *simulatedNode) {
		source.server.HandleFetch(n.now.Monotonic, sentAt, c.target, 0, wire.Fetch{UID: c.UID, Ticket: ticket, Object: wire.ObjectBlocks, Priority: c.Priority, Count: count})
	})
	return wire.ObjectBlocks, count * n.budget.BlockBytes
}

func (n *network) sendAnswer(request *Request) {
	c := n.copies[request.UID]
	fetch := request.Fetch
	byteCount := fetch.Count * n.budget.BlockBytes
	n.chargeBytes(&n.nodes[c.Source].server.bucket, n.nodes[c.Source].sent, byteCount)
	n.sendMessage(c.target, func(target *simulatedNode) {
		n.chargeBytes(&target.fetcher.bucket, target.received, byteCount)
		target.fetcher.HandleAnswer(n.now.Running, c.Source, wire.ObjectBlocks, fetch.Ticket, byteCount, true)
		c.missingCount -= fetch.Count
		c.endStep = n.step
	})
}

func TestNoSecondExceedsBudgetWithDelayAndLoss(t *testing.T) {
	runOnEachLink(t, func(t *testing.T, n *network) {
		n.maxDelaySteps = 40
		n.lossProbability = 0.005
		// Node 0 receives from all others, and node 1 sends to them.
		for peer := wire.MemberID(2); peer < nodeCount; peer++ {
			for priority := range wire.TransferPriorityCount {
				n.addCopy(peer, 0, priority, time.Duration(n.random.IntN(150))*time.Millisecond)
				n.addCopy(1, peer, priority, time.Duration(n.random.IntN(150))*time.Millisecond)
			}
		}
		n.runCopies(t)
	})
}

func TestRepairUsesMostOfBudget(t *testing.T) {
	for name, routes := range map[string][][2]wire.MemberID{
		"one source":   {{1, 0}},
		"many sources": {{1, 0}, {2, 0}, {3, 0}, {4, 0}},
		"many targets": {{0, 1}, {0, 2}, {0, 3}, {0, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachLink(t, func(t *testing.T, n *network) {
				for _, route := range routes {
					n.addCopy(route[0], route[1], wire.TransferRepair, 2*time.Second/time.Duration(len(routes)))
				}
				n.runCopies(t)
				if share := frameShare + float64(2*stepsPerSecond)/float64(n.step); share < 0.8 {
					t.Errorf("frames and blocks use %.2f of the budget, expected at least 0.8", share)
				}
			})
		})
	}
}

func TestShortTransferDoesNotWaitForLongCopies(t *testing.T) {
	for _, priorities := range []struct{ short, long wire.TransferPriority }{
		{wire.TransferTail, wire.TransferLog}, {wire.TransferLive, wire.TransferInput}, {wire.TransferInput, wire.TransferInput},
		{wire.TransferInput, wire.TransferRepair}, {wire.TransferRepair, wire.TransferStandby},
	} {
		t.Run(fmt.Sprintf("%+v", priorities), func(t *testing.T) {
			runOnEachLink(t, func(t *testing.T, n *network) {
				// The long copies saturate both the source and the target of the short one.
				for _, route := range [][2]wire.MemberID{{1, 0}, {2, 0}, {1, 3}} {
					n.addCopy(route[0], route[1], priorities.long, time.Second/2)
				}
				for range stepsPerSecond / 4 {
					n.runStep()
				}
				short := n.addCopy(1, 0, priorities.short, 0)
				n.runCopies(t)
				// It may wait for three full requests of each long copy.
				maxDelay := time.Duration(float64(9*n.budget.RequestBytes) / (n.budget.Rate - frameShare*n.limit) * float64(time.Second))
				if delay := time.Duration(short.endStep-stepsPerSecond/4) * stepDuration; delay > maxDelay {
					t.Errorf("one block takes %v, expected at most %v", delay, maxDelay)
				}
			})
		})
	}
}

func TestOversizedFetchIsShortened(t *testing.T) {
	const now = clock.Monotonic(time.Hour)
	budget := NewBudget(125e6, 64<<10)
	server := NewServer(budget)
	server.HandleFetch(now, now, 1, 0, wire.Fetch{Count: wire.MaxLogSize})
	servedBytes := 0
	server.ServeRequests(now, func(request *Request) { servedBytes += request.Count })
	if servedBytes != budget.RequestBytes {
		t.Fatalf("the answer has %d bytes, expected %d", servedBytes, budget.RequestBytes)
	}
}

func TestLargestBacklogIsRepairedFirst(t *testing.T) {
	server, now := NewServer(NewBudget(1e9, 1000)), clock.Monotonic(time.Hour)
	for from, request := range []struct {
		age      time.Duration
		backlog  int
		priority wire.TransferPriority
	}{{queueTimeout / 2, 1, wire.TransferRepair}, {0, 2, wire.TransferRepair}, {0, 3, wire.TransferRepair}, {0, 4, wire.TransferInput}, {0, 5, wire.TransferRepair}} {
		server.HandleFetch(now.Add(-request.age), now, wire.MemberID(from), request.backlog, wire.Fetch{Priority: request.priority, Count: 1})
	}
	var order []wire.MemberID
	server.ServeRequests(now, func(request *Request) { order = append(order, request.From) })
	if expected := []wire.MemberID{0, 2, 1, 3, 4}; !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}
