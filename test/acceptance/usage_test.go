package acceptance

import (
	"crypto/rand"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// usageRecord is a line of "tandem usage --json", or what a client expects of one.
type usageRecord struct {
	ID, Member, Session, Tenant, Outcome string
	RequestID                            string `json:"request_id"`
	InputTokens                          int    `json:"input_tokens"`
	CachedTokens                         int    `json:"cached_tokens"`
	OutputTokens                         int    `json:"output_tokens"`
	// maxTokens is that of the client's request.
	maxTokens int
}

// unknownCount is the expected CachedTokens if the API does not report them.
const unknownCount = -1

func (q *request) assignRequestID() { q.header = map[string]string{"X-Request-Id": rand.Text()} }

// expectUsage records what a client that read q's turn to its end has received.
func (c *cluster) expectUsage(q request, expected usageRecord) {
	expected.RequestID, expected.Tenant = q.header["X-Request-Id"], tenantNames[c.getAPIKey(q)]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expectedUsage = append(c.expectedUsage, expected)
}

// readUsageRecords groups the output of "tandem usage" by request ID.
func (c *cluster) readUsageRecords() map[string][]usageRecord {
	output, err := exec.Command(*binaryPath, "usage", "--json", c.directory).CombinedOutput()
	if err != nil && strings.Contains(string(output), "the logs have no usage record") {
		return nil
	}
	requireNoError(c.t, err)
	records := map[string][]usageRecord{}
	for line := range strings.Lines(string(output)) {
		r := decodeJSON[usageRecord](c, line)
		records[r.RequestID] = append(records[r.RequestID], r)
	}
	return records
}

// findLastOwner returns the node that ended the only turn of a session. A session that
// stores nothing has no status after its turn.
func (c *cluster) findLastOwner(sessionID string) (owner string) {
	waitUntil(c.t, pauseLimit, sessionID+" has a usage record", func() bool {
		for _, records := range c.readUsageRecords() {
			if records[0].Session == sessionID {
				owner = records[0].Member
			}
		}
		return owner != ""
	})
	return owner
}

// matchesRecords reports whether records are the bill of a request whose client has seen expected.
func (expected usageRecord) matchesRecords(records []usageRecord) bool {
	isFault := expected.Outcome == "session_lost" || expected.Outcome == "protection_lost"
	if len(records) != 1 {
		return isFault && len(records) == 0
	}
	actual := records[0]
	switch {
	case isFault: // It has followed the commit of the done event, and so of all tokens.
		expected.Outcome, expected.OutputTokens = "length", expected.maxTokens
	case expected.Outcome == "session_deleted": // A delete can overtake the last events.
		expected.Outcome, expected.OutputTokens = "cancelled", max(actual.OutputTokens, expected.OutputTokens)
		if actual.OutputTokens == expected.maxTokens {
			expected.Outcome = "length"
		}
	}
	expected.ID, expected.Member, expected.Session, expected.maxTokens = actual.ID, actual.Member, actual.Session, 0
	if expected.CachedTokens == unknownCount {
		expected.CachedTokens = min(actual.CachedTokens, actual.InputTokens)
	}
	return actual == expected
}

// checkUsage expects "tandem usage" to list each finished turn once, with the counts that its client
// saw, and no turn that a fault has ended.
func (c *cluster) checkUsage() {
	time.Sleep(300 * time.Millisecond) // A record may follow its turn's last event.
	records, mismatchCount := c.readUsageRecords(), 0
	for _, expected := range c.expectedUsage {
		actual := records[expected.RequestID]
		if expected.matchesRecords(actual) {
			continue
		}
		mismatchCount++
		if mismatchCount <= 3 {
			c.t.Errorf("usage records are %+v, expected %+v", actual, expected)
		}
	}
	c.t.Logf("usage: %d turns, %d mismatches", len(c.expectedUsage), mismatchCount)
}

// TestRefusedCreateIsNotBilled freezes etcd for durations around the timeouts of a create.
func TestRefusedCreateIsNotBilled(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--block-size 1024")
	defer c.checkUsage()
	defer c.startLoad(100, []workload{newEmptyPromptWorkload(17)})()
	for _, milliseconds := range []time.Duration{600, 1100, 1600, 2200, 3200, 4000} {
		time.Sleep(2 * time.Second)
		c.sendSignal(syscall.SIGSTOP, c.Coordinators...)
		time.Sleep(milliseconds * time.Millisecond)
		c.sendSignal(syscall.SIGCONT, c.Coordinators...)
	}
}
