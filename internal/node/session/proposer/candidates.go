package proposer

import (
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
	// VerdictProtectionLost: propose the end of the session instead.
	VerdictProtectionLost
)

// ReviewAttempt reacts to suspicions, and starts an attempt for a session of size if there is
// none. No swap may be unresolved.
func (p *Proposer) ReviewAttempt(size admission.Share) Verdict {
	if index := slices.IndexFunc(p.ListUnprepared(), p.services.Peers.IsSuspected); index >= 0 {
		return p.RejectCandidate(p.ListUnprepared()[index], size)
	}
	switch {
	case p.GetPhase() != reconfig.PhaseSelecting || !p.IsRetryDue(p.services.Now.Running):
		return VerdictContinue
	case p.isProtectionLost():
		return VerdictProtectionLost
	}
	return p.selectCandidates(size)
}

// RejectCandidate replaces a candidate that has refused a session of size, or is suspected.
func (p *Proposer) RejectCandidate(candidate wire.MemberID, size admission.Share) Verdict {
	if p.Kind == reconfig.KindMove {
		return VerdictNoCandidate
	}
	p.search.Excluded = append(p.search.Excluded, candidate)
	return p.selectCandidates(size)
}

// selectCandidates keeps the usable buddies and adds others. One is enough for a failover:
// a planned move adds the second later.
func (p *Proposer) selectCandidates(size admission.Share) Verdict {
	search := &p.search
	search.Blocks = size.Blocks
	search.Streams = size.Streams
	search.Buddies = slices.DeleteFunc(slices.Clone(search.Buddies), func(id wire.MemberID) bool {
		return slices.Contains(search.Excluded, id) || p.services.Peers.IsSuspected(id)
	})
	buddyCount := 1
	if p.Kind == reconfig.KindCreation {
		buddyCount = p.services.Settings.BuddyCount
	}
	for len(search.Buddies) < buddyCount {
		candidate := p.services.Planner.SelectBuddy(search)
		if candidate == 0 || p.wouldIsolateSession(candidate) {
			break
		}
		search.Buddies = append(search.Buddies, candidate)
	}
	switch {
	case p.Kind == reconfig.KindCreation && (len(search.Buddies) < buddyCount || len(search.Excluded) >= maxCreateRejections):
		return VerdictNoCandidate
	case len(search.Buddies) == 0:
		search.Excluded = nil
		p.PostponeAttempt(p.services.Now.Running)
	default:
		p.proposeBuddies(search.Buddies)
	}
	return VerdictContinue
}

// wouldIsolateSession reports whether a failover to candidate may put all members behind a
// lossy uplink of the node's rack, and remove the one that clients can reach.
func (p *Proposer) wouldIsolateSession(candidate wire.MemberID) bool {
	nodes, rack := p.services.Peers, p.services.Settings.Self.Rack
	if p.Kind != reconfig.KindFailover || !nodes.IsInDoubt() || nodes.GetPeer(candidate).Member.Rack != rack {
		return false
	}
	failed := nodes.GetPeer(p.Failed.ID)
	return failed.Member.Rack != rack && !failed.IsRefused() && p.services.Now.Running.Sub(p.StartedAt) < sameRackDelay
}

// isProtectionLost reports whether a session without a candidate has waited long enough,
// and no other member could save it (rule 13). The timeout varies by session, because each
// failure frees memory that may save another.
func (p *Proposer) isProtectionLost() bool {
	jitter := p.GetNext().UID.GetJitter(protectionTimeout / 4)
	maySurvive := func(id wire.MemberID) bool {
		member := p.services.Peers.GetPeer(id)
		return !member.IsRefused() && (member.Registered || !member.IsSuspected())
	}
	return p.services.Now.Running.Sub(p.StartedAt) >= protectionTimeout+jitter && !slices.ContainsFunc(p.others, maySurvive)
}
