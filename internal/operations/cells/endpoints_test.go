package cells

import (
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
)

func TestNewEndpointsKeepTheDrain(t *testing.T) {
	table := startCells(t, []cell.State{cell.Active, cell.Draining})
	for _, entry := range table.Entries {
		storeTable(t, entry, table)
	}
	operator, endpoint := openOperator(t, table.Entries[0]), table.Entries[1].Endpoints[0]
	endpoints := []string{endpoint, strings.Replace(endpoint, "127.0.0.1", "localhost", 1)}
	for _, step := range []struct {
		endpoints []string
		expected  cell.State
	}{{endpoints, cell.Draining}, {nil, cell.Active}} {
		requireNoError(t, operator.Add(t.Context(), []cell.Entry{{ID: 1, Endpoints: step.endpoints}}))
		if stored := readTable(t, table.Entries[0]).Entries[1]; stored.State != step.expected || !slices.Equal(stored.Endpoints, endpoints) {
			t.Errorf("after Add with the endpoints %v, cell-1 is %+v, expected the state %s", step.endpoints, stored, step.expected)
		}
	}
}
