package copier

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A donor may fall maxDonorDelay behind minDonorShare of the link budget. A slower one is
	// busy or is still computing the blocks, so a prefill is likely to be faster.
	maxDonorDelay = 200 * time.Millisecond
	minDonorShare = 0.25
)

// donation is the copy of a new session's leading blocks from a member of another session.
// It replaces a prefill when those members are too busy to take the new session themselves.
type donation struct {
	donor wire.Record
	// The copy ends at deadline, unless more than heldCount blocks are there by then.
	deadline  clock.Running
	heldCount int
}

// HasDonation reports whether the session's turn should wait for a donor's blocks.
func (c *Copy) HasDonation() bool { return c.donation != nil }

// StartDonation begins a copy from the donor of request, unless target has about all that the
// donor is known to share.
func (c *Copier) StartDonation(target *Copy, request *wire.Request) {
	settings, donor, heldCount := c.services.Settings, request.Donor, target.blocks.CountHeld()
	sharedCount := target.blocks.CountListed() * request.DonorBytes / max(request.Signature.Length, 1)
	if sharedCount > heldCount+settings.CountLagBlocks() && donor.Exists() && c.selectSource(&donor) != 0 && donor.Owner != settings.Self.ID {
		target.donation = &donation{donor: donor, deadline: c.services.Now.Running.Add(maxDonorDelay), heldCount: heldCount}
		c.recipients = append(c.recipients, target)
	}
}

// selectSource returns the first other member of donor that is not suspected, or 0.
func (c *Copier) selectSource(donor *wire.Record) wire.MemberID {
	for _, id := range donor.ListMembers() {
		if id != 0 && id != c.services.Settings.Self.ID && !c.services.Peers.IsSuspected(id) {
			return id
		}
	}
	return 0
}

// StopDonation ends the donation to target, if any.
func (c *Copier) StopDonation(target *Copy) {
	if target.donation != nil {
		target.donation = nil
		c.recipients = slices.DeleteFunc(slices.Clone(c.recipients), func(other *Copy) bool { return other == target })
		target.session.QueueReview()
	}
}

// ReviewDonation ends a donation that is complete or too slow.
func (c *Copier) ReviewDonation(target *Copy) {
	d := target.donation
	if d == nil {
		return
	}
	settings, now, heldCount := c.services.Settings, c.services.Now.Running, target.blocks.CountHeld()
	earnedSeconds := float64(settings.GetBlockBytes(heldCount-d.heldCount)) / (minDonorShare * settings.Budget.Rate)
	d.deadline = min(d.deadline.Add(time.Duration(earnedSeconds*float64(time.Second))), now.Add(maxDonorDelay))
	d.heldCount = heldCount
	isSlow := now >= d.deadline || c.selectSource(&d.donor) == 0
	if isSlow || heldCount == target.blocks.CountListed() || !target.log.IsRunning() {
		c.StopDonation(target)
	}
}

// storeDonatedBlock reports whether some recipient needs block, and then takes over its
// reference. The first block with another key ends the common prefix (rule 21).
func (c *Copier) storeDonatedBlock(header *wire.BlockHeader, block blockstore.Block) (isStored bool) {
	index := int(header.Index)
	for _, target := range c.recipients {
		if target.donation.donor.UID != header.UID {
			continue
		}
		if !c.services.Index.HasKey(target.blocks.GetList(), index, header.Key) {
			if index <= target.blocks.CountHeld() {
				c.StopDonation(target)
			}
			continue
		}
		if !isStored {
			c.services.Index.StoreBlock(target.blocks.GetList(), index, block)
			isStored = true
		}
		if header.IsLast {
			target.session.QueueReview()
		}
	}
	return isStored
}
