package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// TestTokensInTransitAreNotBilled loses a turn's last events, and then all nodes.
func TestTokensInTransitAreNotBilled(t *testing.T) {
	const maxTokens = 40
	var violations []string
	runUsageScript(t, func(w *world) {
		call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: maxTokens})
		for deadline := w.now + maxPause; call.cursor < maxTokens-3 && w.now < deadline; {
			w.runFor(time.Millisecond)
		}
		f := &fault{world: w, duration: 200 * time.Millisecond}
		f.addNetworkFault(networkFault{loss: 1, matches: func(_, to *wire.Member, _ channel) bool { return to.Kind == wire.KindGateway }})
		w.runFor(f.duration)
		for _, n := range w.nodes {
			n.terminate(false)
		}
		w.waitUntil("call hangs", w.findOpenCall)
		if billedCount := requireOneRecord(w, telemetry.EventTurnFinished).Turn.Done.OutputTokens; uint64(billedCount) > call.cursor {
			violations = append(violations, fmt.Sprintf("%d tokens are billed, and %d were delivered", billedCount, call.cursor))
		}
	})
	knownissue.Issue{Violation: "^40 tokens are billed, and 3[789] were delivered"}.CheckViolations(t, violations...)
}

// crashMembersAfterDone crashes owner and buddy delay after the client's done event, and starts
// the next turn. With dropsGrant, the standby receives nothing once the client has the second-to-last token.
func crashMembersAfterDone(t *testing.T, seed uint64, delay time.Duration, dropsGrant bool) (violations []string) {
	w := newSpaciousWorld(seed, 5)
	w.mode = modeMultiple
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
		w.runFor(time.Second)
		record, tokenCount := w.directory.records["key"], 1+seed%3
		call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: "key", After: 2, MaxTokens: tokenCount})
		runUntilEvent := func(eventID uint64) {
			for deadline := w.now + maxPause; call.cursor < eventID && w.now < deadline; {
				w.runFor(100 * time.Microsecond)
			}
		}
		doneID := 2 + tokenCount + 1
		if dropsGrant {
			runUntilEvent(doneID - 2)
			f := &fault{world: w, duration: 60 * time.Millisecond}
			f.addNetworkFault(networkFault{loss: 1, matches: func(_, to *wire.Member, _ channel) bool { return to.ID == record.Standby }})
		}
		runUntilEvent(doneID)
		w.runFor(delay)
		w.faults.count++
		for _, n := range w.nodes {
			if hasAnyMember(wire.Record{Owner: record.Owner, Buddies: record.Buddies}, []*node{n}) {
				n.terminate(false)
			}
		}
		next := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: "key", After: doneID, MaxTokens: 1})
		w.waitUntil("call hangs", w.findOpenCall)
		if next.cursor != doneID+2 {
			violations = append(violations, fmt.Sprintf("the next turn failed, and the record has the failure %q", w.directory.records["key"].Failure))
		}
	})
	return violations
}

func TestSessionSurvivesTwoCrashesAfterDone(t *testing.T) {
	for seed := range uint64(30) {
		if violations := crashMembersAfterDone(t, seed, 5*time.Millisecond, false); violations != nil {
			t.Errorf("seed %d, 5 ms after the done event: %s", seed, violations)
		}
	}
	knownissue.Issue{Violation: `"session_lost"$`}.CheckViolations(t, crashMembersAfterDone(t, 2, 0, true)...)
}

// TestRareSeeds lists the seeds that fail. Any change of the protocol can shift their runs.
func TestRareSeeds(t *testing.T) {
	for violation, results := range map[string][]Result{
		"^suspicion without a fault": {Run(20107507, nil), Run(20250377, nil)},
		"^unclaimed turn billed":     {Run(70052467, nil), Run(70066584, nil)},
		"^long pause":                {Run(40043858, nil)},
	} {
		var violations []string
		for _, result := range results {
			if result.Violation != nil {
				violations = append(violations, result.Violation.Error())
			}
		}
		knownissue.Issue{Violation: violation, IsIntermittent: true}.CheckViolations(t, violations...)
	}
}
