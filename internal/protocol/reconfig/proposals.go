package reconfig

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A candidate first asks about a proposal after minCheckInterval, and then at
// intervals that grow to MaxCheckInterval.
const (
	minCheckInterval = 200 * time.Millisecond
	MaxCheckInterval = time.Second
)

// Proposal is another node's Prepare. All proposals on one base record are checkpoints
// of that epoch's log, so the candidate holds one log for all of them.
type Proposal struct {
	*wire.Prepare
	// IsAccepted is set once the candidate has the log and has said so.
	IsAccepted bool
	// Shortage is the wire.PrepareReply.Resource that Answer sends.
	Shortage wire.Resource

	receivedAt, checkAt clock.Running
	// extension, if not nil, replaces Prepare once the candidate has its log.
	extension *wire.Prepare
}

// Proposals holds a candidate's proposals for one session. Each stays until a record at
// or past its epoch is known, or its proposer aborts it (rule 5).
type Proposals []*Proposal

// IsValidPrepare reports whether from may send prepare to self.
func IsValidPrepare(prepare *wire.Prepare, from, self wire.MemberID) bool {
	base, next := &prepare.Base, &prepare.Next
	if len(prepare.Key) > wire.MaxKeySize || len(prepare.Checkpoint.State) > engine.MaxStateSize || prepare.Checkpoint.Length < 0 {
		return false
	}
	if base.Exists() && (base.UID != next.UID || !base.IsValid() || !slices.Contains(base.ListMembers(), from)) {
		return false
	}
	return next.UID != 0 && next.Proposer == from && next.Attempt != 0 &&
		next.Exists() && next.Epoch == base.Epoch+1 && next.IsValid() && next.HasMember(self)
}

// AddPrepare keeps prepare, whose base must be the candidate's newest record (rule 7).
// Answer must follow once the candidate has the log.
func (p *Proposals) AddPrepare(now clock.Running, prepare *wire.Prepare, sender wire.Sender) {
	next := &prepare.Next
	isReplaced := func(other *Proposal) bool { return other.Next.Proposer == next.Proposer } // rule 6
	if index := slices.IndexFunc(*p, isReplaced); index >= 0 {
		existing := (*p)[index]
		if existing.Next.Attempt == next.Attempt && existing.IsAccepted {
			p.Answer(existing, true, sender)
		}
		if existing.Next.Attempt >= next.Attempt { // rule 8
			return
		}
		*p = slices.Delete(*p, index, index+1)
	}
	prepare.Entries = nil
	*p = append(*p, &Proposal{Prepare: prepare, receivedAt: now, checkAt: now.Add(minCheckInterval)})
}

// Answer tells the proposer whether the candidate keeps proposal.
func (p *Proposals) Answer(proposal *Proposal, isAccepted bool, sender wire.Sender) {
	next := &proposal.Next
	sender.Send(next.Proposer, &wire.PrepareReply{UID: next.UID, Attempt: next.Attempt, Accepted: isAccepted, Index: proposal.Index, Resource: proposal.Shortage})
	proposal.IsAccepted = isAccepted
	if !isAccepted {
		p.RemoveAttempt(next.Proposer, next.Attempt)
	}
}

// RemoveAttempt discards a proposal that will never become the record.
func (p *Proposals) RemoveAttempt(proposer wire.MemberID, attempt uint64) {
	*p = slices.DeleteFunc(slices.Clone(*p), func(other *Proposal) bool {
		return other.Next.Proposer == proposer && other.Next.Attempt == attempt
	})
}

// ResolveRecord discards the proposals that record decides, and returns the accepted one
// that it names, or nil.
func (p *Proposals) ResolveRecord(record *wire.Record, sender wire.Sender) (winner *Proposal) {
	var remaining Proposals
	for _, proposal := range *p {
		next := &proposal.Next
		switch {
		case next.Epoch > record.Epoch:
			remaining = append(remaining, proposal)
		case !proposal.IsAccepted:
			sender.Send(next.Proposer, &wire.PrepareReply{UID: next.UID, Attempt: next.Attempt})
		case next.Epoch == record.Epoch && next.Proposer == record.Proposer && next.Attempt == record.Attempt:
			winner = proposal
		}
	}
	*p = remaining
	return winner
}

// QueryProposers asks about the proposals that have waited too long, and reports whether
// the candidate should read the record: a proposer may die right after its swap (rule 12).
// A timer never discards a proposal (rule 5).
func (p *Proposals) QueryProposers(now clock.Running, sender wire.Sender, isSuspected func(wire.MemberID) bool) (needsRead bool) {
	for _, proposal := range *p {
		if now < proposal.checkAt {
			continue
		}
		next, age := &proposal.Next, now.Sub(proposal.receivedAt)
		proposal.checkAt = now.Add(min(age, MaxCheckInterval))
		sender.Send(next.Proposer, &wire.Query{UID: next.UID, Attempt: next.Attempt})
		// A proposer that answers reads the directory itself, unless it cannot.
		needsRead = needsRead || isSuspected(next.Proposer) || age >= MaxCheckInterval
	}
	return needsRead
}
