package overview_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestLookupNeedsOnlyAnID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, collector := newCollector(1, 1)
		record := wire.Record{Epoch: 2, Failure: wire.CodeSessionLost}
		cluster.Records = map[string]wire.Record{"acme/A": record, "acme/shared": record, "globex/shared": record}
		for _, test := range []struct {
			tenantName, id string
			requests       []*history.Request
			expected       string
			expectedError  error
		}{
			{id: "A", expected: "acme/A failed"},
			{tenantName: " ACME", id: "shared", expected: "acme/shared failed"},
			{id: "req_1", requests: []*history.Request{{Key: "globex/shared"}}, expected: "globex/shared failed"},
			{id: "req_2", requests: []*history.Request{{Key: "acme/", Refusal: "quota_exceeded"}}, expected: "acme/ refused"},
			{id: "shared", expectedError: overview.ErrAmbiguous},
			{tenantName: "globex", id: "A", expectedError: overview.ErrNotFound},
		} {
			cluster.Responses["http://gateway-0.invalid"+overview.SearchPath+"?id="+test.id] = overview.SearchResult{Tenants: []string{"acme", "globex"}, Requests: test.requests}
			actual, err := collector.CollectSession(t.Context(), test.tenantName, test.id)
			if !errors.Is(err, test.expectedError) {
				t.Fatalf("error for %q is %v, expected %v", test.id, err, test.expectedError)
			}
			if err == nil {
				requireEqual(t, "session of "+test.id, actual.Tenant+"/"+actual.ID+" "+actual.State, test.expected)
			}
		}
		cluster.DirectoryError = errors.New("key is too long")
		_, err := collector.CollectSession(t.Context(), "", strings.Repeat("a", 600))
		requireEqual(t, "a long ID is not found", errors.Is(err, overview.ErrNotFound), true)
	})
}
