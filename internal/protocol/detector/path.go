package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// SampleInterval is the period of Path.RecordSample and Health.Assess.
	SampleInterval = 500 * time.Millisecond
	// A sample is bad if it has a delay of slowDelay, lossPercent of lost packets, or
	// starvedPercent of stalls.
	slowDelay      = 100 * time.Millisecond
	lossPercent    = 2
	starvedPercent = 75
	// A bad sample adds badSampleScore to a path's score, and any other subtracts 1.
	// The path is slow from slowScore until the score is 0 again.
	badSampleScore = 2
	slowScore      = 6
	maxScore       = 12
	// reportLifetime is the number of samples for which a wire.PathReport holds.
	reportLifetime = 6
)

// PathSample describes the connections to one peer since the previous sample.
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
	// isSlow is this end's verdict, and report holds the other end's.
	isSlow    bool
	report    wire.PathReport
	reportAge int
}

// RecordReport takes the other end's report.
func (p *Path) RecordReport(report wire.PathReport) {
	p.report = report
	p.reportAge = 0
}

// RecordSample ends one SampleInterval. stallPercent is the result of Detector.EndSample.
func (p *Path) RecordSample(sample PathSample, stallPercent int) {
	hasLoss := sample.LostPackets > 0 && sample.LostPackets*100 >= sample.SentPackets*lossPercent
	if hasLoss || sample.Delay >= slowDelay || stallPercent >= starvedPercent {
		p.score = min(p.score+badSampleScore, maxScore)
	} else {
		p.score = max(p.score-1, 0)
	}
	p.hasLoss = p.score > 0 && (p.hasLoss || hasLoss)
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

// IsPeerAtFault reports whether the other end attributes its slow paths to itself.
func (p *Path) IsPeerAtFault() bool { return p.report.IsAtFault }
