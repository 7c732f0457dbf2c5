package upgrade_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// normalizedBody has two text parts, from which the two releases make different prompts.
const normalizedBody = `{"model":"fake-agent","max_tokens":4,"messages":[{"role":"user","content":[{"type":"text","text":"12"},{"type":"text","text":"34"}]}]}`

// listRetryViolations sends a request to each gateway, and repeats it on the other.
func (r *rollout) listRetryViolations() (violations []string) {
	for _, path := range []string{"/v1/chat/completions", "/v1/messages"} {
		for firstIndex := range r.gatewayURLs {
			key := rand.Text()
			for attempt := range 2 {
				url := r.gatewayURLs[(firstIndex+attempt)%2] + path
				request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, url, strings.NewReader(normalizedBody))
				checkError(r.t, err)
				request.Header.Set("Idempotency-Key", key)
				response, err := http.DefaultClient.Do(request)
				checkError(r.t, err)
				content, err := io.ReadAll(response.Body)
				response.Body.Close()
				checkError(r.t, err)
				if response.StatusCode != http.StatusOK {
					violations = append(violations, fmt.Sprintf("attempt %d gets status %d from %s: %s", attempt, response.StatusCode, url, content))
				}
			}
		}
	}
	return violations
}

func TestKeyedRetryReachesGatewayOfOtherRelease(t *testing.T) {
	if *releasePath == "" {
		t.Skip("needs -release")
	}
	currentPath, err := os.Executable()
	checkError(t, err)
	r := startRelease(t)
	upgradeMembers := func(members []*cluster.Member) {
		for _, member := range members {
			r.restartMember(member, syscall.SIGTERM, currentPath)
		}
	}
	upgradeMembers(r.Gateways[:1])
	t.Run("old_nodes", func(t *testing.T) {
		knownissue.Issue{Violation: "^attempt 1 gets status 409"}.CheckViolations(t, r.listRetryViolations()...)
	})
	t.Run("new_options", r.checkNewOptionsAreRefused)
	upgradeMembers(r.Nodes)
	for _, violation := range r.listRetryViolations() {
		t.Error(violation)
	}
}
