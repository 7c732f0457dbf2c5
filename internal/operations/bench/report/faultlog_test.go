package report

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

// newQuietReport measures the seconds 10 to 90 of a timeline that is indexed by Unix time.
func newQuietReport() *Report {
	r := New()
	r.Start, r.End = time.Unix(10, 0), time.Unix(90, 0)
	for second := range int64(100) {
		r.Timeline = append(r.Timeline, Second{UnixTime: second, LongestGap: 30})
	}
	return r
}

func addFaultLog(t *testing.T, r *Report, content string) {
	t.Helper()
	faults, err := ParseFaults(content)
	if err == nil {
		err = r.AddExternalFaults(faults)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestExternalFaultsAreMeasuredOnTheTimeline(t *testing.T) {
	r := newQuietReport()
	r.Timeline[40].Merge(Second{
		LongestGap: 140, HostStall: Stall{"host", 7}, PeakLinkShare: 0.05, Failovers: map[string]int64{"a": 5, "b": 6, "c": 1},
		FirstFailoverAt: 40_500, TurnRepairs: Backlog{PeakCount: 3, ClearedAt: 40_750},
	})
	for index := 40; index <= 47; index++ {
		r.Timeline[index].Repairs.PeakCount = 11
	}
	r.Timeline[47].Repairs.ClearedAt = 47_750
	r.Timeline[55].Repairs.ClearedAt = 55_000 // after the recovery
	addFaultLog(t, r, "40.5 kill b\r\n\n50.25 return b\n40.25 kill a\n50 return a\n")
	expected := []Fault{{
		Kind: "kill", Victims: []string{"a", "b"}, Time: time.UnixMilli(40_250), Downtime: 10_000, Window: 15_000, Pause: 140, ReturnPause: 30, BaselineGap: 30,
		TurnProtection: 500, FullProtection: 7500, PeakBudgetShare: 0.5, Failovers: 12, HealthyFailovers: 1, HostStall: Stall{"host", 7},
	}}
	if difference := cmp.Diff(expected, r.Faults); difference != "" {
		t.Error(difference)
	}
	if err := r.AddExternalFaults([]Fault{{Time: time.Unix(95, 0)}}); err == nil {
		t.Error("a fault after the measurement was accepted")
	}
}

func TestReturnBelongsToItsFaultAndNotToTheNextBaseline(t *testing.T) {
	r := newQuietReport()
	r.Timeline[5].LongestGap = 900  // in the ramp
	r.Timeline[39].LongestGap = 200 // in one of many periods
	r.Timeline[40].LongestGap = 140
	r.Timeline[58].Merge(Second{LongestGap: 510, MoveCount: 1})
	r.Timeline[65].LongestGap = 150
	r.Timeline[89].MoveCount = 1
	addFaultLog(t, r, "40 kill a\n45 return a\n65 kill b\n70 return b\n")
	expected := []Fault{
		{Kind: "kill", Victims: []string{"a"}, Time: time.Unix(40, 0), Downtime: 5000, Window: 20_000, Pause: 510, ReturnPause: 510, BaselineGap: 30},
		{Kind: "kill", Victims: []string{"b"}, Time: time.Unix(65, 0), Downtime: 5000, Window: 25_000, Pause: 150, ReturnPause: 30, BaselineGap: 30, IsUnsettled: true},
	}
	if difference := cmp.Diff(expected, r.Faults); difference != "" {
		t.Error(difference)
	}
}

func TestEveryFailoverFromARunningNodeCounts(t *testing.T) {
	r := newQuietReport()
	r.Timeline[3].Failovers = map[string]int64{"b-node": 1}
	for index := 40; index <= 46; index++ {
		r.Timeline[index].Merge(Second{Failovers: map[string]int64{"a-node": 300}, Repairs: Backlog{PeakCount: 300, ClearedAt: int64(index)*1000 + 750}})
	}
	r.Timeline[49].Merge(Second{Failovers: map[string]int64{"b-node": 20}, Repairs: Backlog{ClearedAt: 49_400}})
	r.Timeline[55].Failovers = map[string]int64{"a-node": 300} // after its return
	r.Timeline[95].Failovers = map[string]int64{"b-node": 4000}
	r.Disturbances = []Disturbance{{Host: "b", UnixTime: 48, Retransmissions: 2}, {Host: "b", UnixTime: 95, Stall: 200}, {Host: "a", UnixTime: 53, Stall: 200}}
	addFaultLog(t, r, "40 kill a-node\n44 return a-node\n")
	if actual := r.Faults[0].FullProtection; actual != 6750 {
		t.Errorf("FullProtection is %v, expected 6750 ms", actual)
	}
	expected := []FalseFailover{
		{"b-node", 1, Disturbance{UnixTime: 3}},
		{"b-node", 20, Disturbance{Host: "b", UnixTime: 49, Retransmissions: 2}},
		{"a-node", 300, Disturbance{UnixTime: 55}},
		{"b-node", 4000, Disturbance{Host: "b", UnixTime: 95, Stall: 200}},
	}
	if difference := cmp.Diff(expected, r.FalseFailovers); difference != "" {
		t.Error(difference)
	}
	const expectedText = "4321 (1 in the ramp, 4000 in the cleanup), 321 without a stall of the host over 100 ms"
	if actual := r.describeFalseFailovers(); actual != expectedText {
		t.Errorf("the description is %q, expected %q", actual, expectedText)
	}
}

func TestLateFailoversFromCrashedProcessAreNotFalse(t *testing.T) {
	r := newQuietReport()
	r.Timeline[30].Merge(Second{Failovers: map[string]int64{"a": 1}, CrashFailovers: map[string]int64{"a": 1}})
	r.Timeline[60].Merge(Second{Failovers: map[string]int64{"a": 1010, "b": 100}, CrashFailovers: map[string]int64{"a": 1000, "b": 100}})
	addFaultLog(t, r, "40 kill a\n45 return a\n")
	if r.HealthyFailovers != 111 {
		t.Errorf("HealthyFailovers = %d, expected 111: all but those from the crashed process of a", r.HealthyFailovers)
	}
}
