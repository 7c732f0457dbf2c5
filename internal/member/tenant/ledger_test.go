package tenant

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

// newTurn returns a first turn that costs 100 context bytes.
func newTurn(sessionID string) Turn {
	return Turn{Key: "acme/" + sessionID, InputTokens: 2, MaxTokens: 8, BytesPerToken: 10}
}

// startTurn reports whether turn was admitted. The turn then runs without a client.
func startTurn(ledger *Ledger, quota Usage, turn Turn) bool {
	admission, err := ledger.AdmitTurn(Tenant{Name: "acme", Quota: quota}, turn)
	if err == nil {
		admission.Accept(turn.InputTokens)
		admission.Release()
	}
	return err == nil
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
			ledger, sessions := NewLedger(), map[string]*session{}
			sumUsage := func(includes func(*session) bool) (total Usage) {
				for _, session := range sessions {
					if includes(session) {
						total = total.add(session.usage)
					}
				}
				return total
			}
			var delivered, sampled [nodeCount]map[string]Usage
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
						sessions[turn.Key] = &session{step % nodeCount, Usage{1, 100}}
					}
				case action == "report":
					time.Sleep(time.Second / nodeCount)
					ledger.ReplaceReport(delivered[nextNode], sampled[nextNode])
					delivered[nextNode] = sampled[nextNode]
					sampled[nextNode] = map[string]Usage{"acme": sumUsage(func(s *session) bool { return s.node == nextNode })}
					nextNode = (nextNode + 1) % nodeCount
				case len(sessions) > 0:
					key := rapid.SampledFrom(slices.Sorted(maps.Keys(sessions))).Draw(t, "key")
					if action == "finish" {
						ledger.FinishTurn(key, 0, 4)
						sessions[key].usage = Usage{0, 50}
					} else {
						ledger.RemoveSession(key, 50)
						delete(sessions, key)
					}
				}
			}
		})
	})
}

func TestUsageThroughOtherGatewaysCounts(t *testing.T) {
	ledger, quota := NewLedger(), Usage{Streams: 2, ContextBytes: 1000}
	busy, idle := map[string]Usage{"acme": {2, 500}}, map[string]Usage{"acme": {0, 950}, "other": {9, 9000}}
	ledger.ReplaceReport(nil, busy)
	if startTurn(ledger, quota, newTurn("a")) {
		t.Fatal("admitted above the streams limit")
	}
	ledger.ReplaceReport(busy, idle)
	if startTurn(ledger, quota, newTurn("a")) {
		t.Fatal("admitted above the context-bytes limit")
	}
	ledger.RemoveSession("acme/remote", 50)
	if !startTurn(ledger, quota, newTurn("a")) {
		t.Fatal("a delete did not free its context bytes before the next report")
	}
}

func TestDetachedTurnStaysChargedWithoutReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, quota := NewLedger(), Usage{Streams: 1}
		startTurn(ledger, quota, newTurn("a"))
		time.Sleep(time.Minute)
		if startTurn(ledger, quota, newTurn("b")) || !slices.Equal(ledger.ListDetachedTurns(), []Turn{newTurn("a")}) {
			t.Fatal("a turn without a client must stay charged")
		}
	})
}

func TestExpiredSessionsAreFreedDespiteShortTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, quota := NewLedger(), Usage{ContextBytes: 1000}
		report := map[string]Usage{"acme": {ContextBytes: 900}}
		ledger.ReplaceReport(nil, report)
		for index := range 200 {
			if index == 100 {
				ledger.ReplaceReport(report, nil)
			}
			turn := newTurn(strconv.Itoa(index))
			if !startTurn(ledger, quota, turn) {
				t.Fatalf("turn %d was refused", index)
			}
			time.Sleep(50 * time.Millisecond)
			ledger.RemoveSession(turn.Key, 0)
		}
		if !startTurn(ledger, quota, Turn{Key: "acme/large", MaxTokens: 100, BytesPerToken: 10}) {
			t.Fatal("sessions that no node reports are still charged")
		}
	})
}

func TestRepeatedRequestSharesCharge(t *testing.T) {
	ledger, owner := NewLedger(), Tenant{Name: "acme", Quota: Usage{Streams: 1}}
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
