package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// failureKind classifies the errors that fail a run.
type failureKind string

const (
	failureWrongOutput      failureKind = "wrong_output"
	failureLostSession      failureKind = "lost_session"
	failureBrokenConnection failureKind = "broken_connection"
	failureInvalidResponse  failureKind = "invalid_response"
	failureLongPause        failureKind = "long_pause"
	failureIncompleteRun    failureKind = "incomplete_run"
)

const (
	// settleTime is how long a condition must hold for a recovery to count as complete.
	settleTime = time.Second
	// rateTolerance is the factor by which a stream's mean gap may exceed the token interval.
	rateTolerance = 1.05
	// catchUpTokens is the number of tokens within which a stream recovers from mere jitter.
	catchUpTokens = 8
)

// recorder collects the observations of all sessions. It is safe for concurrent use.
type recorder struct {
	// allowedGap is the longest mean gap of a stream at the full token rate.
	allowedGap time.Duration
	// stepLag is the further lag of a stream whose tokens arrive in steps of several.
	stepLag time.Duration
	// prefillRate is that of Config.
	prefillRate float64

	mutex       sync.Mutex
	report      *report.Report
	isMeasuring bool
	// flowing holds the turns between their first token and their end.
	flowing map[*turnTiming]struct{}
	window  faultWindow
	// lastScrape provides the gauges of a second that has no scrape.
	lastScrape report.Second
}

// turnTiming is a recorder's state for one turn.
type turnTiming struct {
	kind    workload.TurnKind
	isFlood bool
	isIdle  bool
	// newTokens is the part of contextTokens that no earlier request contained.
	newTokens, contextTokens int

	// firstSentAt is the time of the first attempt, and sentAt of the first after the last refusal.
	firstSentAt time.Time
	sentAt      time.Time
	lastTokenAt time.Time
	// lag is how far the stream has fallen behind a token every allowedGap.
	lag time.Duration
	// lateCount is the number of consecutive tokens, starting at firstLateAt, with a
	// lag of more than a token.
	lateCount   int
	firstLateAt time.Time
}

// faultWindow describes the streams since the latest fault.
type faultWindow struct {
	longestGap, longestStall time.Duration
	// lastLagAt is the end of the longest pause, or the last time after it that a
	// stream fell behind, with less than settleTime between two such times.
	lastLagAt time.Time
}

func newRecorder(tokenRate, prefillRate float64) *recorder {
	r := &recorder{allowedGap: 25 * time.Millisecond, prefillRate: prefillRate, report: report.New(), flowing: map[*turnTiming]struct{}{}}
	if tokenRate > 0 {
		r.allowedGap = time.Duration(rateTolerance / tokenRate * float64(time.Second))
	}
	return r
}

// updateReport calls change with exclusive access to the report and the current second.
func (r *recorder) updateReport(change func(*report.Report, *report.Second)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r.report, r.findSecond(time.Now()))
}

// findSecond requires r.mutex.
func (r *recorder) findSecond(now time.Time) *report.Second {
	timeline := &r.report.Timeline
	if len(*timeline) == 0 || (*timeline)[len(*timeline)-1].UnixTime < now.Unix() {
		*timeline = append(*timeline, report.Second{
			UnixTime: now.Unix(), StreamCount: len(r.flowing), OverheadBytes: r.lastScrape.OverheadBytes,
			Repairs:            report.Backlog{PeakCount: r.lastScrape.Repairs.PeakCount},
			TurnRepairs:        report.Backlog{PeakCount: r.lastScrape.TurnRepairs.PeakCount},
			IncompleteStandbys: report.Backlog{PeakCount: r.lastScrape.IncompleteStandbys.PeakCount},
		})
	}
	return &(*timeline)[len(*timeline)-1]
}

func (r *recorder) beginMeasurement() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Start, r.isMeasuring = time.Now(), true
}

// endMeasurement also counts the pause of a stream that has not resumed.
func (r *recorder) endMeasurement() {
	_, silence := r.inspectStreams()
	r.updateReport(func(result *report.Report, second *report.Second) {
		second.LongestGap = max(second.LongestGap, report.ToMilliseconds(silence))
		result.End, r.isMeasuring = time.Now(), false
	})
}

// recordTokens records the verified tokens of one event.
func (r *recorder) recordTokens(timing *turnTiming, tokenCount int, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.VerifiedTokens += int64(tokenCount)
	previous := timing.lastTokenAt
	timing.lastTokenAt = now
	if previous.IsZero() {
		r.flowing[timing] = struct{}{}
	}
	if !r.isMeasuring {
		r.recordUnmeasuredToken(timing, previous)
		return
	}
	second := r.findSecond(now)
	second.TokenCount += int64(tokenCount)
	r.report.TokenCount += int64(tokenCount)
	if previous.IsZero() {
		r.recordFirstToken(timing, now.Sub(timing.sentAt))
		return
	}
	gap := now.Sub(previous)
	r.report.Gap.Record(gap)
	r.report.StreamSeconds += gap.Seconds()
	second.LongestGap = max(second.LongestGap, report.ToMilliseconds(gap))
	timing.lag = max(timing.lag+gap-time.Duration(tokenCount)*r.allowedGap, 0)
	r.updateFaultWindow(timing, gap)
}

