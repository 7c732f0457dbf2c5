package tenant

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newTurn returns a first turn that costs 100 context bytes.
func newTurn(sessionID string) Turn {
	return Turn{Key: "acme/" + sessionID, EstimatedBytes: 100}
}

// startTurn reports whether the ledger and a node admit turn. The turn then runs
// without a client, and may generate 8 tokens of 10 bytes.
func startTurn(ledger *Ledger, quota Usage, turn Turn) bool {
	admission, err := ledger.AdmitTurn(Tenant{Name: "acme", Quota: quota}, turn)
	if err != nil {
		return false
	}
	defer admission.Release()
	if allowance := admission.GetAllowance(); allowance != 0 && turn.EstimatedBytes > allowance {
		return false
	}
	admission.Accept(&wire.Reply{Key: turn.Key, Charge: wire.Charge{
		SessionBytes: turn.EstimatedBytes, AddedBytes: turn.EstimatedBytes, TokenBytes: 10, RemainingTokens: 8, IsStored: true,
	}})
	return true
}

// replaceSums is ReplaceReport for reports whose turns all belong to an unknown gateway.
func replaceSums(ledger *Ledger, previous, next map[string]Usage) {
	convertSums := func(sums map[string]Usage) map[string]Report {
		reports := map[string]Report{}
		for name, usage := range sums {
			reports[name] = Report{Usage: usage}
			if usage.Streams > 0 {
				reports[name] = Report{Usage: usage, Turns: map[wire.MemberID]Usage{0: usage}}
			}
		}
		return reports
	}
	ledger.ReplaceReport(convertSums(previous), convertSums(next))
}

// Each simulated node samples its usage once a second, at its own phase, and the
// report arrives a second later.
func TestLimitsAreExactThroughOneGateway(t *testing.T) {
	const nodeCount = 4
	quota := Usage{Streams: 3, ContextBytes: 520}
	type session struct {
		node  int
		usage Usage
	}
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			ledger, sessions := NewLedger(1), map[string]*session{}
			sumUsage := func(includes func(*session) bool) (total Usage) {
				for _, session := range sessions {
					if includes(session) {
						total = total.add(session.usage)
					}
				}
				return total
			}
			var delivered, sampled [nodeCount]map[string]Report
			nextNode := 0
			for step := range 300 {
				action := rapid.SampledFrom([]string{"start", "finish", "report", "delete"}).Draw(t, "action")
				switch {
				case action == "start":
					turn, used := newTurn(strconv.Itoa(step)), sumUsage(func(*session) bool { return true })
					expected := used.Streams < quota.Streams && used.ContextBytes+100 <= quota.ContextBytes
					if actual := startTurn(ledger, quota, turn); actual != expected {
						t.Fatalf("admitted is %t at usage %+v", actual, used)
					}
					if expected {
						sessions[turn.Key] = &session{step % nodeCount, Usage{Streams: 1, ContextBytes: 100}}
					}
				case action == "report":
					time.Sleep(time.Second / nodeCount)
					ledger.ReplaceReport(delivered[nextNode], sampled[nextNode])
					delivered[nextNode] = sampled[nextNode]
					report := Report{Usage: sumUsage(func(s *session) bool { return s.node == nextNode })}
					report.Turns = map[wire.MemberID]Usage{1: {Streams: report.Streams}}
					sampled[nextNode] = map[string]Report{"acme": report}
					nextNode = (nextNode + 1) % nodeCount
				case len(sessions) > 0:
					key := rapid.SampledFrom(slices.Sorted(maps.Keys(sessions))).Draw(t, "key")
					if action == "finish" {
						ledger.FinishTurn(key, 0, 3)
						sessions[key].usage = Usage{ContextBytes: 50}
					} else {
						if ledger.IsCharged(key, 0) {
							ledger.RemoveSession(key, 0, 3)
						} else {
							ledger.RefundBytes(key, 50)
						}
						delete(sessions, key)
					}
				}
			}
		})
	})
}

