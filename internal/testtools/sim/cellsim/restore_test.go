package cellsim

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var (
	// reusedKey has the home cell 0 while that is active.
	reusedKey      = cell.FormatKey("t/"+strings.Repeat("A", 26), 0)
	restoredRecord = wire.Record{UID: 7, Epoch: 2, Failure: wire.CodeSessionLost}
	liveRecord     = wire.Record{UID: 9, Epoch: 1}
)

func newPointer(id wire.CellID) wire.Record {
	return wire.Record{UID: 11, Epoch: 1, Failure: wire.CodeOtherCell, Pointer: &wire.Pointer{Cell: id, Grant: wire.RevokedGrant}}
}

// runWithoutFaults calls run with three active cells.
func runWithoutFaults(run func(*scenario, *process)) {
	s := &scenario{world: &world{random: rand.New(rand.NewPCG(1, 0))}, table: &cell.Table{}}
	for id := range wire.CellID(3) {
		s.cells[id] = cellModel{records: map[string]wire.Record{}, revoked: map[wire.Registration]uint64{}}
		s.table = s.table.WithEntries(cell.Entry{ID: id, State: cell.Active})
	}
	s.startProcess(1, func(p *process) { run(s, p) })
	s.runEvents()
}

// setRecords takes the record of reusedKey for each cell.
func (s *scenario) setRecords(records ...wire.Record) {
	for id, record := range records {
		s.cells[id].records[reusedKey] = record
	}
}

func TestRepairPrefersLiveSessionToRestoredRecord(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstCellState cell.State
		records        []wire.Record
	}{
		"in the home":           {cell.Active, []wire.Record{restoredRecord, {}, liveRecord}},
		"under a pointer":       {cell.Active, []wire.Record{newPointer(1), restoredRecord, liveRecord}},
		"scanned first":         {cell.Active, []wire.Record{{}, restoredRecord, liveRecord}},
		"in a former home":      {cell.Draining, []wire.Record{restoredRecord, newPointer(2), liveRecord}},
		"with a home's pointer": {cell.Draining, []wire.Record{restoredRecord, liveRecord, newPointer(1)}},
	} {
		runWithoutFaults(func(s *scenario, p *process) {
			s.table = s.table.WithEntries(cell.Entry{ID: 0, State: test.firstCellState})
			s.setRecords(test.records...)
			pointers := cellrouter.Pointers{Directories: p, Table: s.table, DrawRandom: p.DrawRandom}
			for id, record := range test.records {
				if !record.Exists() {
					continue
				}
				if err := pointers.MoveKey(t.Context(), wire.CellID(id), reusedKey, record); err != nil {
					t.Errorf("%s: cell %d: %v", name, id, err)
				}
			}
			if reply := s.newGateway().Route(t.Context(), p, wire.Request{Operation: wire.OperationStatus, Key: reusedKey}); reply.Record.UID != liveRecord.UID {
				t.Errorf("%s: a status request gets %+v, expected the live session", name, reply.Record)
			}
		})
	}
}

func TestRequestsSkipRestoredRecordOutsideTheHome(t *testing.T) {
	t.Parallel()
	for _, operation := range []wire.Operation{wire.OperationStatus, wire.OperationCreate, wire.OperationDelete} {
		for _, homeHasQuorum := range []bool{true, false} {
			runWithoutFaults(func(s *scenario, p *process) {
				// Only the first gateway has cached the cell of the earlier session.
				gateways := []*cellrouter.Router{s.newGateway(), s.newGateway()}
				s.setRecords(newPointer(1), wire.Record{UID: restoredRecord.UID, Epoch: 1})
				gateways[0].Route(t.Context(), p, wire.Request{Operation: wire.OperationStatus, Key: reusedKey})
				for index, gateway := range gateways {
					s.setRecords(newPointer(2), restoredRecord, liveRecord)
					gateway.Balancer.SetQuorum(0, homeHasQuorum)
					if reply := gateway.Route(t.Context(), p, wire.Request{Operation: operation, Key: reusedKey, Model: "common"}); reply.Record.UID != liveRecord.UID {
						t.Errorf("operation %v, homeHasQuorum %t: gateway %d gets %+v, expected the live session", operation, homeHasQuorum, index, reply.Record)
					}
				}
			})
		}
	}
}
