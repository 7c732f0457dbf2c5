// Package restorelimit holds the rule that bounds a failover's pause: a node must be able to restore
// all turns that it backs for one failure domain within a budget. A restore imports a turn's blocks
// into the engine, and prefills the tokens after the last restore point, which are its lag.
//
// The rule decides which turns a buddy admits, how far each may run ahead of that buddy's blocks, and
// how often its windows and recurrent state are copied. See journal/restore-limit.md.
package restorelimit

import (
	"time"

	"github.com/caldera-inference/tandem/engine/cachelayout"
)

const (
	// TakeoverDuration is the part of a pause that the detection of the failure, the swap of the
	// record and the leases take at worst.
	TakeoverDuration = 1500 * time.Millisecond
	// RebuildDelay is the further time that a silent owner gets to return, if its successor could not restore a turn within the limit.
	RebuildDelay = 1300 * time.Millisecond
	// spareShare of the time that the least lags leave is permitted as further lag. The rest is for the
	// prompts with which a restore shares the engine, and for the error of the rates.
	spareShare = 0.5
	// A restore point has as many tokens as precede it to reach the buddy, but from
	// minTransitTokens to maxTransitTokens.
	minTransitTokens, maxTransitTokens = 16, 128
	// burstTokens of further lag let a stream continue while a burst fills the link.
	burstTokens = 224
	// snapshotShare of a lag lies between two snapshots, and the rest is left for their copy.
	snapshotShare = 0.75
	// maxLagTokens exceeds every context, and keeps the conversions from overflowing.
	maxLagTokens = 1 << 24
)

// Rates are an engine's speeds. Work whose rate is 0, which means unknown, counts as taking no time, and earns no lag.
type Rates struct {
	// Prefill is in tokens a second, and Import in bytes a second.
	Prefill, Import float64
}

func computeDuration(amount, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(amount / rate * float64(time.Second))
}

// GetPrefillDuration returns the time in which the engine prefills tokenCount tokens.
func (r Rates) GetPrefillDuration(tokenCount int) time.Duration {
	return computeDuration(float64(tokenCount), r.Prefill)
}

// Cost is the time in which a node would restore some turns. All three include the import.
type Cost struct {
	// Least has each turn's least lag, Used its present one and Permitted the lag that it may reach. None is below Least.
	Least, Used, Permitted time.Duration
}

// Add adds other, multiplied by sign.
func (c *Cost) Add(other Cost, sign int) {
	c.Least += time.Duration(sign) * other.Least
	c.Used += time.Duration(sign) * other.Used
	c.Permitted += time.Duration(sign) * other.Permitted
}

// Turn is a running turn as its buddy sees it.
type Turn struct {
	Rates Rates
	// ContextTokens includes the tokens that the turn has reserved.
	ContextTokens int
	// LagTokens follow the buddy's last restore point, and PermittedTokens is the last result of ComputeLag, or 0.
	LagTokens, PermittedTokens int
	// IsStarting reports that the turn has no token yet, so LagTokens include its InputTokens.
	IsStarting  bool
	InputTokens int
	// LinkRate, unless 0, is the bytes a second of the buddy's link, which it shares with LinkTurnCount others.
	LinkRate      float64
	LinkTurnCount int
}

// Limit applies the rule to one engine.
type Limit struct {
	// Budget is the time for the restores of one takeover.
	Budget time.Duration
	// MinLagTokens is the least lag with which generation does not wait for a link that keeps up.
	MinLagTokens int

	layout *cachelayout.Layout
}

// New returns the Limit for pauses of up to pauseLimit. The engine publishes a restore point at
// most exportLagTokens tokens after its position.
func New(pauseLimit time.Duration, layout *cachelayout.Layout, exportLagTokens int) Limit {
	interval := layout.GetRestoreInterval()
	transitTokens := min(max(interval, minTransitTokens), maxTransitTokens)
	return Limit{Budget: pauseLimit - TakeoverDuration, MinLagTokens: interval + exportLagTokens + transitTokens, layout: layout}
}

