package copier

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A donor may fall maxDonorDelay behind the lower of minDonorShare of the link budget and
	// typicalPrefillRate, in tokens a second. A slower one is busy, and a prefill is likely to be faster.
	maxDonorDelay      = 200 * time.Millisecond
	minDonorShare      = 0.25
	typicalPrefillRate = 8192
)

// prefixCopy is the copy of a new session's leading blocks from a member of another session.
// It replaces a prefill when those members are too busy to take the new session themselves.
type prefixCopy struct {
	donor wire.Record
	// The copy ends at deadline, unless more than heldCount blocks are there by then.
	deadline  clock.Running
	heldCount int
	// With snapshots, the copy ends at snapshot, which is 0 until one of the donor's offers is selected.
	offers   *wire.SnapshotList
	snapshot int
}

// HasPrefixCopy reports whether the session's turn should wait for a donor's blocks.
func (c *Copy) HasPrefixCopy() bool { return c.prefixCopy != nil }

// StartPrefixCopy begins a copy from the donor of request, unless target has all that the
// donor is known to share.
func (c *Copier) StartPrefixCopy(target *Copy, request *wire.Request) {
	settings, donor, heldCount := c.services.Settings, request.Donor, target.blocks.CountHeld()
	sharedCount := target.blocks.CountListed() * request.DonorBytes / max(request.Signature.Length, 1)
	if (sharedCount > heldCount || settings.HasSnapshots()) && donor.Exists() && c.selectSource(&donor) != 0 && donor.Owner != settings.Self.ID {
		target.prefixCopy = &prefixCopy{donor: donor, deadline: c.services.Now.Running.Add(maxDonorDelay), heldCount: heldCount}
		c.recipients = append(c.recipients, target)
		if settings.HasSnapshots() {
			c.services.Peers.Send(c.selectSource(&donor), &wire.SnapshotQuery{UID: target.uid, Donor: donor.UID})
		}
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

// StopPrefixCopy ends the prefix copy to target, if any.
func (c *Copier) StopPrefixCopy(target *Copy) {
	if target.prefixCopy != nil {
		target.prefixCopy = nil
		c.recipients = slices.DeleteFunc(slices.Clone(c.recipients), func(other *Copy) bool { return other == target })
		target.session.QueueReconcile()
	}
}

// ReconcilePrefixCopy ends a prefix copy that is complete or too slow.
func (c *Copier) ReconcilePrefixCopy(target *Copy) {
	d := target.prefixCopy
	if d == nil {
		return
	}
	settings, now, isUseful := c.services.Settings, c.services.Now.Running, c.selectDonatedSnapshot(target)
	heldCount, isComplete := c.countCopiedBlocks(target)
	minBlockRate := min(minDonorShare*settings.Budget.Rate/float64(settings.GetBlockSize()), typicalPrefillRate/float64(settings.GetTokensPerBlock()))
	earnedSeconds := float64(heldCount-d.heldCount) / minBlockRate
	d.deadline = min(d.deadline.Add(time.Duration(earnedSeconds*float64(time.Second))), now.Add(maxDonorDelay))
	d.heldCount = heldCount
	// A lack of CPU delays the pings, and would slow a prefill too. A used-up link budget does neither.
	source := c.selectSource(&d.donor)
	isSlow := source == 0 || now >= d.deadline.Add(c.services.Peers.GetPeer(source).GetAdaptiveTimeout())
	if isSlow || isComplete || !isUseful || !target.log.IsRunning() {
		c.StopPrefixCopy(target)
	}
}

// storeDonatedBlock reports whether some recipient needs block, and then takes over its
// reference. The first block with another key ends the common prefix (rule 21).
func (c *Copier) storeDonatedBlock(header *wire.BlockHeader, block blockstore.Block) (isStored bool) {
	index := int(header.Index)
	for _, target := range c.recipients {
		if target.prefixCopy.donor.UID != header.UID {
			continue
		}
		list := c.findList(target, header)
		if list == nil {
			if index <= target.blocks.CountHeld() && !c.services.Settings.HasSnapshots() {
				c.StopPrefixCopy(target)
			}
			continue
		}
		if !isStored {
			c.services.Index.StoreBlock(list, index, block)
			isStored = true
		}
		if header.IsLast {
			target.session.QueueReconcile()
		}
	}
	return isStored
}
