package detector

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A member is at fault if it causes at least minFaultyPaths slow paths, and one in
	// faultyPathRatio, in faultyAssessments consecutive assessments.
	minFaultyPaths    = 2
	faultyPathRatio   = 8
	faultyAssessments = 2
	// A link with too little bandwidth looks healthy once it is idle. So a fault outlasts
	// its evidence by minFaultDuration, times faultBackoffFactor for each recurrence.
	minFaultDuration   = 20 * time.Second
	maxFaultDuration   = 10 * time.Minute
	faultBackoffFactor = 4
	// A member is contended from contendedPercent of stalls, averaged over about stallSampleCount
	// samples, and starved from starvedPercent.
	contendedPercent = 10
	starvedPercent   = 75
	stallSampleCount = 10
	// Starvation counts after starvedSampleCount samples. A peer on the same cores looks better while it has
	// less work, and a burst of other load ends before the moves would.
	starvedSampleCount = 30
)

// Health decides whether this member is the cause of its slow paths. The zero value
// is a healthy member. See journal/slow-nodes.md.
type Health struct {
	slowPathCount     int
	impairedPathCount int
	isLocallyDegraded bool
	meanStallPercent  float64
	starvedCount      int
	assessmentCount   int
	isAtFault         bool
	faultUntil        clock.Running
	faultDuration     time.Duration
}

// RecordStall takes the result of Detector.EndSample, and reports whether this member hardly runs.
func (h *Health) RecordStall(stallPercent int) (isStarved bool) {
	h.meanStallPercent += (float64(stallPercent) - h.meanStallPercent) / stallSampleCount
	if h.starvedCount++; h.meanStallPercent < starvedPercent {
		h.starvedCount = 0
	}
	return h.starvedCount >= starvedSampleCount
}

// Assess takes the paths to all live nodes, after their samples.
func (h *Health) Assess(now clock.Running, paths []*Path) {
	minPathCount := max(minFaultyPaths, len(paths)/faultyPathRatio)
	h.slowPathCount = countPaths(paths, (*Path).IsSlow)
	h.impairedPathCount = countPaths(paths, (*Path).HasLossOrDelay)
	h.isLocallyDegraded = h.impairedPathCount >= minPathCount
	if countPaths(paths, h.isCauseOf) >= max(minPathCount, h.slowPathCount/2) {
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

// isCauseOf attributes a slow path to this end if it has twice as many slow paths as the other end
// has paths with loss or delay. A path shows loss or delay before it counts as slow, so no end is
// blamed when all paths become slow together. This end is not blamed either if the other is
// short of CPU, and so would be no better owner.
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

// IsLocallyDegraded reports whether so many paths have loss or delay that this member may be the cause.
func (h *Health) IsLocallyDegraded() bool { return h.isLocallyDegraded || h.isAtFault }

// IsPeerSlow reports whether the peer at the end of path is worth avoiding.
func (h *Health) IsPeerSlow(path *Path) bool {
	return path.IsPeerAtFault() || path.IsSlow() && !h.isAtFault
}

// TakeReport must follow each Assess. It returns the report that is due for the other end of path, or nil.
func (h *Health) TakeReport(path *Path) *wire.PathReport {
	if !path.IsSlow() && !h.isAtFault {
		path.reportedCount = 0
		return nil
	}
	path.reportedCount++
	if path.reportedCount%reportInterval != 1 {
		return nil
	}
	return &wire.PathReport{IsSlow: path.isSlow, SlowPathCount: max(h.impairedPathCount, 1), IsAtFault: h.isAtFault, IsContended: h.meanStallPercent >= contendedPercent}
}
