package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A member is at fault if it causes at least minFaultyPaths slow paths, and one in
	// faultyPathRatio, in faultyAssessments consecutive assessments. The repetition lets
	// the peers' reports catch up when all paths become slow together.
	minFaultyPaths    = 2
	faultyPathRatio   = 8
	faultyAssessments = 2
	// A link with too little bandwidth looks healthy once it is idle. So a fault outlasts
	// its evidence by minFaultDuration, times faultBackoffFactor for each recurrence.
	minFaultDuration   = 20 * time.Second
	maxFaultDuration   = 10 * time.Minute
	faultBackoffFactor = 4
	// A member is contended from contendedPercent of stalls, averaged over about stallSampleCount samples.
	contendedPercent = 10
	stallSampleCount = 4
)

// Health decides whether this member is the cause of its slow paths. The zero value
// is a healthy member. See journal/slow-nodes.md.
type Health struct {
	slowPathCount    int
	meanStallPercent int
	assessmentCount  int
	isAtFault        bool
	faultUntil       clock.Running
	faultDuration    time.Duration
}

// Assess takes the paths to all live peers, after their samples, and the result of
// Detector.EndSample.
func (h *Health) Assess(now clock.Running, paths []*Path, stallPercent int) {
	h.meanStallPercent = (h.meanStallPercent*(stallSampleCount-1) + stallPercent) / stallSampleCount
	h.slowPathCount = countPaths(paths, (*Path).IsSlow)
	causedCount := countPaths(paths, h.isCauseOf)
	if causedCount >= max(minFaultyPaths, len(paths)/faultyPathRatio, h.slowPathCount/2) {
		h.assessmentCount++
	} else {
		h.assessmentCount = 0
	}
	if h.assessmentCount >= faultyAssessments {
		h.extendFault(now)
	}
	h.isAtFault = now < h.faultUntil
}

func countPaths(paths []*Path, matches func(*Path) bool) (count int) {
	for _, path := range paths {
		if matches(path) {
			count++
		}
	}
	return count
}

// isCauseOf attributes a slow path to the end that has at least twice as many slow
// paths as the other. In an overload of the whole fleet, that is neither. Nor is it this
// end if the other is short of CPU, and so would be no better owner.
func (h *Health) isCauseOf(path *Path) bool {
	return path.IsSlow() && !path.report.IsContended && path.report.SlowPathCount > 0 && path.report.SlowPathCount <= h.slowPathCount/2
}

func (h *Health) extendFault(now clock.Running) {
	if h.faultUntil == 0 || now.Sub(h.faultUntil) > maxFaultDuration {
		h.faultDuration = minFaultDuration
	} else if !h.isAtFault {
		h.faultDuration = min(h.faultDuration*faultBackoffFactor, maxFaultDuration)
	}
	h.faultUntil = now.Add(h.faultDuration)
}

// IsAtFault reports whether this member is slow or lossy towards many peers.
func (h *Health) IsAtFault() bool { return h.isAtFault }

// IsPeerSlow reports whether the peer at the end of path is worth avoiding.
func (h *Health) IsPeerSlow(path *Path) bool {
	return path.IsPeerAtFault() || path.IsSlow() && !h.isAtFault
}

// BuildReport returns the report for the other end of path, or nil if it needs none.
func (h *Health) BuildReport(path *Path) *wire.PathReport {
	if !path.IsSlow() && !h.isAtFault {
		return nil
	}
	return &wire.PathReport{IsSlow: path.isSlow, SlowPathCount: h.slowPathCount, IsAtFault: h.isAtFault, IsContended: h.meanStallPercent >= contendedPercent}
}
