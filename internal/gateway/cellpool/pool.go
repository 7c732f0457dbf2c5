// Package cellpool runs a gateway's routers: one router.Router for each cell, with its own lock
// and directory client, and the cellrouter.Router that selects among them.
package cellpool

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/member/transport"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Observer does the gateway's other work for one cell.
type Observer interface {
	// Run must keep the gateway registered in client, and report that to Cell.SetRegistration,
	// until ctx ends. It is called again if the cell gets another client.
	Run(ctx context.Context, client *directory.Client)
	// SetMembers receives the cell's membership, which is empty after its removal.
	SetMembers(members []*wire.Member)
	// The remaining methods run under the cell's lock, and must not block.
	ReportPause(key string, epoch uint64, pause time.Duration)
	ReportStall(key string)
	// ReportLoss names a session whose stream has ended with the removal of its lost cell.
	ReportLoss(key string)
	ObserveResult(request *wire.DirectoryRequest, result *wire.DirectoryResult)
}

// Config holds a Pool's dependencies.
type Config struct {
	// Transport lacks its Handler.
	Transport   transport.Config
	Directories *directory.CellSet
	// AfterFlush is called under a cell's lock, after each batch of its inputs.
	AfterFlush func()
	// OnMembers receives the members of all cells, and the size of the largest membership.
	OnMembers   func(members []*wire.Member, largestCount int)
	NewObserver func(*Cell) Observer
	// Queue is that of all routers. It may be nil.
	Queue router.Queue
}

// Pool is safe for concurrent use.
type Pool struct {
	config    Config
	router    *cellrouter.Router
	transport *transport.Transport
	members   memberTable
	// started is closed once transport is set.
	started chan struct{}
	// cells keeps a cell after its removal, because requests may still use an earlier table.
	cells [wire.MaxCellID + 1]atomic.Pointer[Cell]
}

// New starts accepting connections from nodes. The caller must call Run.
func New(config Config) *Pool {
	p := &Pool{config: config, router: cellrouter.New(), started: make(chan struct{})}
	p.members.byCell = map[wire.CellID][]*wire.Member{}
	config.Transport.Handler = (*transportHandler)(p)
	p.transport = transport.New(config.Transport)
	close(p.started)
	return p
}

// Run follows the list of cells until ctx ends, and then closes all connections.
func (p *Pool) Run(ctx context.Context) {
	var group sync.WaitGroup
	var known []*Cell
	p.config.Directories.Watch(ctx, func(table *cell.Table, listed []directory.Cell) {
		clients := map[wire.CellID]*directory.Client{}
		for _, entry := range listed {
			clients[entry.ID] = entry.Client
			if p.cells[entry.ID].Load() == nil {
				added := newCell(p, entry)
				known = append(known, added)
				p.cells[entry.ID].Store(added)
				group.Go(func() { added.run(ctx) })
			}
		}
		// The streams of a removed cell end before table lets another cell reuse their keys.
		for _, current := range known {
			current.setDirectory(clients[current.ID], table)
		}
		p.router.SetTable(table)
		for _, current := range known {
			current.updateForwarders()
		}
	})
	group.Wait()
	p.transport.Close()
	for _, current := range known {
		current.driver.Close()
	}
}

// GetTable returns the list of cells by which the pool routes.
func (p *Pool) GetTable() *cell.Table { return p.router.GetTable() }

// IsModelUnknown is cellrouter.Router.IsModelUnknown.
func (p *Pool) IsModelUnknown(model string) bool { return p.router.IsModelUnknown(model) }

// AreHomesAvailable is cellrouter.Router.AreHomesAvailable.
func (p *Pool) AreHomesAvailable(key string) bool { return p.router.AreHomesAvailable(key) }

// ListDepartedNodes is cellrouter.Router.ListDepartedNodes.
func (p *Pool) ListDepartedNodes() []*wire.Member { return p.router.ListDepartedNodes() }

// ListCells returns the cells of the current table.
func (p *Pool) ListCells() (cells []*Cell) {
	for _, entry := range p.GetTable().Entries {
		cells = append(cells, p.cells[entry.ID].Load())
	}
	return cells
}

// transportHandler passes each input to the router of its cell. That is the sender's if it is a node.
// Another gateway sends only bundles, which name their cells.
type transportHandler Pool

func (h *transportHandler) findMember(id wire.MemberID) *wire.Member {
	<-h.started
	return h.transport.GetMember(id)
}

func (h *transportHandler) findCell(id wire.CellID) *Cell {
	if id > wire.MaxCellID {
		return nil
	}
	return h.cells[id].Load()
}

func (h *transportHandler) HandleFrames(from wire.MemberID, frames [][]byte) {
	switch member := h.findMember(from); {
	case member == nil:
	case member.Kind != wire.KindGateway:
		h.passFrames(member.Cell, from, frames)
	default:
		for index, frame := range frames {
			h.passFrames(wire.NewBundleReader(frame, from, 0).Cell, from, frames[index:index+1])
		}
	}
}

func (h *transportHandler) passFrames(id wire.CellID, from wire.MemberID, frames [][]byte) {
	target := h.findCell(id)
	if target == nil {
		return
	}
	var err error
	now := target.driver.Lock()
	for _, frame := range frames {
		err = cmp.Or(target.router.HandleFrame(now, from, frame), err)
	}
	target.driver.Unlock()
	if err != nil {
		h.config.Transport.Logger.Warn("malformed frame", "peer", from, "error", err)
	}
}

func (h *transportHandler) HandleRefused(peer wire.MemberID) {
	var targets []*Cell
	switch member := h.findMember(peer); {
	case member == nil:
	case member.Kind == wire.KindGateway:
		targets = (*Pool)(h).ListCells()
	case h.findCell(member.Cell) != nil:
		targets = append(targets, h.findCell(member.Cell))
	}
	for _, target := range targets {
		target.driver.Update(func(now clock.Monotonic) { target.router.HandleRefused(now, peer) })
	}
}