func TestUsageThroughOtherGatewaysCounts(t *testing.T) {
	ledger, quota := NewLedger(1), Usage{Streams: 2, ContextBytes: 1000}
	busy, idle := map[string]Usage{"acme": {Streams: 2, ContextBytes: 500}}, map[string]Usage{"acme": {Streams: 0, ContextBytes: 950}, "other": {Streams: 9, ContextBytes: 9000}}
	replaceSums(ledger, nil, busy)
	if startTurn(ledger, quota, newTurn("a")) {
		t.Fatal("admitted above the streams limit")
	}
	replaceSums(ledger, busy, idle)
	if startTurn(ledger, quota, newTurn("a")) {
		t.Fatal("admitted above the context-bytes limit")
	}
	ledger.RefundBytes("acme/remote", 50)
	if !startTurn(ledger, quota, newTurn("a")) {
		t.Fatal("a delete did not free its context bytes before the next report")
	}
}

func TestDetachedTurnStaysChargedWithoutReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, quota := NewLedger(1), Usage{Streams: 1}
		startTurn(ledger, quota, newTurn("a"))
		time.Sleep(time.Minute)
		if startTurn(ledger, quota, newTurn("b")) {
			t.Fatal("a turn without a client must stay charged")
		}
	})
}

func TestExpiredSessionsAreFreedDespiteShortTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, quota := NewLedger(1), Usage{ContextBytes: 1000}
		report := map[string]Usage{"acme": {ContextBytes: 900}}
		replaceSums(ledger, nil, report)
		for index := range 200 {
			if index == 100 {
				replaceSums(ledger, report, nil)
			}
			turn := newTurn(strconv.Itoa(index))
			if !startTurn(ledger, quota, turn) {
				t.Fatalf("turn %d was refused", index)
			}
			time.Sleep(50 * time.Millisecond)
			ledger.RemoveSession(turn.Key, 0, 0)
		}
		if !startTurn(ledger, quota, Turn{Key: "acme/large", EstimatedBytes: 1000}) {
			t.Fatal("sessions that no node reports are still charged")
		}
	})
}

func TestRepeatedRequestSharesCharge(t *testing.T) {
	ledger, owner := NewLedger(1), Tenant{Name: "acme", Quota: Usage{Streams: 1}}
	var admissions []*Admission
	for range 2 {
		admission, err := ledger.AdmitTurn(owner, newTurn("a"))
		if err != nil {
			t.Fatal(err)
		}
		admissions = append(admissions, admission)
	}
	for _, admission := range admissions {
		if startTurn(ledger, owner.Quota, newTurn("b")) {
			t.Fatal("a pending turn is not charged")
		}
		admission.Release()
	}
	if !startTurn(ledger, owner.Quota, newTurn("b")) {
		t.Fatal("a turn that no node accepted is still charged")
	}
}

func TestGrowthOfLongTurnCountsUntilItEnds(t *testing.T) {
	const outputTokens = 9000
	ledger, owner := NewLedger(1), Tenant{Name: "acme", Quota: Usage{ContextBytes: 10_000}}
	admission, err := ledger.AdmitTurn(owner, newTurn("requested"))
	if err != nil {
		t.Fatal(err)
	}
	admission.Accept(&wire.Reply{
		Key: "acme/continued", Turn: wire.TurnInfo{After: 7}, Status: wire.Status{LastEventID: 7},
		Charge: wire.Charge{SessionBytes: wire.ChargeHorizon, AddedBytes: wire.ChargeHorizon, TokenBytes: 1, RemainingTokens: 1 << 20},
	})
	replaceSums(ledger, nil, map[string]Usage{"acme": {Streams: 1, ContextBytes: outputTokens + wire.ChargeHorizon}})
	if startTurn(ledger, owner.Quota, newTurn("a")) {
		t.Fatal("the reported growth does not count")
	}
	ledger.FinishTurn("acme/continued", 7, 7+outputTokens)
	if !startTurn(ledger, owner.Quota, Turn{Key: "acme/a", EstimatedBytes: 10_000}) {
		t.Fatal("a finished turn that is not stored still counts")
	}
}
