package admission

import (
	"math"
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// MaxCopyDelay bounds the time for which the link delays a first token.
const MaxCopyDelay = time.Minute

// findRestoreShortage returns the resource that the running turn of claim exhausts by the copy
// of its prompt or by its restore, or "".
func (l *Ledger) findRestoreShortage(claim *Claim) wire.Resource {
	after, sharingLink := &claim.After, l.totals.Owned
	if claim.Priority >= wire.AdmissionRepair {
		return ""
	}
	if after.Role == wire.RoleBuddy {
		sharingLink = l.totals.BuddyCount
		inherited := l.domains[after.Peers[0].Domain].BuddyCount
		limit := l.capacity.Restore
		limit.Budget = time.Duration(claim.getShare(inherited.Streams-1) * float64(limit.Budget))
		if !after.IsLogOnly && !limit.Admits(inherited.CountCopiedStreams(), inherited.Restore) {
			return wire.ResourceRestore
		}
	}
	if after.CopyDelay > 0 && sharingLink.CopyDelay > MaxCopyDelay {
		return wire.ResourceLink
	}
	return ""
}

// ComputeLag returns the lag that the node permits turn, whose owner is in domain. current is the session's Usage.
func (l *Ledger) ComputeLag(current *Usage, domain Domain, turn *restorelimit.Turn) int {
	others := l.domains[domain].BuddyCount
	if current.Role == wire.RoleBuddy && current.Peers[0].Domain == domain {
		others.add(current, -1)
	}
	return l.capacity.Restore.ComputeLag(turn, others.CountCopiedStreams(), others.Restore)
}

// estimateLag returns the lag that a further turn of the Domain with the most turns would be permitted, if it were of their mean size.
func (l *Ledger) estimateLag(settings *nodeconfig.Settings) (lagTokens int) {
	backed := &l.totals.BuddyCount
	contextTokens := settings.CountTurnTokens(backed.TurnBlocks / max(backed.Streams, 1))
	turn := restorelimit.Turn{Rates: l.capacity.GetRates(contextTokens), ContextTokens: contextTokens}
	lagTokens = l.capacity.Restore.ComputeEvenLag(turn, 1)
	for _, totals := range l.domains {
		lagTokens = min(lagTokens, l.capacity.Restore.ComputeEvenLag(turn, totals.BuddyCount.CountCopiedStreams()+1))
	}
	return lagTokens
}

// countRestorableBlocks returns the size of the largest further turn of domain that the node would admit.
func (l *Ledger) countRestorableBlocks(domain Domain) int {
	backed := l.domains[domain].BuddyCount
	if backed.Restore.Least == 0 {
		return math.MaxInt
	}
	rates, limit := l.capacity.GetRates(0), &l.capacity.Restore
	remaining := limit.Budget - backed.Restore.Used - rates.GetPrefillDuration(limit.MinLagTokens)
	switch {
	case remaining < 0:
		return 0
	case rates.Import == 0:
		return math.MaxInt
	}
	return int(remaining.Seconds() * rates.Import / float64(l.capacity.BlockSize))
}

// estimateRestoreHeadroom returns the number of further turns that the restore limit admits. Each turn
// needs a buddy, so the nodes together admit as many as they can back.
func (l *Ledger) estimateRestoreHeadroom() int {
	backed := &l.totals.BuddyCount
	if backed.Restore.Least == 0 {
		return math.MaxInt
	}
	count := backed.CountCopiedStreams()
	perDomain := max(int(l.capacity.Restore.Budget*time.Duration(count)/backed.Restore.Least), 1)
	return max(l.capacity.DomainCount*perDomain-count, 0) / l.capacity.BuddyCount
}
