// Package background paces a node's work for which no client waits: repairs of idle sessions,
// new standbys, planned moves and expiries. Like LEDBAT (RFC 6817), it yields as soon as the
// foreground sees queueing delay. See journal/background-queue.md.
package background

import (
	"cmp"
	"math"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// The rate, in jobs a second, stays from minRate to maxRate. Without a backlog it
	// grows only to restingRate, because nothing has shown that more is harmless.
	minRate, restingRate, maxRate = 20, 500, 4000
	// Copies that fill the link budget count as budgetRate jobs a second. One counts as at most
	// maxCopyCost, because the receiver paces a long copy.
	budgetRate, maxCopyCost = maxRate / 2, 40
	// guaranteedRate, in jobs a second, is shared by the nodes with a BacklogRepair. A directory serves
	// that many with ease, so a delay at a lower rate has another cause.
	guaranteedRate = 1000
	// Each controlInterval halves the rate or multiplies it by growthFactor.
	controlInterval = 100 * time.Millisecond
	growthFactor    = 1.4
	// A mean delay shows congestion if it exceeds twice its baseline by delayMargin.
	delayMargin = 4 * time.Millisecond
	// A baseline follows a lower mean in about fallingIntervals, and a higher one in risingIntervals.
	fallingIntervals, risingIntervals = 4, 128
	// maxBurst jobs can start at once.
	maxBurst = 4
	// The window of jobs in progress grows from restingWindow while others wait. A job can cost its receivers
	// much more than its sender, so the window halves while they lack CPU, or tokens queue for over maxQueueingDelay.
	minWindow, restingWindow = 3, 6
	maxQueueingDelay         = 50 * time.Millisecond
)

// MaxWindow is the largest result of Pacer.GetWindow.
const MaxWindow = 48

// Signal is a kind of delay that the foreground sees.
type Signal uint8

// The signals.
const (
	// SignalCommit is the time until a token is acknowledged.
	SignalCommit Signal = iota
	// SignalDirectory is the time until the directory answers.
	SignalDirectory
	signalCount
)

// Backlog states which jobs are waiting.
type Backlog uint8

// The backlogs.
const (
	BacklogNone Backlog = iota
	BacklogOther
	// BacklogRepair starts with an idle session that lacks a member or a standby, which other load must not starve.
	BacklogRepair
)

// delayStats describes one Signal.
type delayStats struct {
	sum, baseline time.Duration
	sampleCount   int
}

// endInterval returns by how much the samples since the last call exceed the baseline, and whether that shows congestion.
func (d *delayStats) endInterval() (queueingDelay time.Duration, isCongested bool) {
	if d.sampleCount == 0 {
		return 0, false
	}
	mean := d.sum / time.Duration(d.sampleCount)
	baseline := cmp.Or(d.baseline, mean)
	limit := 2*baseline + delayMargin
	if mean < baseline {
		baseline -= (baseline - mean) / fallingIntervals
	} else {
		baseline += (min(mean, limit) - baseline) / risingIntervals
	}
	*d = delayStats{baseline: baseline}
	return mean - baseline, mean > limit
}

// Pacer is a token bucket whose rate follows the signals. It is not safe for concurrent use.
type Pacer struct {
	signals               [signalCount]delayStats
	rate, balance, window float64
	// isContended is set by RecordContention until the interval ends.
	isContended bool
	// guaranteedShare is the node's part of guaranteedRate.
	guaranteedShare float64
	updatedAt       clock.Monotonic
	intervalEnd     clock.Monotonic
}

// NewPacer returns the Pacer of a node that has seen no congestion.
func NewPacer() *Pacer { return &Pacer{rate: restingRate, window: restingWindow} }

// SetNodeCount takes the number of nodes that share the directory.
func (p *Pacer) SetNodeCount(nodeCount int) {
	p.guaranteedShare = guaranteedRate / float64(max(nodeCount, 1))
}

// RecordDelay takes one sample of signal.
func (p *Pacer) RecordDelay(signal Signal, delay time.Duration) {
	p.signals[signal].sum += delay
	p.signals[signal].sampleCount++
}

// RecordFailure follows the loss of a peer. The failovers of all survivors are about to need
// the directory and the links, and no signal can show that in time.
func (p *Pacer) RecordFailure() {
	p.rate = minRate
	p.balance = -1
}

// RecordContention notes that the node or one of its partners lacks CPU.
func (p *Pacer) RecordContention() { p.isContended = true }

// GetWindow returns how many jobs may be in progress.
func (p *Pacer) GetWindow() int { return int(p.window) }

// Advance must precede the other calls at the time now.
func (p *Pacer) Advance(now clock.Monotonic, backlog Backlog) {
	p.balance = min(p.balance+p.rate*now.Sub(p.updatedAt).Seconds(), maxBurst)
	p.updatedAt = now
	if now < p.intervalEnd {
		return
	}
	p.intervalEnd = now.Add(controlInterval)
	factor, limit := growthFactor, float64(restingRate)
	windowFactor, windowLimit := growthFactor, float64(restingWindow)
	for index := range p.signals {
		queueingDelay, isCongested := p.signals[index].endInterval()
		if isCongested {
			factor = 0.5
		}
		if p.isContended || (Signal(index) == SignalCommit && queueingDelay > maxQueueingDelay) {
			windowFactor = 0.5
		}
	}
	if backlog != BacklogNone {
		limit, windowLimit = maxRate, MaxWindow
	}
	p.window, p.isContended = min(max(p.window*windowFactor, minWindow), windowLimit), false
	floor := float64(minRate)
	if backlog == BacklogRepair {
		floor = max(min(p.rate*growthFactor, p.guaranteedShare), minRate)
	}
	p.rate = min(max(p.rate*factor, floor), limit)
}

// GetStartTime returns the earliest time at which the next job may start.
func (p *Pacer) GetStartTime() clock.Monotonic {
	return p.updatedAt.Add(time.Duration(math.Ceil(max(1-p.balance, 0) / p.rate * float64(time.Second))))
}

// RecordStart counts a job that starts.
func (p *Pacer) RecordStart() { p.balance-- }

// RecordCopy adds the cost of a job's copy, which takes budgetTime of the whole link budget.
func (p *Pacer) RecordCopy(budgetTime time.Duration) {
	p.balance -= min(budgetTime.Seconds()*budgetRate, maxCopyCost)
}

// IsThrottled reports whether a recent failure or congestion still lowers the rate.
func (p *Pacer) IsThrottled() bool { return p.rate < restingRate }
