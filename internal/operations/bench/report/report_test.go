package report

import (
	"encoding/json"
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestMergeOfEncodedReports(t *testing.T) {
	start, merged := time.Unix(100, 0), New()
	for index, pause := range []time.Duration{80 * time.Millisecond, 300 * time.Millisecond} {
		part := New()
		part.GeneratorCount, part.Workload, part.Start, part.End = 1, "<workload>", start, start.Add(10*time.Second)
		part.TokenCount, part.StreamSeconds = 40_000, 1000
		for range 99 {
			part.Gap.Record(2 * time.Millisecond)
		}
		part.Gap.Record(pause)
		part.Timeline = []Second{{UnixTime: 100, TokenCount: 5, LongestGap: ToMilliseconds(pause)}, {UnixTime: int64(102 - index), TokenCount: 1}}
		part.Faults = []Fault{{Kind: "kill", Victims: []string{"a&b"}, Time: start, Pause: ToMilliseconds(pause)}}
		part.Members = []Member{
			{Role: RoleNode, CPUSeconds: 0.25, SentBytes: 103, SentBlockBytes: 100, ResidentBytes: 110, HeldBlockBytes: 100, PeakLinkShare: pause.Seconds()},
			{Role: RoleGateway, CPUSeconds: 0.75, IdleResidentBytes: 1000, ResidentBytes: 2600, Streams: 100},
		}
		if index == 1 {
			part.Failures["lost_session"] = 1
		}
		encoded, err := json.Marshal(part)
		if err == nil {
			part, err = Parse(encoded)
		}
		if err != nil {
			t.Fatal(err)
		}
		merged.Merge(part)
	}
	merged.Summarize()

	expected := Summary{
		Seconds: 10, MeanStreams: 200, TokensPerSecond: 8000, LongestPause: 300,
		Faults:      map[string]FaultSummary{"kill": {Count: 2, Pause: Spread{Median: 190, Worst: 300}, AddedPause: Spread{Median: 190, Worst: 300}}},
		Nodes:       NodeSummary{Cores: MeanAndMax{0.025, 0.025}, HeldBlockBytes: MeanAndMax{100, 100}},
		CPUPerToken: 25, CPUPerTokenByRole: map[string]float64{RoleNode: 6.25, RoleGateway: 18.75}, StreamsPerCore: 1000,
		PeakLinkShare: 0.3, WireOverBlockBytes: 1.03, ResidentOverBlockBytes: 1.1, GatewayBytesPerStream: 16,
	}
	if difference := cmp.Diff(expected, merged.Summary); difference != "" {
		t.Error(difference)
	}
	expectedTimeline := []Second{{UnixTime: 100, TokenCount: 10, LongestGap: 300}, {UnixTime: 101, TokenCount: 1}, {UnixTime: 102, TokenCount: 1}}
	if difference := cmp.Diff(expectedTimeline, merged.Timeline); difference != "" {
		t.Error(difference)
	}
	if gaps := merged.Gap.ComputePercentiles(); gaps.Count != 200 || gaps.P99 != 2 || gaps.Max < 300 || gaps.Max > 300.3 {
		t.Errorf("gaps are %+v", gaps)
	}

	var text strings.Builder
	if err := merged.WriteText(&text); err != nil || !strings.Contains(text.String(), "FAIL (lost_session 1)") || !strings.Contains(text.String(), "190/300") {
		t.Errorf("error %v, text:\n%s", err, text.String())
	}
	var plot struct {
		Titles []string `xml:"path>title"`
	}
	if err := xml.Unmarshal(merged.RenderPlot(), &plot); err != nil || len(plot.Titles) != 2 {
		t.Errorf("the plot has the fault markers %q and the error %v", plot.Titles, err)
	}
}

func TestExternalFaultsAreMeasuredOnTheTimeline(t *testing.T) {
	r := New()
	r.Start, r.End = time.Unix(100, 0), time.Unix(130, 0)
	for second := range int64(30) {
		r.Timeline = append(r.Timeline, Second{UnixTime: 100 + second, LongestGap: 30})
	}
	r.Timeline[2].LongestGap = 900 // before the baseline
	r.Timeline[7].LongestGap = 40
	r.Timeline[10].Merge(Second{LongestGap: 140, HostStall: Stall{"host", 7}, PeakLinkShare: 0.05, Failovers: map[string]int64{"a": 5, "b": 6, "c": 1}})
	for index := 10; index <= 17; index++ {
		r.Timeline[index].RepairingCount = 11
	}
	r.Timeline[17].RepairedAt = 117_750
	r.Timeline[25].RepairedAt = 125_000 // after the recovery
	faults, err := ParseFaults("110.5 kill b\r\n\n110.25 kill a\n")
	if err != nil {
		t.Fatal(err)
	}
	if err := r.AddExternalFaults(faults, time.Minute); err == nil {
		t.Error("a window beyond the timeline was accepted")
	}
	if err := r.AddExternalFaults(faults, 5*time.Second); err != nil {
		t.Fatal(err)
	}
	expected := []Fault{{
		Kind: "kill", Victims: []string{"a", "b"}, Time: time.UnixMilli(110_250), Window: 5000, Pause: 140, BaselineGap: 40,
		FullProtection: 7500, PeakBudgetShare: 0.5, Failovers: 12, HealthyFailovers: 1, HostStall: Stall{"host", 7},
	}}
	if difference := cmp.Diff(expected, r.Faults); difference != "" {
		t.Error(difference)
	}
}

func TestLaterFailoversAreNotPartOfARecovery(t *testing.T) {
	r := New()
	r.Start, r.End = time.Unix(100, 0), time.Unix(130, 0)
	r.WatcherCount = 1
	for second := range int64(30) {
		r.Timeline = append(r.Timeline, Second{UnixTime: 100 + second})
	}
	r.Timeline[10].Merge(Second{Failovers: map[string]int64{"a-node": 300}, RepairingCount: 300, RepairedAt: 110_750})
	r.Timeline[19].Merge(Second{Failovers: map[string]int64{"b-node": 17}, RepairedAt: 119_400})
	r.Timeline[25].Merge(Second{Failovers: map[string]int64{"a-node": 4}, RepairedAt: 125_000}) // after its return
	r.Disturbances = []Disturbance{{Host: "b", UnixTime: 118, Retransmissions: 2}, {Host: "b", UnixTime: 125, Stall: 200}, {Host: "a", UnixTime: 123, Stall: 200}}
	if err := r.AddExternalFaults([]Fault{{Kind: "kill", Victims: []string{"a-node"}, Time: time.Unix(110, 0)}}, 10*time.Second); err != nil {
		t.Fatal(err)
	}
	if actual := r.Faults[0].FullProtection; actual != 750 {
		t.Errorf("FullProtection is %v, expected 750 ms", actual)
	}
	expected := []FalseFailover{{"b-node", 17, Disturbance{Host: "b", UnixTime: 119, Retransmissions: 2}}, {"a-node", 4, Disturbance{UnixTime: 125}}}
	if difference := cmp.Diff(expected, r.FalseFailovers); difference != "" {
		t.Error(difference)
	}
	var text strings.Builder
	r.writeFalseFailovers(&text)
	if !strings.Contains(text.String(), "Unexplained failovers\t4\n") {
		t.Errorf("expected 4 unexplained failovers in:\n%s", text.String())
	}
}

func TestParseRejectsOtherFiles(t *testing.T) {
	for _, content := range []string{"", "null", `{"nodes":[]}`, `{"generators":1,"gap":{"hdr":""}}`, `{"generators":1,"gap":{"hdr":"HISTFAAA"}}`} {
		if _, err := Parse([]byte(content)); err == nil {
			t.Errorf("%q was accepted", content)
		}
	}
}
