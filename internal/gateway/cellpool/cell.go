package cellpool

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/member/driver"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/forward"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A directory without a quorum is noticed after at most getProbeInterval and quorumProbeTimeout.
const (
	minProbeInterval   = 300 * time.Millisecond
	quorumProbeTimeout = 500 * time.Millisecond
	// probeIntervalPerCell limits the probes of all healthy cells together.
	probeIntervalPerCell = 25 * time.Millisecond
	// maxProbeInterval is below the time after which a cell's nodes report that they lack their directory.
	maxProbeInterval = 2 * wire.RenewalInterval
)

// getProbeInterval returns the time between two probes of one of cellCount cells. Each gets that much smaller
// a share of the creates, so an outage delays about as many of a gateway's at any size.
func getProbeInterval(cellCount int, isHealthy bool) time.Duration {
	if !isHealthy {
		return minProbeInterval
	}
	return min(max(time.Duration(cellCount)*probeIntervalPerCell, minProbeInterval), maxProbeInterval)
}

// Cell is the gateway's router for one cell.
type Cell struct {
	ID wire.CellID

	pool     *Pool
	observer Observer
	sender   *frameSender
	// nextClient holds the latest argument of setDirectory until run takes it.
	nextClient chan *directory.Client
	// forwardersMutex keeps the results of updateForwarders in order.
	forwardersMutex sync.Mutex

	driver *driver.Driver // guards the following fields
	router *router.Router
	// client is the latest that was not nil, and isRemoved reports that a nil has followed it.
	client           *directory.Client
	isRemoved        bool
	healthReports    link.Schedule
	hasReportedNodes bool
}

func newCell(pool *Pool, entry directory.Cell) *Cell {
	c := &Cell{ID: entry.ID, pool: pool, sender: newFrameSender(pool.transport.SendFrame), nextClient: make(chan *directory.Client, 1), client: entry.Client}
	c.router = router.New(pool.config.Transport.Self.ID, rand.Uint64(), environment{c})
	c.router.SetForwarders(c.ID, nil)
	c.router.SetQueue(pool.config.Queue)
	c.driver = driver.New(c.flushRouter, c.router.RecordSchedulingDelay)
	c.observer = pool.config.NewObserver(c)
	pool.router.Balancer.SetNeedsRepair(c.ID, true) // until the first probe
	return c
}

func (c *Cell) flushRouter(now clock.Monotonic) clock.Monotonic {
	defer c.pool.config.AfterFlush()
	next := c.router.Flush(now)
	if c.healthReports.Advance(now, cellrouter.HealthInterval) {
		c.pool.router.Balancer.AgeRefusal(c.ID)
		c.reportHealth()
	} else if !c.hasReportedNodes {
		c.reportHealth() // No conversation is searched in a cell without nodes.
	}
	return next
}

// reportHealth requires the lock of c.driver.
func (c *Cell) reportHealth() {
	health := c.router.GetHealth()
	c.hasReportedNodes = health.NodeCount > 0
	c.pool.router.Balancer.SetHealth(c.ID, health)
}

// setDirectory applies table. client is nil if that does not list the cell.
func (c *Cell) setDirectory(client *directory.Client, table *cell.Table) {
	c.driver.Update(func(now clock.Monotonic) {
		c.router.SetTableVersion(table.Version)
		c.router.SetCellCount(len(table.Entries))
		if c.isRemoved = client == nil; c.isRemoved {
			for _, key := range c.router.EndAllCalls(now) {
				if slices.Contains(table.LostCells, c.ID) {
					c.observer.ReportLoss(key)
				}
			}
		} else {
			c.client = client
		}
	})
	select {
	case <-c.nextClient:
	default:
	}
	c.nextClient <- client
}

// run uses one directory client after another until ctx ends.
func (c *Cell) run(ctx context.Context) {
	var current *directory.Client
	stop := func() {}
	defer func() { stop() }()
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-c.nextClient:
			if next != current {
				stop()
				current, stop = next, c.startTasks(ctx, next)
			}
		}
	}
}

func (c *Cell) startTasks(ctx context.Context, client *directory.Client) (stop func()) {
	if client == nil {
		c.setMembers(nil)
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { c.observer.Run(ctx, client) })
	tasks.Go(func() { c.watchMembers(ctx, client) })
	tasks.Go(func() { c.probeQuorum(ctx, client) })
	return func() {
		cancel()
		tasks.Wait()
	}
}

// watchMembers lists the departed nodes after the registered ones, so that it misses none that expires in between.
func (c *Cell) watchMembers(ctx context.Context, client *directory.Client) {
	addDeparted := sync.OnceFunc(func() {
		nodes := client.ListDepartedNodes(ctx)
		c.pool.transport.AddDeparted(nodes)
		c.driver.Update(func(now clock.Monotonic) { c.router.AddDeparted(now, nodes) })
	})
	client.WatchMembers(ctx, func(members []*wire.Member) {
		addDeparted()
		c.setMembers(members)
	})
}

func (c *Cell) setMembers(members []*wire.Member) {
	c.pool.members.setMembers(c.ID, members, func(all []*wire.Member, largestCount int) {
		c.pool.transport.SetMembers(all)
		c.pool.config.OnMembers(all, largestCount)
	})
	c.driver.Update(func(now clock.Monotonic) { c.router.SetMembers(now, members) })
	c.updateForwarders()
	c.observer.SetMembers(members)
}

// updateForwarders follows each change of the cell's membership or of the list of cells.
func (c *Cell) updateForwarders() {
	c.forwardersMutex.Lock()
	defer c.forwardersMutex.Unlock()
	var cells []wire.CellID
	for _, entry := range c.pool.GetTable().Entries {
		cells = append(cells, entry.ID)
	}
	candidates := forward.ListCandidates(&c.pool.config.Transport.Self, c.ID, cells, c.pool.members.getMembers(c.ID))
	c.driver.Update(func(clock.Monotonic) { c.router.SetForwarders(c.ID, candidates) })
}

// probeQuorum also learns whether the cell needs a repair. It sends no probe while there is no other cell.
func (c *Cell) probeQuorum(ctx context.Context, client *directory.Client) {
	balancer := c.pool.router.Balancer
	for ctx.Err() == nil {
		startTime, cellCount := time.Now(), len(c.pool.GetTable().Entries)
		probe, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
		state, err := directory.RepairState{NeedsRepair: true}, error(nil)
		if cellCount != 1 {
			state, err = client.ReadRepairState(probe)
		}
		if err == nil {
			balancer.SetNeedsRepair(c.ID, state.NeedsRepair)
			c.driver.Update(func(clock.Monotonic) { c.router.SetNeedsRepair(state.NeedsRepair) })
		}
		balancer.SetQuorum(c.ID, err == nil)
		cancel()
		select {
		case <-ctx.Done():
		case <-time.After(getProbeInterval(cellCount, err == nil && !state.NeedsRepair) - time.Since(startTime)):
		}
	}
}

// SetRegistration is the callback of directory.Client.Register.
func (c *Cell) SetRegistration(registration wire.Registration, _ time.Time) {
	c.driver.Update(func(clock.Monotonic) { c.router.SetRegistration(registration) })
}

// GetStats returns the Stats of the cell's router.
func (c *Cell) GetStats() (stats router.Stats) {
	c.driver.View(func() { stats = c.router.GetStats() })
	return stats
}
