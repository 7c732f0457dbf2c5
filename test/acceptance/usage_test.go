package acceptance

import (
	"crypto/rand"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// usageRecord is a "usage" line of a member's log, or what a client expects of one.
type usageRecord struct {
	ID, Member, Session, Tenant, Outcome string
	RequestID                            string `json:"request_id"`
	InputTokens                          int    `json:"input_tokens"`
	CachedTokens                         int    `json:"cached_tokens"`
	OutputTokens                         int    `json:"output_tokens"`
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

func (expected usageRecord) getRank() []int {
	if expected.Outcome == "session_lost" {
		return []int{1, expected.OutputTokens, expected.CachedTokens}
	}
	return []int{0, expected.OutputTokens, expected.CachedTokens}
}

// readUsageRecords removes duplicates as docs/tenants.md says, and groups by request ID.
func (c *cluster) readUsageRecords() map[string][]usageRecord {
	recordsByID := map[string]usageRecord{}
	for _, m := range slices.Concat(c.Nodes, c.Gateways) {
		content, err := os.ReadFile(m.Log)
		requireNoError(c.t, err)
		for line := range strings.Lines(string(content)) {
			if !strings.Contains(line, `"msg":"usage"`) {
				continue
			}
			r := decodeJSON[usageRecord](c, line)
			kept, isDuplicate := recordsByID[r.ID]
			if !isDuplicate || slices.Compare(r.getRank(), kept.getRank()) > 0 {
				recordsByID[r.ID] = r
			}
		}
	}
	recordsByRequest := map[string][]usageRecord{}
	for _, r := range recordsByID {
		recordsByRequest[r.RequestID] = append(recordsByRequest[r.RequestID], r)
	}
	return recordsByRequest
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

func (expected usageRecord) matchesRecord(actual usageRecord) bool {
	expected.ID, expected.Member, expected.Session = actual.ID, actual.Member, actual.Session
	if expected.CachedTokens == unknownCount {
		expected.CachedTokens = min(actual.CachedTokens, actual.InputTokens)
	}
	if expected.Outcome == "session_deleted" { // A delete can overtake the last events.
		expected.Outcome, expected.OutputTokens = actual.Outcome, max(actual.OutputTokens, expected.OutputTokens)
	}
	return actual == expected
}

// checkUsage expects exactly one record of each turn, with the counts that its client saw.
func (c *cluster) checkUsage() {
	time.Sleep(300 * time.Millisecond) // A record may follow its turn's last event.
	records, mismatchCount := c.readUsageRecords(), 0
	for _, expected := range c.expectedUsage {
		actual := records[expected.RequestID]
		if len(actual) == 1 && expected.matchesRecord(actual[0]) {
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
