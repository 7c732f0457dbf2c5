package acceptance

import (
	"crypto/rand"
	"math"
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
	// loss is the turn's record with the outcome session_lost, if it has one.
	loss *usageRecord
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

// getRank orders the records of one turn by their output, and then by how final their outcome is.
// A finish reason is the most final.
func (expected usageRecord) getRank() []int {
	outcomeRanks := map[string]int{"running": -2, "session_lost": -1, "protection_lost": -1, "restore_failed": -1, "session_deleted": -1}
	if expected.Outcome == "undelivered" {
		return []int{math.MaxInt}
	}
	return []int{expected.OutputTokens, outcomeRanks[expected.Outcome]}
}

// readUsageRecords removes duplicates as "tandem usage" does, and groups by request ID.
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
			cachedTokens, loss := max(r.CachedTokens, kept.CachedTokens), kept.loss
			if r.Outcome == "session_lost" && (loss == nil || r.OutputTokens > loss.OutputTokens) {
				loss = &r
			}
			if !isDuplicate || slices.Compare(r.getRank(), kept.getRank()) > 0 {
				kept = r
			}
			kept.CachedTokens, kept.loss = cachedTokens, loss
			recordsByID[r.ID] = kept
		}
	}
	recordsByRequest := map[string][]usageRecord{}
	for _, r := range recordsByID {
		if r.Outcome != "undelivered" {
			recordsByRequest[r.RequestID] = append(recordsByRequest[r.RequestID], r)
		}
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
	// An owner can die between a turn's record and its last events. The gateway's record must still be exact.
	if expected.Outcome == "session_lost" && actual.Outcome == "length" && actual.loss != nil {
		if actual.Tenant != expected.Tenant || actual.InputTokens != expected.InputTokens || actual.OutputTokens != expected.maxTokens {
			return false
		}
		actual = *actual.loss
	}
	expected.ID, expected.Member, expected.Session, expected.loss = actual.ID, actual.Member, actual.Session, actual.loss
	expected.maxTokens = 0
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
