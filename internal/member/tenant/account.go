package tenant

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// account estimates one tenant's cluster-wide usage.
//
// Node reports cover every gateway but are late, and do not say which changes
// they include. Local changes are immediate but cover only this gateway. So
// local changes move the estimate, and reports only confine it to the range
// that they allow: from the reported total less the recent local decreases, to
// that total plus what remains of the recent local increases. While all changes
// are local the true usage is in this range, and the estimate stays exact.
// Many short turns make that range wide, so the estimate also stays above the reported
// total with this gateway's reported turns replaced by its current ones.
// journal/quotas.md has the alternatives.
type account struct {
	self wire.MemberID
	// reported and reportedTurns are the sums of the nodes' last reports.
	reported      Usage
	reportedTurns map[wire.MemberID]Usage
	contention    contention
	estimate      Usage
	// expiries holds each Usage.NextExpiry of those reports that is not 0.
	expiries []int64
	// pending is the cost of admitted turns that no node has accepted yet.
	pending Usage

	// charges is indexed by session key. acceptedCount counts the accepted ones.
	charges       map[string][]*charge
	acceptedCount int64
	// startedTurns is the sum of their getStartedUsage.
	startedTurns Usage

	// changes holds the local changes that reports may lack, oldest first, and
	// the next three fields are their sums.
	changes                            []*change
	increase, decrease, storedDecrease Usage
	// lastIncreases holds each session's newest increase among changes.
	lastIncreases map[string]*change
}

type change struct {
	key                string
	time               time.Time
	increase, decrease Usage
	// storedDecrease is the part of decrease that is in no Report.Turns.
	storedDecrease Usage
}

// charge is an admitted turn that is not known to have ended.
type charge struct {
	Turn
	accepted bool
	// allowance is the result of Admission.GetAllowance.
	allowance int64
	// session is the session's charge when the turn was accepted, at event lastEventID.
	session     wire.Charge
	lastEventID uint64
	// holderCount counts the unreleased Admissions.
	holderCount int
	// reservations take the turn's stream when it ends.
	reservations []*Reservation
}

func newAccount(self wire.MemberID) *account {
	return &account{self: self, reportedTurns: map[wire.MemberID]Usage{}, charges: map[string][]*charge{}, lastIncreases: map[string]*change{}}
}

// getCost returns what the turn holds until a node has accepted it.
func (c *charge) getCost() Usage {
	return Usage{Streams: 1, ContextBytes: min(c.EstimatedBytes, c.allowance)}
}

// getStartedUsage returns what reports attribute to this gateway for an accepted turn. That of a
// repeated request may be another gateway's.
func (c *charge) getStartedUsage() Usage {
	if c.session.AddedBytes == 0 {
		return Usage{}
	}
	return GetTurnUsage(c.session)
}

// matchAccepted returns a predicate for the accepted turn that follows event after.
func matchAccepted(after uint64) func(*charge) bool {
	return func(c *charge) bool { return c.accepted && c.After == after }
}

func (a *account) recordIncrease(key string, amount Usage) {
	a.lastIncreases[key] = &change{key: key, time: time.Now(), increase: amount}
	a.changes = append(a.changes, a.lastIncreases[key])
	a.increase, a.estimate = a.increase.add(amount), a.estimate.add(amount)
}

func (a *account) recordDecrease(key string, amount Usage, isStored bool) {
	if last := a.lastIncreases[key]; last != nil {
		reverted := amount.clamp(Usage{}, last.increase)
		last.increase, a.increase = last.increase.subtract(reverted), a.increase.subtract(reverted)
	}
	added := &change{time: time.Now(), decrease: amount}
	if isStored {
		added.storedDecrease.ContextBytes = amount.ContextBytes
	}
	a.changes = append(a.changes, added)
	a.storedDecrease = a.storedDecrease.add(added.storedDecrease)
	a.decrease, a.estimate = a.decrease.add(amount), a.estimate.subtract(amount)
}

// reconcileEstimate confines the estimate to what the reports allow, given that
// they include every change older than reportLag.
func (a *account) reconcileEstimate(reportLag time.Duration) {
	for len(a.changes) > 0 && time.Since(a.changes[0].time) > reportLag {
		oldest := a.changes[0]
		a.changes = a.changes[1:]
		a.increase, a.decrease = a.increase.subtract(oldest.increase), a.decrease.subtract(oldest.decrease)
		a.storedDecrease = a.storedDecrease.subtract(oldest.storedDecrease)
		if a.lastIncreases[oldest.key] == oldest {
			delete(a.lastIncreases, oldest.key)
		}
	}
	// A node may report a turn before its reply arrives.
	lower := a.reported.subtract(a.decrease).subtract(a.pending)
	lower.Streams = max(lower.Streams, a.acceptedCount)
	upper := a.reported.add(a.increase)
	lower = a.reported.add(a.getUnreportedTurns()).subtract(a.storedDecrease).subtract(Usage{ContextBytes: a.pending.ContextBytes}).clamp(lower, upper)
	a.estimate = a.estimate.clamp(lower, upper)
}

// getUnreportedTurns returns by how much this gateway's running turns exceed the reported ones that
// may be its own. It can be negative.
func (a *account) getUnreportedTurns() Usage {
	return a.startedTurns.subtract(a.reportedTurns[a.self]).subtract(a.reportedTurns[0])
}

// computeUsed returns the part of quota that a new turn on this gateway cannot have.
func (a *account) computeUsed(quota Usage, reportLag time.Duration) Usage {
	used := a.estimate.add(a.pending)
	a.contention.observeUsage(a.self, a.reportedTurns, a.estimate, quota, reportLag)
	return used.add(a.contention.computeReserve(a.self, a.getUnreportedTurns().add(a.pending).clamp(Usage{}, used)))
}

// removeCharges removes and returns the matching charges of the session key.
func (a *account) removeCharges(key string, matches func(*charge) bool) (removed []*charge) {
	kept := a.charges[key][:0]
	for _, charged := range a.charges[key] {
		if !matches(charged) {
			kept = append(kept, charged)
			continue
		}
		removed = append(removed, charged)
		if charged.accepted {
			a.acceptedCount--
			a.startedTurns = a.startedTurns.subtract(charged.getStartedUsage())
		} else {
			a.pending = a.pending.subtract(charged.getCost())
		}
	}
	if a.charges[key] = kept; len(kept) == 0 {
		delete(a.charges, key)
	}
	return removed
}
