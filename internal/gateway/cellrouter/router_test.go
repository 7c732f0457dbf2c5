package cellrouter

import (
	"context"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// removalEnvironment has lost the client of cell 1. The router learns of that while it sleeps.
type removalEnvironment struct {
	Environment
	router *Router
}

func (removalEnvironment) CallDirectory(_ context.Context, id wire.CellID, _ wire.DirectoryRequest) wire.DirectoryResult {
	if id == 1 {
		return wire.DirectoryResult{Err: cell.ErrUnlisted}
	}
	return wire.DirectoryResult{}
}

func (removalEnvironment) SendAttempt(context.Context, Attempt) *wire.Reply { return &wire.Reply{} }
func (removalEnvironment) DrawRandom() uint64                               { return 0 }

func (e removalEnvironment) Sleep(context.Context, time.Duration) {
	e.router.SetTable(e.router.GetTable().WithoutCell(1))
}

func TestCreateOutlastsTheRemovalOfAFormerHome(t *testing.T) {
	router := New()
	router.SetTable(new(cell.Table).WithEntries(cell.Entry{ID: 0, State: cell.Active}, cell.Entry{ID: 1, State: cell.Draining}))
	request := wire.Request{Operation: wire.OperationCreate, Key: cell.FormatKey("t/ABCDEFGHIJKLMNOPQRSTUVWXYZ", 1)}
	if reply := router.Route(t.Context(), removalEnvironment{router: router}, request); reply.Code != wire.CodeOK {
		t.Errorf("the create gets %s", reply.Code)
	}
}

// pointerEnvironment has a pointer to cell 1 in cell 0, and counts the swaps that would delete it.
type pointerEnvironment struct {
	Environment
	swapCount int
}

func (e *pointerEnvironment) CallDirectory(_ context.Context, _ wire.CellID, request wire.DirectoryRequest) wire.DirectoryResult {
	if request.Action == wire.DirectorySwap {
		e.swapCount++
	}
	return wire.DirectoryResult{}
}

func (*pointerEnvironment) SendAttempt(context.Context, Attempt) *wire.Reply {
	return &wire.Reply{Code: wire.CodeOtherCell, Record: wire.Record{UID: 1, Epoch: 1, Failure: wire.CodeOtherCell, Pointer: &wire.Pointer{Cell: 1}}}
}

func (*pointerEnvironment) DrawRandom() uint64                   { return 0 }
func (*pointerEnvironment) Sleep(context.Context, time.Duration) {}

func TestStartingGatewayKeepsPointerToUnknownCell(t *testing.T) {
	router, environment := New(), &pointerEnvironment{}
	router.SetTable(&cell.Table{Entries: []cell.Entry{{ID: 0, State: cell.Active}}})
	reply := router.Route(t.Context(), environment, wire.Request{Operation: wire.OperationCreate, Key: "t/id"})
	if reply.Code != wire.CodeDirectoryUnavailable || environment.swapCount > 0 {
		t.Errorf("the create gets %s after %d swaps, expected %s after none", reply.Code, environment.swapCount, wire.CodeDirectoryUnavailable)
	}
}

// absentModelEnvironment answers as the routers do while the model's only nodes, in cell 1, have no registration.
type absentModelEnvironment struct {
	Environment
	drawCount uint64
}

func (*absentModelEnvironment) SendAttempt(_ context.Context, attempt Attempt) *wire.Reply {
	if attempt.Cell == 1 {
		return &wire.Reply{Code: wire.CodeNoCapacity}
	}
	return &wire.Reply{Code: wire.CodeModelNotFound}
}

func (e *absentModelEnvironment) DrawRandom() uint64 {
	e.drawCount++
	return e.drawCount
}

func TestModelOfUnregisteredNodesIsKnownInAllCells(t *testing.T) {
	otherModel := router.Health{Models: []string{"other"}, NodeCount: 2, HasFreeCapacity: true}
	withDeparted := otherModel
	withDeparted.Departed = []*wire.Member{{Models: []string{"absent"}}}
	first := cell.Entry{ID: 0, State: cell.Active}
	for name, test := range map[string]struct {
		table    cell.Table
		model    string
		expected wire.Code
	}{
		"active cell":       {cell.Table{Entries: []cell.Entry{first, {ID: 1, State: cell.Active}}}, "absent", wire.CodeNoCapacity},
		"joining cell":      {cell.Table{Entries: []cell.Entry{first, {ID: 1, State: cell.Joining}}}, "absent", wire.CodeNoCapacity},
		"draining cell":     {cell.Table{Entries: []cell.Entry{first, {ID: 1, State: cell.Draining}}}, "absent", wire.CodeNoCapacity},
		"unconfirmed table": {cell.Table{Entries: []cell.Entry{first}, IsUnconfirmed: true}, "absent", wire.CodeNoCapacity},
		"unknown model":     {cell.Table{Entries: []cell.Entry{first, {ID: 1, State: cell.Joining}}}, "unknown", wire.CodeModelNotFound},
	} {
		cells, environment := New(), &absentModelEnvironment{}
		cells.SetTable(&test.table)
		cells.Balancer.SetHealth(0, otherModel)
		cells.Balancer.SetHealth(1, withDeparted)
		for range 8 {
			request := wire.Request{Operation: wire.OperationCreate, Key: "t/ABCDEFGHIJKLMNOPQRSTUVWXYZ", KeyIsNew: true, Model: test.model}
			if reply := cells.Route(t.Context(), environment, request); reply.Code != test.expected {
				t.Errorf("%s: a create gets %s, expected %s", name, reply.Code, test.expected)
			}
		}
	}
}

// restoredEnvironment has a live session in cell 1, under the UID of a later residency.
type restoredEnvironment struct {
	Environment
	record wire.Record
}

func (e restoredEnvironment) CallDirectory(_ context.Context, id wire.CellID, _ wire.DirectoryRequest) wire.DirectoryResult {
	if id == 1 {
		return wire.DirectoryResult{Record: e.record}
	}
	return wire.DirectoryResult{NeedsRepair: true}
}

func (e restoredEnvironment) SendAttempt(_ context.Context, attempt Attempt) *wire.Reply {
	if attempt.Cell == 1 && attempt.Request.AcceptsSession(e.record.UID) {
		return &wire.Reply{Record: e.record}
	}
	return &wire.Reply{Code: wire.CodeNotFound}
}

// outageEnvironment is a restoredEnvironment whose cell 0 is down.
type outageEnvironment struct{ restoredEnvironment }

func (e outageEnvironment) CallDirectory(_ context.Context, id wire.CellID, _ wire.DirectoryRequest) wire.DirectoryResult {
	if id == 1 {
		return wire.DirectoryResult{Record: e.record}
	}
	return wire.DirectoryResult{Err: context.DeadlineExceeded}
}

func (e outageEnvironment) SendAttempt(ctx context.Context, attempt Attempt) *wire.Reply {
	if attempt.Cell == 1 {
		return e.restoredEnvironment.SendAttempt(ctx, attempt)
	}
	return &wire.Reply{Code: wire.CodeDirectoryUnavailable}
}

func TestRestoredSessionIsFoundWithoutTheCellOfItsID(t *testing.T) {
	cells := New()
	cells.SetTable(new(cell.Table).WithEntries(cell.Entry{ID: 0, State: cell.Active}, cell.Entry{ID: 1, State: cell.Active}))
	cells.Balancer.SetHealth(1, router.Health{NodeCount: 3})
	environment := outageEnvironment{restoredEnvironment{record: wire.Record{UID: 7, Epoch: 1, Owner: 1}}}
	request := wire.Request{Operation: wire.OperationRead, Key: cell.FormatKey("t/ABCDEFGHIJKLMNOPQRSTUVWXYZ", 0)}
	if reply := cells.Route(t.Context(), environment, request); reply.Code != wire.CodeOK {
		t.Errorf("a read gets %q, expected the session of cell 1", reply.Code)
	}
}

func TestBoundRequestFindsRestoredSessionWithoutPointer(t *testing.T) {
	const uid wire.UID = 1<<40 | 7
	environment := restoredEnvironment{record: wire.Record{UID: uid.DeriveResidency(5 << 40), Epoch: 1, Owner: 1}}
	for boundUID, expected := range map[wire.UID]wire.Code{0: wire.CodeOK, uid: wire.CodeOK, uid + 2: wire.CodeNotFound} {
		cells := New()
		cells.SetTable(new(cell.Table).WithEntries(cell.Entry{ID: 0, State: cell.Active}, cell.Entry{ID: 1, State: cell.Active}))
		request := wire.Request{Operation: wire.OperationStatus, Key: cell.FormatKey("t/ABCDEFGHIJKLMNOPQRSTUVWXYZ", 0), BoundUID: boundUID}
		if reply := cells.Route(t.Context(), environment, request); reply.Code != expected {
			t.Errorf("a status with BoundUID %x gets %q, expected %q", boundUID, reply.Code, expected)
		}
	}
}
