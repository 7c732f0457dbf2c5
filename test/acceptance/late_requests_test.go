package acceptance

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// sendToAllGateways repeats q on each gateway at once, and waits for all replies.
func (c *cluster) sendToAllGateways(q request) []*response {
	responses := make([]*response, len(c.Gateways))
	var group sync.WaitGroup
	for index, gateway := range c.Gateways {
		q := q
		q.gateway = gateway
		group.Go(func() { responses[index] = c.retryRequest(q) })
	}
	group.Wait()
	return responses
}

// runDuplicateTurn sends a turn's request once, and once more to every gateway.
func (s *session) runDuplicateTurn(input string, maxTokens int) bool {
	u := s.newTurn(input, maxTokens)
	go u.streamEvents()
	for _, r := range s.cluster.sendToAllGateways(u.request) {
		u.expectSameBytes(r)
	}
	return u.expectOutcome("length")
}

// repeatUntilResumed calls check at least once. If a frozen node may hold a request
// sent since start, it repeats check until 500 ms after the node has resumed.
func (c *cluster) repeatUntilResumed(start time.Time, check func() bool) {
	wasDelayed := time.Since(start) > 100*time.Millisecond
	for check() && wasDelayed && c.hasOutageSince(time.Now().Add(-500*time.Millisecond)) {
		time.Sleep(pollInterval)
	}
}

// runCreateAndDelete expects a deleted session to stay absent.
func runCreateAndDelete(w *worker) {
	s, start := w.newSession(), time.Now()
	s.runDuplicateTurn(w.generateInput(40), 1)
	s.deleteSession()
	w.cluster.repeatUntilResumed(start, func() bool {
		r := s.sendRequest("GET", "")
		w.cluster.expectResponse(r, 404, "not_found")
		return r.Status == 404
	})
}

// runSuccessorSession expects no late create, turn, cancel or delete of a session
// to affect the next session with its ID.
func runSuccessorSession(w *worker) {
	c, s, start := w.cluster, w.newSession(), time.Now()
	if s.runDuplicateTurn(w.generateInput(40), 1) {
		s.runDuplicateTurn(w.generateInput(40), 1)
	}
	for _, r := range c.sendToAllGateways(s.buildRequest("POST", "/cancel")) {
		c.expectResponse(r, 200, "")
	}
	for _, r := range c.sendToAllGateways(s.buildRequest("DELETE", "")) {
		if r.Status != 404 {
			c.expectResponse(r, 204, "")
		}
	}
	successor := w.newSession()
	successor.id = s.id
	defer successor.deleteSession()
	maxTokens := 1 // The first turn ends at the ID that the late turn names.
	c.repeatUntilResumed(start, func() bool {
		u := successor.runTurn(w.generateInput(40), maxTokens)
		maxTokens = 8
		return u.outcome == "length"
	})
}

// runCreateWithoutID leaves a session on the nodes if one create takes effect twice.
func runCreateWithoutID(w *worker) {
	s := w.newSession()
	u := s.newTurn(w.generateInput(40), 1)
	q := u.request
	q.body, q.handleEvent = strings.Replace(q.body, encodeJSON(s.id), "null", 1), u.verifyEvent
	r := w.cluster.retryRequest(q)
	w.cluster.expectResponse(r, 200, "")
	expectEqual(w.cluster.t, "outcome", u.outcome, "length")
	s.id = r.header.Get("Tandem-Session-Id")
	s.deleteSession()
}

// TestLateRequests freezes nodes for durations around the timeouts of nodes and
// gateways. A frozen node handles its buffered requests when it resumes.
func TestLateRequests(t *testing.T) {
	requireLongRun(t)
	var faults []fault
	for _, milliseconds := range []time.Duration{150, 210, 230, 260, 300, 400, 550, 800, 1100, 2000} {
		faults = append(faults, fault{selectNode, syscall.SIGSTOP, milliseconds * time.Millisecond})
	}
	faults = slices.Concat(faults, []fault{{selectRack, syscall.SIGSTOP, 230 * time.Millisecond}, {selectRack, syscall.SIGSTOP, 600 * time.Millisecond}, {selectNode, syscall.SIGSTOP, 6 * time.Second}})
	for name, flags := range map[string]string{
		"one_gateway":    "--nodes 4 --token-rate 0 --block-size 16",
		"three_gateways": "--nodes 6 --racks 3 --gateways 3 --coordinators 3 --block-size 1024",
		"two_buddies":    "--nodes 6 --racks 3 --gateways 2 --buddies 2 --block-size 1024",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario{flags: flags, clientCount: 24, workloads: []workload{runCreateAndDelete, runSuccessorSession, runCreateAndDelete, runCreateWithoutID}, faults: faults}.runScenario(t)
		})
	}
}
