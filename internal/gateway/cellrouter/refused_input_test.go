package cellrouter

import (
	"context"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// unavailableEnvironment answers each attempt with session_unavailable.
type unavailableEnvironment struct {
	Environment
	isInputRefused bool
	attemptCount   int
}

func (e *unavailableEnvironment) SendAttempt(context.Context, Attempt) *wire.Reply {
	e.attemptCount++
	return &wire.Reply{Code: wire.CodeSessionUnavailable, IsInputRefused: e.isInputRefused}
}

func (*unavailableEnvironment) DrawRandom() uint64 { return 0 }

func TestInputThatHangsTokenizerTriesNoOtherCell(t *testing.T) {
	for isInputRefused, expectedCount := range map[bool]int{false: 2, true: 1} {
		cells, environment := New(), &unavailableEnvironment{isInputRefused: isInputRefused}
		cells.SetTable(new(cell.Table).WithEntries(cell.Entry{ID: 0, State: cell.Active}, cell.Entry{ID: 1, State: cell.Active}))
		for id := range wire.CellID(2) {
			cells.Balancer.SetHealth(id, router.Health{Models: []string{"model"}, NodeCount: 2, HasFreeCapacity: true})
		}
		request := wire.Request{Operation: wire.OperationCreate, Key: "t/ABCDEFGHIJKLMNOPQRSTUVWXYZ", KeyIsNew: true, Model: "model"}
		if reply := cells.Route(t.Context(), environment, request); reply.Code != wire.CodeSessionUnavailable || environment.attemptCount != expectedCount {
			t.Errorf("with isInputRefused %t, code is %s after %d attempts, expected session_unavailable after %d", isInputRefused, reply.Code, environment.attemptCount, expectedCount)
		}
	}
}
