package bench

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

func TestFaultWindowFindsReturnToFullRate(t *testing.T) {
	repeatGap := func(count int, gap time.Duration) []time.Duration { return slices.Repeat([]time.Duration{gap}, count) }
	for name, test := range map[string]struct {
		gaps             []time.Duration // all in milliseconds
		minimum, maximum time.Duration
	}{
		"jitter":               {[]time.Duration{25, 40, 10, 25}, 0, 0},
		"pause":                {[]time.Duration{25, 200, 25, 25}, 225, 225},
		"late pause":           {append(repeatGap(80, 25), 200), 2200, 2200},
		"slow after the pause": {slices.Concat(repeatGap(1, 200), repeatGap(100, 35), repeatGap(100, 25)), 3400, 3700},
		"delay with catch-up":  {slices.Concat(repeatGap(1, 200), repeatGap(20, 25), []time.Duration{100, 0, 0, 0}, repeatGap(20, 25)), 200, 200},
		"unrelated delay":      {slices.Concat(repeatGap(1, 200), repeatGap(80, 25), repeatGap(1, 90), repeatGap(20, 25)), 200, 200},
	} {
		t.Run(name, func(t *testing.T) {
			r, start := newRecorder(40, 0), time.Now()
			timing := new(turnTiming)
			r.beginMeasurement()
			r.recordTokens(timing, 1, start)
			r.beginFaultWindow(start)
			for _, gap := range test.gaps {
				r.recordTokens(timing, 1, timing.lastTokenAt.Add(gap*time.Millisecond))
			}
			pause, fullRate := r.window.longestGap/time.Millisecond, r.window.lastLagAt.Sub(start)/time.Millisecond
			if pause != slices.Max(test.gaps) || fullRate < test.minimum || fullRate > test.maximum {
				t.Errorf("pause of %d ms and full rate after %d ms, expected %d to %d", pause, fullRate, test.minimum, test.maximum)
			}
		})
	}
}

func TestMonitorAccumulatesAcrossRestart(t *testing.T) {
	m, node, start := &monitor{failoversByPeer: map[string]int64{}, victims: map[string]bool{"victim": true}}, new(member), time.Now()
	addSample := func(second time.Duration, startTime, cpuSeconds, receivedBytes float64, failovers map[string]int64) {
		m.addSample(node, sample{time: start.Add(second * time.Second), failoversByPeer: failovers, values: map[string]float64{
			metricStartTime: startTime, metricCPUSeconds: cpuSeconds, metricReceivedBytes: receivedBytes, metricLinkCapacity: 1000,
		}})
	}
	addSample(0, 100, 50, 5000, map[string]int64{"healthy": 7})
	m.members = []*member{node}
	m.resetTotals()
	addSample(1, 100, 52, 5020, map[string]int64{"healthy": 8, "victim": 30})
	addSample(2, 100, 53, 5100, map[string]int64{"healthy": 8, "victim": 30})
	addSample(3, 200, 1, 9000, map[string]int64{"healthy": 1})
	if node.totals.CPUSeconds != 4 || node.totals.PeakLinkShare != 0.08 || m.failoversByPeer["healthy"] != 2 || m.failoversByPeer["victim"] != 30 {
		t.Errorf("totals %+v, failovers %v", node.totals, m.failoversByPeer)
	}
}

func TestNewTokensExcludeWhatWasSentBefore(t *testing.T) {
	turns := []workload.Turn{
		{Kind: workload.First, Input: workload.Text{Seed: 1, TokenCount: 1000}},
		{Kind: workload.Continuation, HistoryLength: 1, Input: workload.Text{Seed: 2, TokenCount: 2000}},
		{Kind: workload.Continuation, HistoryLength: 2, Input: workload.Text{Seed: 3, TokenCount: 3000}},
		{Kind: workload.Regeneration, HistoryLength: 2, Input: workload.Text{Seed: 3, TokenCount: 3000}},
		{Kind: workload.Branch, HistoryLength: 1, Input: workload.Text{Seed: 4, TokenCount: 4000}},
	}
	const systemTokens, outputTokens, maxMarkerTokens = 10_000, 100, 12
	for api, expected := range map[string][]int{
		APIChat:      {systemTokens + 1000, outputTokens + 2000, outputTokens + 3000, 0, 4000},
		APIResponses: {systemTokens + 1000, 2000, 3000, 0, 4000},
	} {
		config := &Config{Models: []string{fake.Model}, BlockSize: 16}
		w := &worker{run: &run{config: config, setupSlots: make(chan struct{}, 1)}, random: rand.New(rand.NewPCG(1, 2))}
		for sessionIndex := range 2 {
			s := w.newSession(&workload.Spec{SystemTokens: systemTokens}, api)
			for index, plan := range turns {
				actual := s.prepareTurn(plan).timing.newTokens
				if actual < expected[index]-1 || actual > expected[index]+maxMarkerTokens {
					t.Errorf("%s: turn %d of session %d has %d new tokens, expected %d", api, index, sessionIndex, actual, expected[index])
				}
				s.history.getLatest().output = []byte(workload.Text{TokenCount: outputTokens}.Generate())
			}
			expected[0] -= systemTokens
		}
	}
}

func FuzzParseTokenDataAgreesWithJSON(f *testing.F) {
	f.Add([]byte(`{"token":2882400018,"text":" mika"}`))
	f.Add([]byte(`{"token":03,"text":" \"q\"\\\u00e9"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		token, text, err := parseTokenData(data)
		var expected client.Event
		if err == nil && utf8.Valid(data) && (json.Unmarshal(data, &expected) != nil || token != expected.Token || string(text) != expected.Text) {
			t.Fatalf("parsed %d and %q, expected %+v", token, text, expected)
		}
	})
}

func TestRepairBoundIsThatOfTheBusiestNode(t *testing.T) {
	m := &monitor{}
	for _, backlog := range []float64{410e6, 820e6} {
		m.members = append(m.members, &member{role: report.RoleNode, latest: sample{values: map[string]float64{
			metricLinkCapacity: 1.25e9, metricGenerating: 150, metricTokenRate: 40, metricBlockSize: 65536, metricRepairBacklog: backlog,
		}}})
	}
	// 820 MB in 119.6 MB/s less 24.6 MB/s.
	if bound := m.computeRepairBound().Round(10 * time.Millisecond); bound != 8630*time.Millisecond {
		t.Fatalf("bound is %v, expected 8.63s", bound)
	}
}
