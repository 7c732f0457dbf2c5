package cellrouter

import (
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// HealthInterval is the longest time between two calls of SetHealth for one cell.
const HealthInterval = 50 * time.Millisecond

const (
	// A cell counts as busier than a load from loadFactor times that load plus loadSlack, in
	// running turns for each node. See journal/cells.md.
	loadFactor = 1.02
	loadSlack  = 0.25
	// refusalPeriod is how long a cell that has refused a session ranks behind the others.
	refusalPeriod = time.Second
)

// fitness ranks a cell for a new session. Higher is better.
type fitness int

const (
	lacksModel fitness = iota
	isUnavailable
	isFull
	hasRefused
	hasCapacity
)

type cellState struct {
	router.Health
	lacksQuorum bool
	// needsRepair reports that the directory may lack pointers.
	needsRepair bool
	// unseenCount counts the sessions sent to the cell since Health was taken.
	unseenCount int
	// refusalTime is what remains of refusalPeriod.
	refusalTime time.Duration
}

func (s *cellState) isAvailable() bool { return s.NodeCount > 0 && !s.lacksQuorum }

// getLoad returns the running turns for each node.
func (s *cellState) getLoad() float64 {
	return float64(s.TurnCount+s.unseenCount) / float64(max(s.NodeCount, 1))
}

func (s *cellState) getFitness(model string) fitness {
	switch {
	case len(s.Models) > 0 && !slices.Contains(s.Models, model):
		if slices.ContainsFunc(s.Departed, func(node *wire.Member) bool { return node.MayServe(model) }) {
			return isUnavailable
		}
		return lacksModel
	case !s.isAvailable():
		return isUnavailable
	case !s.HasFreeCapacity:
		return isFull
	case s.refusalTime > 0:
		return hasRefused
	default:
		return hasCapacity
	}
}

// recordRefusal notes a refusal that the cell's Health did not predict, as for lack of memory.
func (s *cellState) recordRefusal(model string) {
	if s.getFitness(model) >= hasRefused {
		s.refusalTime = refusalPeriod
	}
}

func isBusier(load, otherLoad float64) bool { return load > loadFactor*otherLoad+loadSlack }

// Balancer knows the health and load of each cell. It is safe for concurrent use.
type Balancer struct {
	mutex sync.Mutex
	cells map[wire.CellID]*cellState
}

// getState requires b.mutex.
func (b *Balancer) getState(id wire.CellID) *cellState {
	if b.cells[id] == nil {
		b.cells[id] = &cellState{}
	}
	return b.cells[id]
}

func (b *Balancer) updateState(id wire.CellID, update func(*cellState)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update(b.getState(id))
}

func (b *Balancer) copyState(id wire.CellID) (state cellState) {
	b.updateState(id, func(current *cellState) { state = *current })
	return state
}

// SetHealth records what the router of the cell id knows about its nodes.
func (b *Balancer) SetHealth(id wire.CellID, health router.Health) {
	b.updateState(id, func(state *cellState) {
		state.Health = health
		state.unseenCount = 0
	})
}

// AgeRefusal must run once in each HealthInterval for the cell id.
func (b *Balancer) AgeRefusal(id wire.CellID) {
	b.updateState(id, func(state *cellState) { state.refusalTime = max(state.refusalTime-HealthInterval, 0) })
}

// SetQuorum records whether the directory of the cell id has answered the latest probe.
func (b *Balancer) SetQuorum(id wire.CellID, hasQuorum bool) {
	b.updateState(id, func(state *cellState) { state.lacksQuorum = !hasQuorum })
}

// SetNeedsRepair records whether the directory of the cell id may lack pointers.
func (b *Balancer) SetNeedsRepair(id wire.CellID, needsRepair bool) {
	b.updateState(id, func(state *cellState) { state.needsRepair = needsRepair })
}

// IsAvailable reports whether both nodes and the directory of the cell id answer.
func (b *Balancer) IsAvailable(id wire.CellID) bool {
	state := b.copyState(id)
	return state.isAvailable()
}

// IsAvoided reports whether the cell id is unavailable while another has capacity for model.
func (b *Balancer) IsAvoided(id wire.CellID, model string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.getState(id).isAvailable() {
		return false
	}
	for _, other := range b.cells {
		if other.getFitness(model) > isFull {
			return true
		}
	}
	return false
}

// selectCell returns one of the fittest cells in ranked, which must not be empty. It takes the
// first, unless that is busier than the second. If the result is busier than the mean, it also
// considers two random cells. So even an empty cell gets at most about four times its share.
func (b *Balancer) selectCell(ranked []wire.CellID, model string, drawRandom func() uint64) (wire.CellID, fitness) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	best := lacksModel
	for _, id := range ranked {
		best = max(best, b.getState(id).getFitness(model))
	}
	ranked = slices.DeleteFunc(slices.Clone(ranked), func(id wire.CellID) bool { return b.cells[id].getFitness(model) < best })
	meanLoad := 0.0
	for _, id := range ranked {
		meanLoad += b.cells[id].getLoad() / float64(len(ranked))
	}
	selected := ranked[0]
	compareWith := func(other wire.CellID) {
		if isBusier(b.cells[selected].getLoad(), b.cells[other].getLoad()) {
			selected = other
		}
	}
	compareWith(ranked[min(1, len(ranked)-1)])
	if isBusier(b.cells[selected].getLoad(), meanLoad) {
		for range 2 {
			compareWith(ranked[drawRandom()%uint64(len(ranked))])
		}
	}
	return selected, best
}
