package acceptance

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

const sampleInterval = 120 * time.Millisecond

var (
	peerFailoversPattern = regexp.MustCompile(`\ntandem_node_peer_failovers_total\{cause="([^"]+)".*peer="([^"]+)".*\} (\S+)`)
	processStartPattern  = regexp.MustCompile(`\nprocess_start_time_seconds (\S+)`)
)

// sample holds a node's counters at some time between start and end.
type sample struct {
	start, end     time.Time
	incarnation    string // Counters restart at 0 when it changes.
	sent, received float64
	isRepairing    bool
	failovers      map[replacement]float64
}

// replacement names a replaced node, and whether its process had exited.
type replacement struct {
	peer    string
	isCrash bool
}

func parseSample(start, end time.Time, exposition string) sample {
	s := sample{
		start: start, end: end, incarnation: processStartPattern.FindString(exposition), failovers: map[replacement]float64{},
		isRepairing: sumSeries(exposition, "sessions_repairing", "") > 0,
		sent:        sumSeries(exposition, "replication_sent_bytes_total", ""),
		received:    sumSeries(exposition, "replication_received_bytes_total", ""),
	}
	for _, match := range peerFailoversPattern.FindAllStringSubmatch(exposition, -1) {
		count, _ := strconv.ParseFloat(match[3], 64)
		s.failovers[replacement{match[2], strings.HasSuffix(match[1], "_crashed")}] += count
	}
	return s
}

// startMonitor samples every node until the returned function is called, which
// returns the samples in the order of c.Nodes.
func (c *cluster) startMonitor() (stopMonitor func() [][]sample) {
	ctx, cancel := context.WithCancel(context.Background())
	samples := make([][]sample, len(c.Nodes))
	var group sync.WaitGroup
	for index, node := range c.Nodes {
		group.Go(func() {
			waits := runQueueWaits{}
			defer waits.closeFiles()
			for ctx.Err() == nil {
				start := time.Now()
				time.Sleep(sampleInterval)
				node.stalls.addStall(start, waits.measureLongestWait(c.getPID(node)))
			}
		})
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
				start := time.Now()
				if status, exposition := fetchURL(node.AdminURL + "/metrics"); status == 200 {
					samples[index] = append(samples[index], parseSample(start, time.Now(), exposition))
				}
			}
		})
	}
	return func() [][]sample { cancel(); group.Wait(); return samples }
}

// getPreviousSample returns the sample before index, with zero counters if it
// is of another incarnation.
func getPreviousSample(samples []sample, index int) sample {
	if index == 0 {
		return sample{start: samples[0].start}
	}
	if previous := samples[index-1]; previous.incarnation != samples[index].incarnation {
		return sample{start: previous.start}
	}
	return samples[index-1]
}

// excess is an interval covered by overlapping seconds above the budget.
// sent and received are the highest shares of the budget in any of them.
type excess struct {
	start, end     time.Time
	sent, received float64
}

// findExcesses checks every sampled interval of at most window. It also
// returns the highest share of budget.
func findExcesses(samples []sample, window time.Duration, budget float64) (excesses []excess, highestShare float64) {
	firstIndex := 0
	for index, last := range samples {
		for firstIndex < index && (last.end.Sub(samples[firstIndex].start) > window || samples[firstIndex].incarnation != last.incarnation) {
			firstIndex++
		}
		first := samples[firstIndex]
		sent, received := (last.sent-first.sent)/budget, (last.received-first.received)/budget
		highestShare = max(highestShare, sent, received)
		if max(sent, received) <= 1 {
			continue
		}
		if len(excesses) == 0 || excesses[len(excesses)-1].end.Before(first.start) {
			excesses = append(excesses, excess{start: first.start})
		}
		e := &excesses[len(excesses)-1]
		e.end, e.sent, e.received = last.end, max(e.sent, sent), max(e.received, received)
	}
	return excesses, highestShare
}

func (c *cluster) getLinkBudget() float64 { return c.getNumericFlag("--link-gbps", 10) * 1e9 / 8 / 10 }

// checkLinkBudget reports every excess. The samples cover only about 0.9 of a second,
// so it also checks intervals of 5 s.
func (c *cluster) checkLinkBudget(source string, nodeSamples [][]sample) {
	var highestShare float64
	for index, samples := range nodeSamples {
		for _, window := range []time.Duration{time.Second, 5 * time.Second} {
			excesses, share := findExcesses(samples, window, c.getLinkBudget()*window.Seconds())
			highestShare = max(highestShare, share)
			for _, e := range excesses {
				c.t.Errorf("budget excess in %v by the %s: %s sent %.1f%% and received %.1f%% between %s and %s",
					window, source, c.Nodes[index].Name, 100*e.sent, 100*e.received, e.start.Format(time.StampMilli), e.end.Format(time.StampMilli))
			}
		}
	}
	c.t.Logf("link: highest share of the budget %.1f%% by the %s", 100*highestShare, source)
}

// failover names a replaced node and the sample that first showed its replacement.
type failover struct {
	peer       string
	sampleTime time.Time
}

