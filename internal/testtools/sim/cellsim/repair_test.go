package cellsim

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestRequestsFindSessionBeforeRepair(t *testing.T) {
	t.Parallel()
	for _, operation := range []wire.Operation{wire.OperationStatus, wire.OperationCreate, wire.OperationDelete} {
		for _, homeRecord := range []wire.Record{{}, restoredRecord, newPointer(1)} {
			runWithoutFaults(func(s *scenario, p *process) {
				s.setRecords(homeRecord, wire.Record{}, liveRecord)
				gateway := s.newGateway()
				gateway.Balancer.SetNeedsRepair(0, true)
				if reply := gateway.Route(t.Context(), p, wire.Request{Operation: operation, Key: reusedKey, Model: "common"}); reply.Record.UID != liveRecord.UID {
					t.Errorf("operation %v gets %+v with %+v in the home, expected the live session", operation, reply.Record, homeRecord)
				}
			})
		}
	}
}

// The gateway has not learned that the home was restored, with or without an outage.
func TestRequestsFindSessionAfterUnnoticedRestore(t *testing.T) {
	t.Parallel()
	for _, operation := range []wire.Operation{wire.OperationStatus, wire.OperationCreate, wire.OperationDelete} {
		for _, homeRecord := range []wire.Record{{}, restoredRecord, newPointer(1)} {
			for _, hasQuorum := range []bool{true, false} {
				runWithoutFaults(func(s *scenario, p *process) {
					s.setRecords(homeRecord, wire.Record{}, liveRecord)
					s.cells[0].needsRepair = true
					gateway := s.newGateway()
					for id := range wire.CellID(3) {
						gateway.Balancer.SetQuorum(id, hasQuorum)
					}
					reply := gateway.Route(t.Context(), p, wire.Request{Operation: operation, Key: reusedKey, Model: "common"})
					if reply.Record.UID != liveRecord.UID && (operation != wire.OperationCreate || reply.Code != wire.CodeDirectoryUnavailable) {
						t.Errorf("operation %v gets %+v with %+v in the home, expected the live session, or a refusal of a create", operation, reply, homeRecord)
					}
				})
			}
		}
	}
}
