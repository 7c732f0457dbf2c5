package cellsim

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var seedCount = flag.Uint64("seeds", 500, "number of schedules")

const gatewayCount, clientCount, changeCount = 3, 6, 6

// scenario has clients that race for a few keys, while an operator adds, drains and removes cells.
type scenario struct {
	*world
	keys     []string
	gateways []*cellrouter.Router
	table    *cell.Table
}

func TestKeysAreUniqueAndFound(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		if err := runScenario(t.Context(), seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func runScenario(ctx context.Context, seed uint64) error {
	s := &scenario{
		world: &world{random: rand.New(rand.NewPCG(seed, 0)), hasFaults: true, sessions: map[string]wire.UID{}},
		keys:  []string{fmt.Sprint("t/a", seed), fmt.Sprint("t/b", seed), cell.FormatKey("t/"+strings.Repeat("A", 26), wire.CellID(seed%cellCount))},
		table: &cell.Table{Entries: []cell.Entry{{State: cell.Active}}},
	}
	for id := range s.cells {
		s.cells[id] = cellModel{records: map[string]wire.Record{}, revoked: map[wire.Registration]uint64{}}
	}
	for range gatewayCount {
		s.gateways = append(s.gateways, s.newGateway())
	}
	for index := range clientCount {
		s.startProcess(wire.Registration(1+index%gatewayCount), func(p *process) {
			for s.hasFaults {
				s.sendRandomRequest(ctx, p, s.gateways[index%gatewayCount])
			}
		})
	}
	s.startProcess(0, func(p *process) {
		for range changeCount {
			p.wait(4 * p.drawDelay())
			s.changeCell(ctx, p, wire.CellID(s.random.IntN(cellCount)))
		}
		s.hasFaults = false
	})
	s.runEvents()
	s.startProcess(gatewayCount+1, func(p *process) {
		for _, key := range s.keys {
			reply := s.newGateway().Route(ctx, p, wire.Request{Operation: wire.OperationCreate, Key: key, Model: "common"})
			if reply.Code != wire.CodeOK {
				s.reportViolation("without faults, a create of %s gets %s", key, reply.Code)
			}
		}
	})
	s.runEvents()
	return s.violation
}

func (s *scenario) newGateway() *cellrouter.Router {
	gateway := cellrouter.New()
	gateway.SetTable(s.table)
	for id := range wire.CellID(cellCount) {
		s.reportHealth(gateway, id)
	}
	return gateway
}

func (s *scenario) reportHealth(gateway *cellrouter.Router, id wire.CellID) {
	gateway.Balancer.SetHealth(id, router.Health{Models: listModels(id), NodeCount: 1, TurnCount: s.random.IntN(2), HasFreeCapacity: !s.drawFault(0.1)})
	gateway.Balancer.AgeRefusal(id)
	gateway.Balancer.SetQuorum(id, !s.drawFault(0.05))
}

func (s *scenario) sendRandomRequest(ctx context.Context, p *process, gateway *cellrouter.Router) {
	p.wait(p.drawDelay())
	s.reportHealth(gateway, wire.CellID(s.random.IntN(cellCount)))
	key := s.keys[s.random.IntN(len(s.keys))]
	operation := []wire.Operation{wire.OperationCreate, wire.OperationCreate, wire.OperationStatus, wire.OperationDelete}[s.random.IntN(4)]
	uid := s.sessions[key]
	reply := gateway.Route(ctx, p, wire.Request{Operation: operation, Key: key, Model: fmt.Sprint("model-", s.random.IntN(2))})
	if reply.Code == wire.CodeNotFound && uid != 0 && s.sessions[key] == uid {
		s.reportViolation("the session %s exists throughout a request, but is not found", key)
	}
	if reply.Code == wire.CodeRetry || reply.Code == wire.CodeOtherCell {
		s.reportViolation("a client gets the code %s", reply.Code)
	}
}

// changeCell takes the steps of cells.Operator.
func (s *scenario) changeCell(ctx context.Context, p *process, id wire.CellID) {
	entry, _ := s.table.FindEntry(id)
	hasRecord := slices.ContainsFunc(s.keys, func(key string) bool { return s.cells[id].records[key].Epoch != 0 })
	switch {
	case entry.State == cell.Draining && !hasRecord:
		s.storeTable(p, s.table.WithoutCell(id))
		return
	case entry.State != cell.Active:
		s.storeTable(p, s.table.WithEntries(cell.Entry{ID: id, State: cell.Joining}))
	case len(s.table.ListCells(cell.Active)) > 1:
		s.storeTable(p, s.table.WithEntries(cell.Entry{ID: id, State: cell.Leaving}))
	}
	pointers := cellrouter.Pointers{Directories: p, Table: s.table, DrawRandom: p.DrawRandom}
	for _, index := range s.random.Perm(len(s.table.Entries) * len(s.keys)) {
		id, key := s.table.Entries[index/len(s.keys)].ID, s.keys[index%len(s.keys)]
		for err := errTimeout; err != nil && s.cells[id].records[key].Epoch != 0 && s.violation == nil; {
			err = pointers.MoveKey(ctx, id, key, s.cells[id].records[key])
		}
	}
	s.storeTable(p, s.table.WithKeysMoved())
}

// storeTable lets each gateway learn of table at any time after its first write.
func (s *scenario) storeTable(p *process, table *cell.Table) {
	for _, gateway := range s.gateways {
		s.scheduleEvent(10*s.drawDelay(), func() {
			if gateway.GetTable().Version < table.Version {
				gateway.SetTable(table)
			}
		})
	}
	for _, entry := range slices.Concat(s.table.Entries, table.Entries) {
		s.cells[entry.ID].tableVersion = table.Version
		p.wait(p.drawDelay())
	}
	s.table = table
}
