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

func TestParseRejectsOtherFiles(t *testing.T) {
	for _, content := range []string{"", "null", `{"nodes":[]}`, `{"generators":1,"gap":{"hdr":""}}`, `{"generators":1,"gap":{"hdr":"HISTFAAA"}}`} {
		if _, err := Parse([]byte(content)); err == nil {
			t.Errorf("%q was accepted", content)
		}
	}
}
