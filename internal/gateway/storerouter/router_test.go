package storerouter

import (
	"context"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// fixedCell answers each request with code. Any other effect panics.
type fixedCell struct {
	Environment
	code wire.Code
}

func (c fixedCell) RouteToCell(context.Context, wire.Request) *wire.Reply {
	return &wire.Reply{Code: c.code}
}

func TestNewKeyWithObjectsOfEarlierAttemptIsRetryable(t *testing.T) {
	request := wire.Request{Operation: wire.OperationCreate, Key: "tenant/session", KeyIsNew: true}
	for code, expected := range map[wire.Code]wire.Code{wire.CodeNameStored: wire.CodeSessionUnavailable, wire.CodeOK: wire.CodeOK} {
		if actual := Route(t.Context(), fixedCell{code: code}, request).Code; actual != expected {
			t.Errorf("Route turns a cell's %q into %q, expected %q", code, actual, expected)
		}
	}
}
