package copier

import (
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// HandleSnapshotQuery tells a peer at which restore points it can copy a session's prefix.
func (c *Copier) HandleSnapshotQuery(from wire.MemberID, query *wire.SnapshotQuery) {
	reply := &wire.SnapshotList{UID: query.UID}
	if source := c.services.FindCopy(query.Donor); source != nil {
		for _, blockCount := range source.blocks.ListSnapshotOffers() {
			if blockCount > 0 {
				key := c.services.Index.GetHeaderKey(source.blocks.GetList(), blockCount-1)
				reply.Snapshots = append(reply.Snapshots, wire.DonatedSnapshot{BlockCount: blockCount, Key: key})
			}
		}
	}
	c.services.Peers.Send(from, reply)
}

// HandleSnapshotList takes the answer of a donor.
func (c *Copier) HandleSnapshotList(list *wire.SnapshotList) {
	if target := c.services.FindCopy(list.UID); target != nil && target.prefixCopy != nil && target.prefixCopy.snapshot == 0 {
		target.prefixCopy.offers = list
		target.session.QueueReconcile()
	}
}

// selectDonatedSnapshot starts to copy the donor's latest snapshot within the common prefix. It reports
// false if there is none whose copy is faster than a prefill: the blocks are useless without one.
func (c *Copier) selectDonatedSnapshot(target *Copy) bool {
	settings, d, blocks := c.services.Settings, target.prefixCopy, target.blocks
	if d.offers == nil || d.snapshot != 0 || blocks.IsLoading() {
		return true
	}
	blocks.AdoptSnapshot()
	minGain := int(float64(settings.GetSnapshotBytes()) / settings.Budget.Rate * typicalPrefillRate)
	first := max(blocks.FindRestoreSnapshot(), blocks.GetSnapshotTarget()) + settings.CountBlocks(minGain) + 1
	last := settings.CountBlocks(len(target.log.GetTokens()) - 1)
	for _, offer := range d.offers.Snapshots {
		if offer.BlockCount >= first && offer.BlockCount <= last && c.services.Index.HasKey(blocks.GetList(), offer.BlockCount-1, offer.Key) {
			blocks.SetSnapshotTarget(offer.BlockCount)
			d.snapshot = blocks.GetSnapshotTarget()
			break
		}
	}
	return d.snapshot != 0
}

// countCopiedBlocks returns the progress of a prefix copy, and whether it is complete.
func (c *Copier) countCopiedBlocks(target *Copy) (count int, isComplete bool) {
	blocks, snapshot := target.blocks, target.prefixCopy.snapshot
	if !c.services.Settings.HasSnapshots() {
		return blocks.CountHeld(), blocks.CountHeld() == blocks.CountListed()
	}
	return blocks.CountHeld() + c.services.Index.CountHeld(blocks.GetSnapshotList(snapshot)), snapshot != 0 && blocks.GetSnapshotTarget() == 0
}

// appendDonatedRanges appends what target lacks of its donor's prefix.
func (c *Copier) appendDonatedRanges(ranges []Range, target *Copy) []Range {
	d, blocks := target.prefixCopy, target.blocks
	missing := Range{Source: c.selectSource(&d.donor), Object: wire.ObjectBlocks, Priority: wire.TransferInput, From: blocks.CountHeld(), To: blocks.CountListed()}
	switch {
	case missing.Source == 0:
		return ranges
	case !c.services.Settings.HasSnapshots():
		return append(ranges, missing)
	}
	// The snapshot goes first, because a running donor may soon replace it.
	snapshot, list := missing, blocks.GetSnapshotList(d.snapshot)
	snapshot.Snapshot, snapshot.From, snapshot.To = d.snapshot, c.services.Index.CountHeld(list), list.Len()
	missing.To = d.snapshot
	return append(ranges, snapshot, missing)
}
