package proposer

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Verdict states whether a change can continue.
type Verdict uint8

// The verdicts.
const (
	VerdictContinue Verdict = iota
	// VerdictNoCandidate: abandon the creation or the move.
	VerdictNoCandidate
	// VerdictProtectionLost: propose the end of the session instead, unless it can wait for memory.
	VerdictProtectionLost
	// VerdictLastNode is VerdictProtectionLost if a client waits for the session. No other node is
	// left, so its end would free no memory for another session's copy.
	VerdictLastNode
)

// ReconcileAttempt reacts to suspicions, and starts an attempt for a session of size if there is
// none. No swap may be unresolved.
func (p *Proposer) ReconcileAttempt(size admission.Share) Verdict {
	if index := slices.IndexFunc(p.ListUnprepared(), p.services.Peers.IsSuspected); index >= 0 {
		return p.replaceCandidate(p.ListUnprepared()[index], size)
	}
	if p.GetPhase() != reconfig.PhaseSelecting || !p.IsRetryDue(p.services.Now.Running) {
		return VerdictContinue
	}
	return p.selectCandidates(size)
}

// HandleRefusal replaces a candidate that has refused a session of size. shortage is its wire.PrepareReply.Resource.
func (p *Proposer) HandleRefusal(candidate wire.MemberID, shortage wire.Resource, size admission.Share) Verdict {
	p.search.Shortage = cmp.Or(shortage, p.search.Shortage)
	if shortage == wire.ResourceLogMemory { // any other cause passes, so it must not end the session
		p.refusers = append(p.refusers, candidate)
	}
	return p.replaceCandidate(candidate, size)
}

func (p *Proposer) replaceCandidate(candidate wire.MemberID, size admission.Share) Verdict {
	if p.Kind == reconfig.KindMove {
		return VerdictNoCandidate
	}
	p.search.Excluded = append(p.search.Excluded, candidate)
	return p.selectCandidates(size)
}

// selectCandidates keeps the followers that have not failed, and otherwise selects a buddy. A third
// voter is optional unless it is a new session's second buddy, because a planned move can add it later.
func (p *Proposer) selectCandidates(size admission.Share) Verdict {
	search := &p.search
	search.Blocks = size.Blocks
	search.Streams = size.Streams
	search.Buddies = slices.DeleteFunc(slices.Clone(search.Buddies), func(id wire.MemberID) bool {
		return slices.Contains(search.Excluded, id) || p.services.Peers.IsSuspected(id)
	})
	hasFollower := len(search.Buddies) > 0
	if !hasFollower {
		if candidate := p.services.Planner.SelectBuddy(search); candidate != 0 && !p.wouldIsolateSession(candidate) {
			search.Buddies = []wire.MemberID{candidate}
		}
	}
	buddies, isCreation := search.Buddies, p.Kind == reconfig.KindCreation
	mayRetry := len(search.Excluded) < maxRejections
	if p.addsStandby && len(buddies) == 1 && mayRetry && (hasFollower || isCreation) {
		buddies = wire.RemoveMember([]wire.MemberID{buddies[0], p.services.Planner.SelectStandby(*search)}, 0)
	}
	switch {
	case isCreation && (len(buddies) < p.services.Settings.BuddyCount || (!mayRetry && !hasFollower)):
		return VerdictNoCandidate
	case len(buddies) == 0 || (hasFollower && p.wouldIsolateSession(buddies...)):
		return p.restartSearch()
	}
	p.proposeBuddies(buddies)
	return VerdictContinue
}

// restartSearch follows a search that has run out of candidates.
func (p *Proposer) restartSearch() Verdict {
	isLost, hasRefusers := p.isProtectionLost(), len(p.refusers) > 0
	p.refusers = nil
	p.search.Excluded = nil
	p.PostponeAttempt(p.services.Now.Running)
	switch {
	case !isLost:
		return VerdictContinue
	case hasRefusers:
		p.PostponeAttempt(p.services.Now.Running.Add(protectionTimeout)) // many idle sessions may go on waiting
		return VerdictProtectionLost
	}
	return VerdictLastNode
}

// hasTimedOut applies protectionTimeout. It varies by session, because each that gives up frees memory
// that may save another.
func (p *Proposer) hasTimedOut() bool {
	return p.services.Now.Running.Sub(p.StartedAt) >= protectionTimeout+p.GetNext().UID.GetJitter(protectionTimeout/4)
}

// isProtectionLost reports whether no other member is left to save the session, and every eligible
// node has refused its log or has ended (rule 13). A silent node has done neither.
func (p *Proposer) isProtectionLost() bool {
	nodes := p.services.Peers
	mayBeAlive := func(id wire.MemberID) bool { return !nodes.VerifyEnd(id) }
	mayAccept := func(id wire.MemberID) bool {
		return !slices.Contains(p.refusers, id) && !nodes.GetPeer(id).Load.IsShuttingDown() && mayBeAlive(id)
	}
	departed := wire.RemoveMember(nodes.ListDeparted(), p.services.Settings.Self.ID)
	for _, id := range departed {
		nodes.VerifyEnd(id) // their refusals have to last as long as those of p.others, so both are timed together
	}
	if !p.hasTimedOut() || slices.ContainsFunc(p.others, mayBeAlive) {
		return false
	}
	remainingCount := 0
	for _, id := range append(departed, p.services.Planner.ListEligibleNodes(&p.search)...) {
		if mayAccept(id) {
			remainingCount++
		}
	}
	return remainingCount == 0
}
