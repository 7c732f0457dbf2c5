package acceptance

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	firstTokenLimit = 10 * time.Second
	// queuedFirstTokenLimit is that of a repair, with which inputs share the link.
	queuedFirstTokenLimit = 2 * time.Minute
)

// hasOutageNear reports whether an outage that matches overlaps e, or ended within pauseLimit before it.
func (r *record) hasOutageNear(e exchange, matches func(*outage) bool) bool {
	return slices.ContainsFunc(r.outages, func(o *outage) bool {
		return matches(o) && o.Start.Before(e.End) && (o.End.IsZero() || o.End.Add(pauseLimit).After(e.Start))
	})
}

// computePrefillBacklog returns the time in which one node prefills the bodies of all requests
// that waited for their first token together with e.
func (r *record) computePrefillBacklog(e exchange, prefillRate float64) time.Duration {
	getWaitEnd := func(e exchange) time.Time { return e.Start.Add(e.HeaderDelay + e.FirstTokenDelay) }
	byteCount := 0
	for _, other := range r.exchanges {
		if other.Status == 200 && other.Start.Before(getWaitEnd(e)) && getWaitEnd(other).After(e.Start) {
			byteCount += other.BodyBytes
		}
	}
	return time.Duration(float64(byteCount/4) / prefillRate * float64(time.Second))
}

// findUncausedOutcomes returns the exchanges, by violation, whose refusal, deletion or late first
// token no fault or request explains. isOverloaded explains no_capacity and queued inputs.
// excusedTimes are those of the refusals that only one of stalls explains.
func (r *record) findUncausedOutcomes(stalls *stallLog, isOverloaded bool, prefillRate float64) (violations map[string][]exchange, excusedTimes []time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	violations, limit := map[string][]exchange{}, firstTokenLimit
	if isOverloaded {
		limit = queuedFirstTokenLimit
	}
	for _, e := range r.exchanges {
		if r.hasOutageNear(e, func(o *outage) bool { return o.Member == e.Gateway }) {
			continue
		}
		hasCause := true
		code := e.Error.Code
		if code == "" && e.HeaderDelay > pauseLimit && e.BodyBytes < 64<<10 {
			code = "no_capacity" // A wait in the queue needs the same cause.
		}
		switch code {
		case "no_capacity":
			hasCause = isOverloaded || r.hasOutageNear(e, func(o *outage) bool { return strings.HasPrefix(o.Member, "node") })
		case "directory_unavailable":
			hasCause = r.hasOutageNear(e, func(o *outage) bool { return strings.HasPrefix(o.Member, "coordinator") || o.Signal == "network" })
		case "session_deleted":
			hasCause = slices.ContainsFunc(r.exchanges, func(other exchange) bool {
				return other.SessionID == e.SessionID && strings.HasPrefix(other.Request, "DELETE /v1/sessions/") && other.Start.Before(e.End)
			})
		}
		// A stall of the host is an overload, for which gateways refuse new sessions.
		if !hasCause && e.Error.Code != "session_deleted" && stalls.findLongest(e.Start.Add(-pauseLimit), e.End) > 0 {
			excusedTimes = append(excusedTimes, e.End)
		} else if !hasCause {
			violation := code + " without a cause"
			violations[violation] = append(violations[violation], e)
		}
		if e.FirstTokenDelay > limit && e.FirstTokenDelay > pauseLimit+r.computePrefillBacklog(e, prefillRate) {
			violations["late first token"] = append(violations["late first token"], e)
		}
	}
	return violations, excusedTimes
}

// registerCauseCheck reports the results of findUncausedOutcomes when the test ends.
func (c *cluster) registerCauseCheck(isOverloaded bool) {
	c.t.Cleanup(func() {
		violations, excusedTimes := c.findUncausedOutcomes(&hostStalls, isOverloaded, c.getNumericFlag("--prefill-rate", 10000))
		c.excusedTimes = append(c.excusedTimes, excusedTimes...)
		for violation, exchanges := range violations {
			c.t.Errorf("%s in %d exchanges, such as %s", violation, len(exchanges), encodeJSON(exchanges[0]))
		}
	})
}

func TestOutcomesNeedCauses(t *testing.T) {
	origin := time.Now()
	newExchange := func(second time.Duration, sessionID, code string) exchange {
		start := origin.Add(second * time.Second)
		return exchange{Gateway: "gateway-0", SessionID: sessionID, Start: start, End: start.Add(time.Second), Error: apiError{Code: code}}
	}
	r := record{
		outages: []*outage{{Member: "node-0", Start: origin, End: origin.Add(time.Second)}},
		exchanges: []exchange{
			{Request: "DELETE /v1/sessions/deleted", SessionID: "deleted", Start: origin},
			newExchange(0, "deleted", "session_deleted"), newExchange(0, "live", "session_deleted"),
			newExchange(3, "", "no_capacity"), newExchange(5, "", "no_capacity"), newExchange(0, "", "directory_unavailable"),
			{Start: origin, Status: 200, BodyBytes: 400_000, FirstTokenDelay: firstTokenLimit + time.Second},
			{FirstTokenDelay: firstTokenLimit}, {FirstTokenDelay: firstTokenLimit + 1},
		},
	}
	expected := map[string][]exchange{
		"session_deleted without a cause": r.exchanges[2:3], "no_capacity without a cause": r.exchanges[4:5],
		"directory_unavailable without a cause": r.exchanges[5:6], "late first token": r.exchanges[8:],
	}
	violations, _ := r.findUncausedOutcomes(&stallLog{}, false, 10000)
	expectEqual(t, "violations", encodeJSON(violations), encodeJSON(expected))
	_, excusedTimes := r.findUncausedOutcomes(&stallLog{stalls: []stall{{origin, origin.Add(time.Minute), time.Minute}}}, false, 10000)
	expectEqual(t, "refusals that need the stall", len(excusedTimes), 2)
}
