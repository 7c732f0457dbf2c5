package cells

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
)

func TestRepairEndsTheSearchOfAllCells(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Active})
	storeTable(t, table.Entries[0], table)
	operator := openOperator(t, table.Entries[0])
	for _, expected := range []bool{true, false} {
		state, err := operator.Cells.GetClient(1).ReadRepairState(t.Context())
		requireNoError(t, err)
		if state.NeedsRepair != expected {
			t.Fatalf("NeedsRepair is %t, expected %t", state.NeedsRepair, expected)
		}
		requireNoError(t, operator.Repair(t.Context()))
	}
}

// A paused gateway may still route by the lost table.
func TestOnlyCellRefusesCreatesByItsLostTable(t *testing.T) {
	lost := startCells(t, []cell.State{cell.Draining, cell.Active}, 0).WithoutCell(0)
	requireNoError(t, openOperator(t, lost.Entries[0]).Cells.GetFirstClient().ClaimIdentity(t.Context(), directory.Identity{Cell: 1}))
	requireNoError(t, openOperator(t, lost.Entries[0]).RepairOnlyCell(t.Context()))
	if stored := readTable(t, lost.Entries[0]); stored.Version <= lost.Version {
		t.Errorf("the new table has version %d, expected one above the lost version %d", stored.Version, lost.Version)
	}
}
