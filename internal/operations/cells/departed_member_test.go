package cells

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A member without an address leaves the roster entry of 6a90e0b.
func TestAddRefusesDepartedMemberOfEarlierRelease(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Active})
	operator := openOperator(t, table.Entries[0])
	client := operator.Cells.GetFirstClient()
	for _, member := range []wire.Member{{ID: 1, Name: "current", Rack: "a", Address: "current.invalid:7000"}, {ID: 2, Name: "earlier", Rack: "b"}} {
		member.Kind = wire.KindGateway
		ctx, deregister := context.WithCancel(t.Context())
		client.Register(ctx, member, func(wire.Registration, time.Time) { deregister() })
		deregister()
	}
	if err := operator.Add(t.Context(), table.Entries[1:]); err == nil || !strings.Contains(err.Error(), "gateway earlier") {
		t.Fatalf("Add returns %v, expected an error that names the gateway earlier", err)
	}
	roster, err := client.ReadRoster(t.Context())
	requireNoError(t, err)
	requireNoError(t, client.ForgetMember(t.Context(), roster.Departed[1]))
	requireNoError(t, operator.Add(t.Context(), table.Entries[1:]))
}
