package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func TestBranchesOfUnseededSessionDiffer(t *testing.T) {
	t.Parallel()
	c := startStoredCluster(t, gatewaytest.NewStore(), 2, 0)
	first := c.sendRequest("POST /v1/sessions", `{"id":"a","model":"fake-agent","prompt":"Hi","max_tokens":3}`).expectStatus(http.StatusOK).readBody()
	doneID, answers := strings.Count(first, "\nevent: "), map[string]bool{}
	for _, id := range []string{"b", "c"} {
		c.sendRequest("POST /v1/sessions/a/branch", fmt.Sprintf(`{"id":%q,"after":%d}`, id, doneID)).expectStatus(http.StatusOK).readBody()
		events := c.sendRequest("POST /v1/sessions/"+id+"/turns", fmt.Sprintf(`{"after":%d,"input":"More","max_tokens":16}`, doneID)).expectStatus(http.StatusOK).readBody()
		tokens, _, _ := strings.Cut(events, "\nevent: done")
		answers[tokens] = true
	}
	var violations []string
	if len(answers) == 1 {
		violations = append(violations, "both branches have the same sample")
	}
	knownissue.Issue{Violation: "same sample"}.CheckViolations(t, violations...)
}
