package tenant

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// measureMeanTurns returns the mean number of running turns, while clients keep every gateway busy
// with unstored turns of 100 context bytes and about turnDuration.
func measureMeanTurns(gatewayCount int, quota Usage, turnDuration time.Duration) float64 {
	const nodeCount, step, warmUpSteps, measuredSteps = 5, 10 * time.Millisecond, 500, 2000
	type runningTurn struct {
		key           string
		gateway, node int
		endTime       time.Time
	}
	random, charge := rand.New(rand.NewPCG(1, 2)), wire.Charge{SessionBytes: 100, AddedBytes: 100}
	var ledgers []*Ledger
	for index := range gatewayCount {
		ledgers = append(ledgers, NewLedger(wire.MemberID(index+1)))
	}
	var turns []runningTurn
	var reports [nodeCount]map[string]Report
	turnSum := 0
	for stepIndex := range warmUpSteps + measuredSteps {
		time.Sleep(step)
		turns = slices.DeleteFunc(turns, func(turn runningTurn) bool {
			hasEnded := time.Now().After(turn.endTime)
			if hasEnded {
				ledgers[turn.gateway].FinishTurn(turn.key, 0, 0)
			}
			return hasEnded
		})
		for index, ledger := range ledgers {
			for range random.IntN(4) {
				turn := newTurn(fmt.Sprint(random.Uint64()))
				if admission, err := ledger.AdmitTurn(Tenant{Name: "acme", Quota: quota}, turn); err == nil {
					admission.Accept(&wire.Reply{Key: turn.Key, Charge: charge})
					admission.Release()
					duration := turnDuration/2 + time.Duration(random.Int64N(int64(turnDuration)))
					turns = append(turns, runningTurn{turn.Key, index, random.IntN(nodeCount), time.Now().Add(duration)})
				}
			}
		}
		if node := stepIndex / 5 % nodeCount; stepIndex%5 == 0 { // Each node reports every 250 ms.
			report := Report{Turns: map[wire.MemberID]Usage{}}
			for _, turn := range turns {
				if turn.node == node {
					report.Usage = report.add(GetTurnUsage(charge))
					ReplaceTurn(report.Turns, wire.MemberID(turn.gateway+1), Usage{}, GetTurnUsage(charge))
				}
			}
			for _, ledger := range ledgers {
				ledger.ReplaceReport(reports[node], map[string]Report{"acme": report})
			}
			reports[node] = map[string]Report{"acme": report}
		}
		if stepIndex >= warmUpSteps {
			turnSum += len(turns)
		}
	}
	return float64(turnSum) / measuredSteps
}

func TestShortTurnsOnSeveralGatewaysKeepQuota(t *testing.T) {
	for _, gatewayCount := range []int{1, 2, 8} {
		for _, quota := range []Usage{{Streams: 2}, {Streams: 20}, {ContextBytes: 2000}} {
			for _, turnDuration := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second} {
				synctest.Test(t, func(t *testing.T) {
					limit := float64(quota.Streams + quota.ContextBytes/100)
					mean := measureMeanTurns(gatewayCount, quota, turnDuration)
					if mean < limit*2/3 || mean > 1.1*limit {
						t.Errorf("%d gateways run a mean of %.1f turns of %v with the quota %+v, expected about %.0f", gatewayCount, mean, turnDuration, quota, limit)
					}
				})
			}
		}
	}
}
