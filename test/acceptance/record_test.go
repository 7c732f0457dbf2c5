package acceptance

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// outage is the interval in which a member was killed, frozen or draining.
type outage struct {
	Member, Signal string
	Start, End     time.Time
}

// record holds every HTTP exchange and fault of one cluster.
type record struct {
	mutex     sync.Mutex
	exchanges []exchange
	outages   []*outage

	expectedUsage []usageRecord
}

func (r *record) addExchange(e exchange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.exchanges = append(r.exchanges, e)
}

func (r *record) beginOutage(name, signal string) {
	r.addOutage(&outage{Member: name, Signal: signal, Start: time.Now()})
}

func (r *record) addOutage(o *outage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outages = append(r.outages, o)
}

func (r *record) endOutage(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, o := range r.outages {
		if o.Member == name && o.End.IsZero() {
			o.End = time.Now()
		}
	}
}

func (r *record) hasOutageSince(start time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.outages, func(o *outage) bool { return o.End.IsZero() || o.End.After(start) })
}

func (r *record) hasOutageStartBetween(start, end time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.outages, func(o *outage) bool { return o.Start.After(start) && o.Start.Before(end) })
}

// hasKillBetween reports whether the member name was down after a SIGKILL at some time between start and end.
func (r *record) hasKillBetween(name string, start, end time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.outages, func(o *outage) bool {
		return o.Member == name && o.Signal == syscall.SIGKILL.String() && o.Start.Before(end) && (o.End.IsZero() || o.End.After(start))
	})
}

// isFaulty reports whether a failover at instant may replace the member name:
// during its outage, and until the next fault or for pauseLimit after it.
func (r *record) isFaulty(name string, instant time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.outages, func(o *outage) bool {
		isNextFault := func(next *outage) bool { return next.Start.After(o.End) && next.Start.Before(instant) }
		return o.Member == name && o.Start.Before(instant) &&
			(o.End.IsZero() || instant.Sub(o.End) < pauseLimit && !slices.ContainsFunc(r.outages, isNextFault))
	})
}

func (r *record) hasNetworkFault(name string, instant time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.outages, func(o *outage) bool {
		elapsed := instant.Sub(o.Start)
		return o.Member == name && o.Signal == "network" && elapsed > 0 && elapsed < networkFaultDuration+time.Second
	})
}

func (r *record) saveRecord(path string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var lines strings.Builder
	for _, o := range r.outages {
		lines.WriteString(encodeJSON(o) + "\n")
	}
	for _, e := range r.exchanges {
		lines.WriteString(encodeJSON(e) + "\n")
	}
	return os.WriteFile(path, []byte(lines.String()), 0o600)
}

// countQueuedRequests returns the number of requests that have waited in a queue of gateways for over a second.
func countQueuedRequests(gateways ...*member) (count int) {
	for _, gateway := range gateways {
		_, exposition := fetchURL(gateway.AdminURL + "/metrics")
		exposition = strings.ReplaceAll(exposition, "tandem_gateway_", "tandem_node_")
		count += int(sumSeries(exposition, "queue_wait_seconds_count", "") - sumSeries(exposition, "queue_wait_seconds_bucket", `le="1"`))
	}
	return count
}

// checkRecord checks every exchange whose gateway was healthy: the connection
// did not break, no wait exceeded pauseLimit, and any error is in allowedCodes.
// Only as many requests as were queued may wait longer for their status.
// The wait for a turn's first token includes prefill, so registerCauseCheck limits it.
func (c *cluster) checkRecord(allowedCodes ...string) {
	c.t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var longestGap, longestFirstTokenDelay time.Duration
	var slowest exchange
	var longestGapEnd time.Time
	queuedCount := c.queuedCount + countQueuedRequests(c.Gateways...)
	gapLimit := cmp.Or(c.gapLimit, pauseLimit)
	eventCount, codeCounts, violationCounts := 0, map[string]int{}, map[string]int{}
	for _, e := range c.exchanges {
		eventCount += e.EventCount
		if slices.ContainsFunc(c.outages, func(o *outage) bool {
			return o.Member == e.Gateway && o.Start.Before(e.End) && (o.End.IsZero() || o.End.After(e.Start))
		}) {
			continue
		}
		if e.Error.Code != "" {
			codeCounts[e.Error.Code]++
		}
		if e.LongestGap > longestGap {
			longestGap, longestGapEnd = e.LongestGap, e.LongestGapEnd
		}
		if e.HeaderDelay > slowest.HeaderDelay {
			slowest = e
		}
		longestFirstTokenDelay = max(longestFirstTokenDelay, e.FirstTokenDelay)
		statusTimeout := c.getStatusTimeout(e.BodyBytes)
		if e.HeaderDelay > statusTimeout-c.queueTimeout {
			if queuedCount--; queuedCount < 0 {
				statusTimeout -= c.queueTimeout
			}
		}
		for violation, isPresent := range map[string]bool{
			"broken connection":                    e.TransportError != "",
			"token gap above " + gapLimit.String(): e.LongestGap > gapLimit,
			"late status":                          e.HeaderDelay > statusTimeout,
			"error " + e.Error.Code:                e.Error.Code != "" && !slices.Contains(allowedCodes, e.Error.Code),
		} {
			if isPresent {
				if violationCounts[violation]++; violationCounts[violation] <= 3 {
					c.t.Errorf("%s: %s; host stall: %v", violation, encodeJSON(e), hostStalls.findLongest(e.Start, e.End))
				}
			}
		}
	}
	lastFault := "no fault"
	for index, o := range c.outages {
		if o.Start.Before(longestGapEnd) {
			lastFault = fmt.Sprintf("outage %d (%s)", index, o.Signal)
		}
	}
	c.t.Logf("record: %d outages, %d exchanges, %d events; longest gap %v after %s, status %v (%d %s to %.40q), first token %v; errors %v; violations %v",
		len(c.outages), len(c.exchanges), eventCount, longestGap.Round(time.Millisecond), lastFault, slowest.HeaderDelay.Round(time.Millisecond),
		slowest.Status, slowest.Error.Code, slowest.Request, longestFirstTokenDelay.Round(time.Millisecond), codeCounts, violationCounts)
}
