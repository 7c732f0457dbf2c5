package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A donor may fall maxDonorDelay behind minDonorShare of the link budget. A slower one is
	// busy or is still computing the blocks, so a prefill is likely to be faster.
	maxDonorDelay = 200 * time.Millisecond
	minDonorShare = 0.25
)

// listRelatedHolders returns the nodes that the new session s should prefer as followers: those
// of related, which may be nil, if it has most blocks of s. A popular prefix would put all
// sessions on the same followers, so none gets more than its share.
func listRelatedHolders(s, related *session) []wire.MemberID {
	n, tokens := s.node, s.log.GetTokens()
	if related == nil || 2*sessionlog.CountCommonPrefix(tokens, related.log.GetTokens()) < len(tokens) {
		return nil
	}
	return slices.DeleteFunc(append(related.record.ListMembers(), related.standby), func(id wire.MemberID) bool {
		return id == n.self || !n.planner.AcceptsAffinity(id)
	})
}

// donation is the copy of a new session's leading blocks from the owner of another session.
// It replaces a prefill when that owner is too busy to take the new session itself.
type donation struct {
	// donor is absent unless the copy is in progress.
	donor wire.Record
	// The copy ends at deadline, unless more than heldCount blocks are there by then.
	deadline  clock.Running
	heldCount int
}

// start begins a copy unless the node has about all that the donor is known to share.
func (d *donation) start(s *session, request *wire.Request) {
	donor, sharedCount := request.Donor, s.blocks.Len()*request.DonorBytes/max(request.Signature.Length, 1)
	isUseful := sharedCount > s.blocks.countHeld()+s.node.countBlocks(maxLagTokens)
	if isUseful && donor.Exists() && donor.Owner != 0 && donor.Owner != s.node.self {
		*d = donation{donor: donor, deadline: s.node.now.Running.Add(maxDonorDelay), heldCount: s.blocks.countHeld()}
		s.node.recipients = append(s.node.recipients, s)
	}
}

func (d *donation) stop(s *session) {
	if d.donor.Exists() {
		*d = donation{}
		s.node.recipients = slices.DeleteFunc(slices.Clone(s.node.recipients), func(other *session) bool { return other == s })
		s.node.sessions.queueReview(s)
	}
}

// redirectFetch makes a request for blocks name the donor's session, if there is one.
func (d *donation) redirectFetch(fetch *wire.Fetch) {
	if d.donor.Exists() {
		fetch.UID = d.donor.UID
		fetch.Epoch = d.donor.Epoch
	}
}

// review ends a copy that is complete or too slow.
func (d *donation) review(s *session) {
	if !d.donor.Exists() {
		return
	}
	n, heldCount := s.node, s.blocks.countHeld()
	earnedSeconds := float64(n.getBlockBytes(heldCount-d.heldCount)) / (minDonorShare * n.budget.Rate)
	d.deadline = min(d.deadline.Add(time.Duration(earnedSeconds*float64(time.Second))), n.now.Running.Add(maxDonorDelay))
	d.heldCount = heldCount
	isSlow := n.now.Running >= d.deadline || n.peers.isSuspected(d.donor.Owner)
	if isSlow || heldCount == s.blocks.Len() || !s.log.IsRunning() || s.follower != nil {
		d.stop(s)
	}
}

// storeDonatedBlock reports whether some recipient needs block, and then takes over its
// reference. The first block with another key ends the common prefix (rule 21).
func storeDonatedBlock(n *node, header *wire.BlockHeader, block blockstore.Block) (isStored bool) {
	index := int(header.Index)
	for _, s := range n.recipients {
		if s.donation.donor.UID != header.UID {
			continue
		}
		if index >= s.blocks.Len() || n.blocks.GetKey(&s.blocks.List, index) != header.Key {
			if index <= s.blocks.countHeld() {
				s.donation.stop(s)
			}
			continue
		}
		if !isStored {
			n.blocks.StoreBlock(&s.blocks.List, index, block)
			isStored = true
		}
		if header.IsLast {
			n.sessions.queueReview(s)
		}
	}
	return isStored
}