// countHealthyFailovers counts one node's failovers whose replaced peer had no fault. Idle sessions
// are repaired in turn, so those of a crashed process can be replaced after its successor has started.
func (r *record) countHealthyFailovers(samples []sample) map[failover]float64 {
	counts := map[failover]float64{}
	var repairStart time.Time
	for index, s := range samples {
		previous := getPreviousSample(samples, index)
		if !previous.isRepairing {
			repairStart = previous.start
		}
		for replaced, total := range s.failovers {
			isPendingRepair := replaced.isCrash && r.hasKillBetween(replaced.peer, repairStart, s.end)
			if count := total - previous.failovers[replaced]; count > 0 && !isPendingRepair && !r.isFaulty(replaced.peer, s.end) {
				counts[failover{replaced.peer, s.end}] += count
			}
		}
	}
	return counts
}

// checkFailovers reports every failover that replaced a healthy node, unless that node
// or this process had to wait for a CPU just before it.
func (c *cluster) checkFailovers(nodeSamples [][]sample) {
	for index, samples := range nodeSamples {
		for f, count := range c.countHealthyFailovers(samples) {
			start := f.sampleTime.Add(-time.Second)
			stallDuration := hostStalls.findLongest(start, f.sampleTime)
			for _, peer := range c.findNodes(f.peer) {
				stallDuration = max(stallDuration, peer.stalls.findLongest(start, f.sampleTime))
			}
			report := c.t.Logf
			switch {
			case c.hasNetworkFault(c.Nodes[index].Name, f.sampleTime): // The ends of a faulty link cannot tell which of them is at fault.
			case stallDuration > 0:
				c.excusedTimes = append(c.excusedTimes, f.sampleTime)
			default:
				report = c.t.Errorf
			}
			report("%s replaced the healthy %s in %v sessions at %s; host stall: %v", c.Nodes[index].Name, f.peer, count, f.sampleTime.Format(time.StampMilli), stallDuration)
		}
	}
}

// registerChecks checks the link, the failovers, the record and the usage when the test ends.
func (c *cluster) registerChecks(allowedCodes ...string) {
	if c.bridge != nil {
		stopBridgeMonitor := c.bridge.startMonitor()
		c.t.Cleanup(func() { c.checkLinkBudget("bridge", stopBridgeMonitor()) })
	}
	stopMonitor := c.startMonitor()
	c.t.Cleanup(func() {
		samples := stopMonitor()
		c.checkLinkBudget("metrics", samples)
		c.checkFailovers(samples)
		c.checkRecord(append(allowedCodes, "not_found")...) // deleteSession provokes not_found.
		c.checkUsage()
	})
}

func TestMonitorContinuesAfterExcessAndRestart(t *testing.T) {
	origin := time.Now()
	var samples []sample
	for index, row := range [][3]int{ // Process start, sent bytes, failovers.
		{1, 0, 0}, {1, 150, 26}, {1, 150, 26}, {1, 150, 26}, {1, 150, 26}, {1, 350, 26}, {2, 0, 3}, {2, 10, 3}, {2, 10, 3}, {2, 130, 3},
	} {
		sampleTime := origin.Add(time.Duration(index) * 400 * time.Millisecond)
		samples = append(samples, parseSample(sampleTime, sampleTime, fmt.Sprintf("\nprocess_start_time_seconds %d\ntandem_node_replication_sent_bytes_total %d\n"+
			"tandem_node_peer_failovers_total{cause=\"owner_silent\",peer=\"node-1\"} %d\n", row[0], row[1], row[2])))
	}
	excesses, highestShare := findExcesses(samples, time.Second, 100)
	expectEqual(t, "highest share", highestShare, 2)
	expectEqual(t, "equality of the excesses", slices.EqualFunc(excesses, []float64{1.5, 2, 1.2}, func(e excess, share float64) bool { return e.sent == share }), true)

	r := record{outages: []*outage{{Member: "node-1", Start: origin, End: origin.Add(time.Second)}, {Member: "node-2", Start: origin.Add(2 * time.Second)}}}
	expectEqual(t, "failovers of healthy nodes", fmt.Sprint(r.countHealthyFailovers(samples)), fmt.Sprint(map[failover]float64{{"node-1", samples[6].end}: 3}))
}

func TestCrashExplainsFailoversUntilRepairEnds(t *testing.T) {
	origin := time.Now()
	var samples []sample
	for index, row := range [][3]int{{0, 0, 0}, {9, 1, 0}, {5, 2, 1}, {0, 3, 1}, {0, 7, 1}} { // Repairs, failovers by cause.
		sampleTime := origin.Add(time.Duration(index) * 2 * pauseLimit)
		samples = append(samples, parseSample(sampleTime, sampleTime, fmt.Sprintf("\ntandem_node_sessions_repairing %d\n"+
			"tandem_node_peer_failovers_total{cause=\"buddy_crashed\",peer=\"node-1\"} %d\n"+
			"tandem_node_peer_failovers_total{cause=\"buddy_silent\",peer=\"node-1\"} %d\n", row[0], row[1], row[2])))
	}
	r := record{outages: []*outage{{Member: "node-1", Signal: "killed", Start: origin.Add(time.Second), End: origin.Add(2 * time.Second)}}}
	expected := map[failover]float64{{"node-1", samples[2].end}: 1, {"node-1", samples[4].end}: 4}
	expectEqual(t, "failovers of healthy nodes", fmt.Sprint(r.countHealthyFailovers(samples)), fmt.Sprint(expected))
}
