package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// SampleInterval is the period of Path.RecordSample and Health.Assess.
	SampleInterval = 100 * time.Millisecond
	// Each sample subtracts 1 from a path's score. It adds its percentage of lost packets, and
	// delayScore for each slowDelay, but at most maxSampleScore: one event proves nothing.
	slowDelay      = 100 * time.Millisecond
	delayScore     = 3
	maxSampleScore = 11
	// A path is slow from slowScore until its score is 0 again. That takes three samples
	// for a severe fault, and seconds for a mild one.
	slowScore = 2*maxSampleScore + 1
	maxScore  = 60
	// A wire.PathReport is repeated after reportInterval samples, and holds for reportLifetime.
	reportInterval = 5
	reportLifetime = 6 * reportInterval
)

// PathSample describes the connections to one peer since the previous sample. The zero
// value means that nothing was measured.
type PathSample struct {
	SentPackets, LostPackets int
	// Delay is the round trip between the kernels, which a busy process does not lengthen,
	// or the time that a lasting backlog of output needs, if that is longer.
	Delay time.Duration
}

// Path decides whether the path to one peer is slow or lossy. The zero value is a
// healthy path.
type Path struct {
	score   int
	hasLoss bool
	// delay is the latest that was measured.
	delay time.Duration
	// isSlow is this end's verdict, and report holds the other end's.
	isSlow    bool
	report    wire.PathReport
	reportAge int
	// reportedCount is the number of consecutive samples for which the other end has needed a report.
	reportedCount int
}

// RecordReport takes the other end's report.
func (p *Path) RecordReport(report wire.PathReport) {
	p.report = report
	p.reportAge = 0
}

// RecordSample ends one SampleInterval. isStarved is the result of Health.RecordStall.
func (p *Path) RecordSample(sample PathSample, isStarved bool) {
	if sample != (PathSample{}) {
		p.delay = sample.Delay
	}
	lossPercent := 100 * max(sample.LostPackets, 0) / max(sample.SentPackets, 1)
	sampleScore := min(lossPercent+delayScore*int(p.delay/slowDelay), maxSampleScore)
	if isStarved {
		sampleScore = maxSampleScore
	}
	p.score = min(max(p.score+sampleScore-1, 0), maxScore)
	p.hasLoss = p.score > 0 && (p.hasLoss || lossPercent > 0)
	p.isSlow = p.score > 0 && (p.isSlow || p.score >= slowScore)
	p.reportAge++
	if p.reportAge > reportLifetime {
		p.report = wire.PathReport{}
	}
}

// NeedsTraffic reports whether the path should carry pings even when idle, because its
// packet loss cannot be measured otherwise.
func (p *Path) NeedsTraffic() bool { return p.hasLoss }

// IsSlow reports whether either end has measured the path as slow or lossy.
func (p *Path) IsSlow() bool { return p.isSlow || p.report.IsSlow }

// HasLossOrDelay reports whether the path is slow, or may be about to become so.
func (p *Path) HasLossOrDelay() bool { return p.score > 0 || p.IsSlow() }

// IsPeerAtFault reports whether the other end attributes its slow paths to itself.
func (p *Path) IsPeerAtFault() bool { return p.report.IsAtFault }