// recordUnmeasuredToken requires r.mutex. previous is the time of the turn's previous token.
func (r *recorder) recordUnmeasuredToken(timing *turnTiming, previous time.Time) {
	result := r.report
	delay := timing.lastTokenAt.Sub(timing.firstSentAt) - r.computePrefillTime(timing)
	switch {
	case !previous.IsZero():
		result.UnmeasuredPause = max(result.UnmeasuredPause, report.ToMilliseconds(timing.lastTokenAt.Sub(previous)))
	case timing.kind == workload.First && timing.isIdle:
		result.IdleFirstToken.Record(delay)
	case timing.kind == workload.First:
		result.RampFirstToken.Record(delay)
	}
}

func (r *recorder) computePrefillTime(timing *turnTiming) time.Duration {
	if r.prefillRate == 0 {
		return 0
	}
	return time.Duration(float64(timing.newTokens) / r.prefillRate * float64(time.Second))
}

// recordFirstToken requires r.mutex.
func (r *recorder) recordFirstToken(timing *turnTiming, latency time.Duration) {
	result := r.report
	result.MeasuredTurnCount++
	result.NewInputTokens += int64(timing.newTokens)
	result.ContextTokens += int64(timing.contextTokens)
	prefillTime := r.computePrefillTime(timing)
	switch {
	case timing.isFlood:
		result.FloodFirstToken.Record(latency)
	case timing.kind == workload.First:
		result.FirstToken.Record(latency)
	case timing.kind == workload.Continuation:
		result.TurnFirstToken.Record(latency)
		result.TurnBeyondPrefill.Record(latency - prefillTime)
	default:
		result.BranchFirstToken.Record(latency)
		result.BranchBeyondPrefill.Record(latency - prefillTime)
	}
}

// updateFaultWindow requires r.mutex.
func (r *recorder) updateFaultWindow(timing *turnTiming, gap time.Duration) {
	window, isLongest := &r.window, gap > r.window.longestGap
	window.longestGap = max(window.longestGap, gap)
	if timing.lag <= r.allowedGap+r.stepLag {
		timing.lateCount = 0
		return
	}
	if isLongest {
		window.lastLagAt = timing.lastTokenAt
	}
	if timing.lateCount++; timing.lateCount == 1 {
		timing.firstLateAt = timing.lastTokenAt
	} else if timing.lateCount == catchUpTokens {
		timing.lag, timing.lateCount = 0, 0
		if delay := timing.firstLateAt.Sub(window.lastLagAt); delay > 0 && delay < settleTime {
			window.lastLagAt = timing.firstLateAt
		}
	}
}

func (r *recorder) endTurn(timing *turnTiming) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.flowing, timing)
}

func (r *recorder) recordPoll(now time.Time, interval time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isMeasuring {
		r.report.PollInterval.Record(interval)
		second := r.findSecond(now)
		second.GeneratorStall = max(second.GeneratorStall, report.ToMilliseconds(interval))
		r.window.longestStall = max(r.window.longestStall, interval)
	}
}

// recordScrape keeps the peaks of a second's gauges.
func (r *recorder) recordScrape(observed report.Second) {
	r.updateReport(func(_ *report.Report, second *report.Second) {
		r.lastScrape = observed
		earlier := *second
		second.Merge(observed)
		second.Repairs.PeakCount = max(earlier.Repairs.PeakCount, observed.Repairs.PeakCount)
		second.TurnRepairs.PeakCount = max(earlier.TurnRepairs.PeakCount, observed.TurnRepairs.PeakCount)
		second.IncompleteStandbys.PeakCount = max(earlier.IncompleteStandbys.PeakCount, observed.IncompleteStandbys.PeakCount)
		second.OverheadBytes = observed.OverheadBytes
	})
}

func (r *recorder) recordFailure(kind failureKind, err error) {
	r.updateReport(func(result *report.Report, second *report.Second) {
		second.Errors++
		// A frequent kind must leave room for samples of the others.
		if result.Failures[string(kind)]++; result.Failures[string(kind)] <= report.MaxFailureSamples/2 {
			result.FailureSamples = append(result.FailureSamples, fmt.Sprintf("%s %s: %v", time.Now().Format("15:04:05.000"), kind, err))
		}
	})
}

// beginFaultWindow returns the window that it ends.
func (r *recorder) beginFaultWindow(now time.Time) faultWindow {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ended := r.window
	r.window = faultWindow{lastLagAt: now}
	return ended
}

// inspectStreams returns the fault window and the longest gap that is still open.
func (r *recorder) inspectStreams() (window faultWindow, silence time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for timing := range r.flowing {
		silence = max(silence, now.Sub(timing.lastTokenAt))
	}
	return r.window, silence
}

// describeProgress summarizes the run so far and its last complete second.
func (r *recorder) describeProgress() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	description := fmt.Sprintf("%d streams, %d tokens verified", len(r.flowing), r.report.VerifiedTokens)
	if timeline := r.report.Timeline; r.isMeasuring && len(timeline) > 1 {
		description += fmt.Sprintf(", longest gap %v", timeline[len(timeline)-2].LongestGap)
	}
	if count := sumCounts(r.report.Refusals); count > 0 {
		description += fmt.Sprintf(", %d refusals", count)
	}
	if count := sumCounts(r.report.Failures); count > 0 {
		description += fmt.Sprintf(", %d failures", count)
	}
	return description
}

func sumCounts(counts map[string]int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}
