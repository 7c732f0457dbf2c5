package admission

import "github.com/caldera-inference/tandem/internal/node/nodeconfig"

// FollowLink sets Capacity.LinkStreams for streams of tokenRate with partnerCount partners, and for the spacing of
// snapshots that the restore limit permits. It reports whether the running turns are together faster than the link.
func (l *Ledger) FollowLink(settings *nodeconfig.Settings, tokenRate float64, partnerCount int) (isSaturated bool) {
	copiedCount := max(l.totals.Owned.CountCopiedStreams()*settings.BuddyCount, l.totals.BuddyCount.CountCopiedStreams())
	if settings.Engine.NeedsPacing && !settings.HasSnapshots() {
		// Each stream's traffic is constant, but a failover admits its buddies beyond Capacity.LinkStreams.
		return copiedCount > settings.CountSaturatingStreams(partnerCount)
	}
	measured := *settings
	measured.TokenRate = tokenRate
	streamCount, keptCount := measured.CountLinkStreams(partnerCount, l.estimateLag(settings)), 0
	if settings.HasSnapshots() { // A narrower spacing only keeps further turns out.
		admittedCount := (l.totals.Owned.CountCopiedStreams() + l.inheritable - l.inheritableLogOnly) * settings.BuddyCount
		keptCount = min(admittedCount, measured.CountLinkStreams(partnerCount, 0))
	}
	// An engine that is faster than the link still serves one stream, whose tokens wait for its blocks.
	l.capacity.LinkStreams = max(streamCount, keptCount, min(settings.BuddyCount, settings.CountLinkStreams(partnerCount, 0)))
	return copiedCount > streamCount
}
