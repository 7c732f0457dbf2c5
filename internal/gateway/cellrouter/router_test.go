package cellrouter

import (
	"context"
	"testing"
	"time"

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
