package sessionstats

import (
	"reflect"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// newEntry sets every field of Counts, so that one which listFields omits fails the test.
func newEntry(factor int) *Entry {
	entry := &Entry{TenantUsage: tenant.Usage{Streams: int64(factor), ContextBytes: 100 * int64(factor)}}
	for field, value := range reflect.ValueOf(&entry.Counts).Elem().Fields() {
		value.SetInt(int64(factor * (field.Index[0] + 1)))
	}
	return entry
}

func TestTotalsAreTheSumsOfTheLatestEntries(t *testing.T) {
	c := New()
	for key, factor := range map[string]int{"a/first": 1, "a/second": 2, "b/removed": 0, "/anonymous": 4} {
		var current Entry
		c.UpdateEntry(key, &current, newEntry(9))
		c.UpdateEntry(key, &current, newEntry(factor))
	}
	nodetest.RequireEqual(t, "totals", *c.GetTotals(), newEntry(7).Counts)
	nodetest.RequireEqual(t, "tenant usage", c.GetTenantUsage(), map[string]tenant.Usage{"a": newEntry(3).TenantUsage})
}
