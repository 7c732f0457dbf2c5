package cell

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestKeysNameTheirCell(t *testing.T) {
	for id := range wire.CellID(wire.MaxCellID + 1) {
		key := FormatKey("tenant/"+rand.Text(), id)
		if parsed, isNamed := ParseKey(key); !isNamed || parsed != id {
			t.Fatalf("ParseKey(%q) = %s, %t, expected %s", key, parsed, isNamed, id)
		}
	}
	for _, key := range []string{"", "/" + rand.Text(), "/LPNIN5PCBFWAGWF267T5ATRTJ4ACSUSH", "/0123456789abcdef0123456789abcdef"} {
		if id, isNamed := ParseKey(key); isNamed {
			t.Errorf("%q names %s", key, id)
		}
	}
}

// Stored sessions depend on these results, so no release may change them.
func TestHomesAreStable(t *testing.T) {
	table := &Table{Entries: []Entry{{ID: 0, State: Active}, {ID: 1, State: Active}, {ID: 2, State: Active}}}
	for key, expected := range map[string]wire.CellID{"/a": 0, "/b": 2, "/c": 1, "/d": 0, "/LPNIN5PCBFWAGWF267T5ATRTJ4ACSUSG": 2} {
		if homes := table.ListHomes(key); len(homes) != 1 || homes[0] != expected {
			t.Errorf("the homes of %s are %v, expected %s", key, homes, expected)
		}
	}
	next := table.WithEntries(Entry{ID: 3, State: Joining})
	for index := range 1000 {
		key := fmt.Sprint("/", index)
		if homes := next.ListHomes(key); homes[0] != table.ListHomes(key)[0] || len(homes) > 1 && homes[1] != 3 {
			t.Fatalf("while cell-3 joins, the homes of %s are %v", key, homes)
		}
	}
}
