package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A candidate first asks about a proposal after minProposalCheckInterval, and
// then at intervals that grow to maxProposalCheckInterval.
const (
	minProposalCheckInterval = 200 * time.Millisecond
	maxProposalCheckInterval = time.Second
)

// proposal is a log that another node has prepared here. It is kept until a
// record at or past its epoch is known, or its proposer aborts it (rule 5).
type proposal struct {
	next wire.Record
	log  *sessionLog
	// registration guards a creation. Once it has ended, an absent record means
	// that the session was aborted or deleted (rule 11).
	registration        wire.Registration
	preparedAt, checkAt wire.Instant
}

func isValidRecord(record *wire.Record) bool {
	members := record.ListMembers()
	slices.Sort(members)
	if record.Failure != "" {
		return record.Owner == 0 && len(record.Buddies) == 0
	}
	return len(members) >= 2 && len(members) <= 3 && members[0] != 0 && len(slices.Compact(members)) == 1+len(record.Buddies)
}

func (h *Host) isValidPrepare(from *peer, prepare *wire.Prepare) bool {
	base, next := &prepare.Base, &prepare.Next
	if next.UID == 0 || next.Proposer != from.ID || next.Attempt == 0 || len(prepare.Key) > wire.MaxKeySize ||
		base.Exists() && (base.UID != next.UID || !isValidRecord(base) || !base.HasMember(from.ID)) {
		return false
	}
	if prepare.Learner {
		return base.Exists() && base.Owner == from.ID && !base.HasMember(h.self)
	}
	return next.Exists() && next.Epoch == base.Epoch+1 && isValidRecord(next) && next.HasMember(h.self)
}

func (h *Host) handlePrepare(from *peer, prepare *wire.Prepare) error {
	if !h.isValidPrepare(from, prepare) {
		return fmt.Errorf("prepare of record %+v on %+v: %w", prepare.Next, prepare.Base, wire.ErrMalformed)
	}
	r := h.replicas[prepare.Next.UID]
	if r == nil {
		r = h.addReplica(prepare.Key, prepare.Next.UID)
	}
	defer h.releaseIfEmpty(r)
	// Base was the directory's record, so it resolves earlier proposals (rule 7).
	h.observeRecord(r, prepare.Base)
	reply := wire.PrepareReply{UID: r.uid, Attempt: prepare.Next.Attempt}
	if prefix, hasPrefix := h.findLogPrefix(r, prepare); hasPrefix && r.record.Epoch == prepare.Base.Epoch {
		if len(prefix) > 0 {
			prepare.Entries = append(prefix, prepare.Entries...)
		}
		log := &sessionLog{model: prepare.Model, seed: prepare.Seed, checkpoint: wire.Checkpoint{Gateways: prepare.Checkpoint.Gateways}}
		if _, err := log.extend(prepare.Entries, &prepare.Checkpoint, h.config.Engine.TokensPerBlock); err != nil {
			return err
		}
		if prepare.Learner {
			reply.Accepted = h.acceptLearner(r, prepare, log)
		} else {
			reply.Accepted = h.acceptProposal(r, prepare, log)
		}
	}
	// A proposer that has lost the swap, and cannot hear the winner, would try forever.
	if r.record.Epoch > prepare.Base.Epoch {
		from.Send(&wire.Notice{Record: r.record})
	}
	from.Send(&reply)
	return nil
}

func (h *Host) acceptProposal(r *replica, prepare *wire.Prepare, log *sessionLog) bool {
	// Proposals of other proposers stay (rule 6).
	index := slices.IndexFunc(r.proposals, func(p *proposal) bool { return p.next.Proposer == prepare.Next.Proposer })
	if index >= 0 {
		if attempt := r.proposals[index].next.Attempt; attempt >= prepare.Next.Attempt {
			return attempt == prepare.Next.Attempt // rule 8
		}
		r.proposals = slices.Delete(r.proposals, index, index+1)
	}
	if h.isDraining() && !r.isMember() {
		return false
	}
	runTime := h.getRunTime()
	r.proposals = append(r.proposals, &proposal{prepare.Next, log, prepare.Registration, runTime, runTime + minProposalCheckInterval})
	if h.claimCapacity(r, prepare.Priority) != "" {
		r.proposals = r.proposals[:len(r.proposals)-1]
		return false
	}
	return true
}

func (h *Host) acceptLearner(r *replica, prepare *wire.Prepare, log *sessionLog) bool {
	if h.isDraining() || r.isMember() {
		return false
	}
	h.adoptLog(r, log)
	h.startFollowing(r, prepare.Next.Attempt)
	r.following.learnerPriority = prepare.Priority
	// Learners whose new blocks alone use up the budget would never catch up.
	if h.claimCapacity(r, prepare.Priority) != "" || log.isRunning() && h.totals.backed.streams > h.budget.streamCount {
		h.stopFollowing(r)
		return false
	}
	h.counters.BlocksReused += uint64(r.following.baseBlocks - r.following.missingBlocks)
	return true
}

// releaseIfEmpty updates r's usage, and removes r if nothing is left of it.
func (h *Host) releaseIfEmpty(r *replica) {
	if h.updateUsage(r); r.isRetained() && len(r.blocks) == 0 {
		h.removeReplica(r)
	}
}

func (h *Host) handleAbort(from *peer, abort *wire.Abort) {
	r := h.replicas[abort.UID]
	if r == nil {
		return
	}
	r.proposals = slices.DeleteFunc(r.proposals, func(p *proposal) bool {
		return p.next.Proposer == from.ID && p.next.Attempt == abort.Attempt
	})
	if f := r.following; f != nil && !r.isBuddy() && f.owner == from && f.learnerAttempt == abort.Attempt {
		h.stopFollowing(r)
	}
	h.releaseIfEmpty(r)
}

// handleQuery answers for the node's attempts. A proposer is a member of the
// epoch that it proposes, so it keeps the replica until that epoch has ended.
func (h *Host) handleQuery(from *peer, query *wire.Query) {
	r := h.replicas[query.UID]
	if r != nil && r.isAttemptCurrent(query.Attempt) {
		return
	}
	if r != nil && r.record.Proposer == h.self && r.record.Attempt == query.Attempt {
		from.Send(&wire.Notice{Record: r.record})
		return
	}
	from.Send((*wire.Abort)(query))
}

func (r *replica) isAttemptCurrent(attempt uint64) bool {
	return r.change != nil && r.change.prepare != nil && r.change.next.Attempt == attempt ||
		r.owner != nil && r.owner.move != nil && r.owner.move.attempt == attempt
}

// tickProposals watches each proposer, which may die right after its swap
// (rule 12). A timer prompts a directory read and never discards (rule 5).
func (h *Host) tickProposals(r *replica) {
	runTime := h.getRunTime()
	for _, p := range r.proposals {
		proposer := h.links.GetPeer(p.next.Proposer)
		proposer.Watch(h.getPolicy(true))
		if runTime >= p.checkAt {
			p.checkAt = runTime + min(runTime-p.preparedAt, maxProposalCheckInterval)
			proposer.Send(&wire.Query{UID: r.uid, Attempt: p.next.Attempt})
			// A proposer that answers reads the directory itself, unless it cannot.
			if proposer.IsSuspected() || runTime-p.preparedAt >= maxProposalCheckInterval {
				h.readRecord(r)
			}
		}
	}
}
