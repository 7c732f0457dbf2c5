package bench

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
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
			r, start := newRecorder(40), time.Now()
			timing := &turnTiming{firstToken: new(report.Histogram)}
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
	if node.totals.CPUSeconds != 4 || node.totals.PeakLinkShare != 0.08 || m.healthyFailovers != 2 || m.failoversByPeer["victim"] != 30 {
		t.Errorf("totals %+v, failovers %v, of healthy nodes %d", node.totals, m.failoversByPeer, m.healthyFailovers)
	}
}

func TestAgentWorkloadIsHeavyTailedWithinTheContextLimit(t *testing.T) {
	config := Config{Workload: WorkloadAgent, PromptTokens: 110_000, MaxTokens: 200, TurnCount: 24, MaxContextTokens: 1 << 20}
	random := rand.New(rand.NewPCG(1, 2))
	var prompts []int
	for range 2000 {
		contextTokens := 0
		for index, plan := range config.planSession(random) {
			contextTokens += plan.inputTokens + plan.maxTokens
			if index == 0 {
				prompts = append(prompts, plan.inputTokens)
			} else if plan.maxTokens < 1 || plan.inputTokens < 3*plan.maxTokens || plan.inputTokens > 6*plan.maxTokens {
				t.Fatalf("turn %+v does not have 3 to 6 input tokens for each output token", plan)
			}
		}
		if contextTokens > config.MaxContextTokens {
			t.Fatalf("a session has %d tokens", contextTokens)
		}
	}
	slices.Sort(prompts)
	if median, p99 := prompts[1000], prompts[1980]; median < 100_000 || median > 120_000 || p99 < 400_000 {
		t.Errorf("prompts have the median %d and the 99th percentile %d", median, p99)
	}
}

func TestZipfWeights(t *testing.T) {
	var counts [3]int
	random := rand.New(rand.NewPCG(1, 2))
	for range 11_000 {
		counts[drawZipfIndex(random, len(counts), 1)]++
	}
	for index, expected := range []int{6000, 3000, 2000} {
		if counts[index] < expected-200 || counts[index] > expected+200 {
			t.Errorf("index %d was drawn %d times, expected about %d", index, counts[index], expected)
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
