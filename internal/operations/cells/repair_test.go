package cells

import (
	"testing"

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
