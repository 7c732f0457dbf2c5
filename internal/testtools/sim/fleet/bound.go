package main

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// repairBounds are lower bounds of the time to full protection, for one buddy.
// A session is indivisible, because only its surviving member has its blocks.
type repairBounds struct {
	// holder is the time that the busiest survivor needs to send its sessions.
	holder time.Duration
	// even is that time if the sessions were spread evenly over all survivors.
	even       time.Duration
	mostCopies int
}

// computeRepairBounds covers every session that has lost a member in the measurement.
func (f *fleet) computeRepairBounds() repairBounds {
	copyCounts, streamCounts, totalCopies := map[wire.MemberID]int{}, map[wire.MemberID]int{}, 0
	affected := map[string]bool{}
	for failed := range f.measurement.failedAt {
		affected[failed.key] = true
	}
	for key, record := range f.records {
		survivors := slices.DeleteFunc(record.ListMembers(), func(id wire.MemberID) bool { return f.getMember(id).isDead })
		if len(survivors) == 0 {
			continue
		}
		if streamCounts[survivors[0]]++; affected[key] {
			copyCounts[survivors[0]]++
			totalCopies++
		}
	}
	tokenBytes := float64(f.config.Engine.BlockSize) / fake.TokensPerBlock
	contextBytes := tokenBytes * (float64(f.contextTokens/f.tokenScale) + f.config.TokenRate*(f.now-f.generatingSince).Seconds())
	computeDuration := func(copyCount, streamCount int) time.Duration {
		rate := f.config.GetLinkBudget()*pacer.PayloadShare - float64(streamCount*f.config.BuddyCount)*f.config.TokenRate*tokenBytes
		return time.Duration(float64(copyCount) * contextBytes / rate * float64(time.Second)).Round(10 * time.Millisecond)
	}
	survivorCount := len(f.listNodes())
	bounds := repairBounds{
		even:       computeDuration((totalCopies+survivorCount-1)/survivorCount, len(f.records)/survivorCount),
		mostCopies: findMaximum(copyCounts),
	}
	for id := range copyCounts {
		bounds.holder = max(bounds.holder, computeDuration(copyCounts[id], streamCounts[id]))
	}
	return bounds
}