// ComputeCost returns the part of turn in the restores of its domain.
func (l *Limit) ComputeCost(turn *Turn) Cost {
	importDuration := computeDuration(float64(l.layout.GetRestoreBytes(turn.ContextTokens)), turn.Rates.Import)
	computeRestore := func(lagTokens int) time.Duration {
		return importDuration + turn.Rates.GetPrefillDuration(max(min(lagTokens, turn.ContextTokens), l.MinLagTokens))
	}
	return Cost{Least: computeRestore(0), Used: computeRestore(turn.countUsedTokens()), Permitted: computeRestore(turn.PermittedTokens)}
}

// countUsedTokens returns the lag of the session's output. An input beyond the permitted lag does
// not count, because its first token is withheld. Nor do the blocks of earlier turns that were evicted.
func (t *Turn) countUsedTokens() int {
	switch earlierTokens := max(t.LagTokens-t.InputTokens, 0); {
	case !t.IsStarting || t.LagTokens <= t.PermittedTokens:
		return t.LagTokens
	case earlierTokens <= t.PermittedTokens:
		return earlierTokens
	}
	return 0
}

// Admits reports whether a node may back turnCount turns of one domain, which have the cost total. A single
// turn is admitted at any cost, because no other node would restore it sooner.
func (l *Limit) Admits(turnCount int, total Cost) bool {
	return turnCount <= 1 || total.Used <= l.Budget
}

// ComputeLag returns the lag to permit turn, beside otherCount turns of its domain with the cost others.
//
// All turns get an equal part of the spare time, as far as the others have given it up. A turn keeps
// the lag that it is using, so a new turn never stops a stream.
func (l *Limit) ComputeLag(turn *Turn, otherCount int, others Cost) int {
	spareSeconds := spareShare * (l.Budget - l.ComputeCost(turn).Least - others.Least).Seconds()
	share := min(spareSeconds/float64(otherCount+1), spareSeconds-(others.Permitted-others.Least).Seconds())
	sharedTokens := l.MinLagTokens + int(min(max(share, 0)*turn.Rates.Prefill, l.computeLinkLag(turn)))
	return max(sharedTokens, min(turn.PermittedTokens, turn.countUsedTokens()+l.MinLagTokens))
}

// computeLinkLag returns the most tokens beyond the least lag that are useful on the link of turn. A backlog
// that the link cannot copy within the budget would only delay moves and lengthen pauses.
func (l *Limit) computeLinkLag(turn *Turn) float64 {
	if turn.LinkRate == 0 {
		return maxLagTokens
	}
	linkTokens := turn.LinkRate / l.layout.GetBytesPerToken() * l.Budget.Seconds()
	sharedTokens := linkTokens / float64(turn.LinkTurnCount+1)
	promptTokens := linkTokens
	if turn.LinkRate < turn.Rates.Prefill*l.layout.GetBytesPerToken() { // The other turns' prompts can fill the link too.
		promptTokens = sharedTokens
	}
	backlogTokens := max(sharedTokens, burstTokens)
	switch snapshotTokens := float64(l.layout.GetSnapshotBytes()) / l.layout.GetBytesPerToken(); {
	case snapshotTokens > 0 && turn.IsStarting && float64(turn.LagTokens)+snapshotTokens > spareShare*promptTokens:
		return 0 // The lag falls only once a whole snapshot has arrived, so an early stream would stop until then.
	case snapshotTokens > 0:
		return maxLagTokens
	case turn.IsStarting:
		return min(max(promptTokens, backlogTokens), backlogTokens+float64(turn.LagTokens), maxLagTokens)
	}
	// The rest of its prompt may still be in the queue.
	return min(max(backlogTokens, min(float64(turn.PermittedTokens-l.MinLagTokens), backlogTokens+float64(turn.LagTokens))), maxLagTokens)
}

// ComputeEvenLag returns the lag at which turnCount turns that are like turn settle.
func (l *Limit) ComputeEvenLag(turn Turn, turnCount int) int {
	turn.LagTokens, turn.PermittedTokens = 0, 0
	var others Cost
	others.Add(l.ComputeCost(&turn), turnCount-1)
	return l.ComputeLag(&turn, turnCount-1, others)
}

// GetSnapshotSpacing returns the tokens between two snapshots of a turn with the permitted lag lagTokens.
func (l *Limit) GetSnapshotSpacing(lagTokens int) int {
	return l.layout.GetRestoreInterval() + l.layout.FindRestorePoint(int(snapshotShare*float64(max(lagTokens-l.MinLagTokens, 0))))
}
