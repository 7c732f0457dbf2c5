package follower

import (
	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// AppendMissingRanges appends what the node should fetch from the owner, most urgent first.
// isVoter reports that commits wait for the node, now or in a proposed epoch, and isBuddy that generation does.
func (f *Follower) AppendMissingRanges(ranges []copier.Range, isVoter, isBuddy bool) []copier.Range {
	addRange := func(object wire.Object, priority wire.TransferPriority, from, to int) {
		if from < to {
			ranges = append(ranges, copier.Range{Source: f.owner, Object: object, Priority: priority, From: from, To: to})
		}
	}
	if length := f.log.GetReceivedLength(); length < f.GetOwnerLength() {
		addRange(wire.ObjectLog, f.getLogPriority(isVoter), length, f.GetOwnerLength())
		return ranges // the owner may have replaced the blocks of the context so far
	}
	if f.CountMissingBlocks() == 0 {
		return ranges
	}
	newPriority, basePriority := f.getBlockPriorities(isBuddy)
	frontier, end := f.GetBlockProgress().Frontier, min(f.ownerBlocks, f.blocks.CountListed())
	if newPriority == wire.TransferLive {
		// Streams that are about to stop at the lag bound go before those that only catch up.
		addRange(wire.ObjectBlocks, wire.TransferTail, frontier, end-f.services.Settings.CountBlocks(f.getLag()-f.countMarginTokens()/2))
		if frontier < f.services.Settings.CountBlocks(f.log.GetLastTurn().OutputStart) {
			// Admission bounds only generation, so short inputs at its priority could stop all long ones.
			newPriority = wire.TransferInput
		}
	}
	if target := f.blocks.GetSnapshotTarget(); target != 0 { // A restore cannot use the blocks after it yet.
		addRange(wire.ObjectBlocks, newPriority, frontier, min(target, end))
		ranges = f.appendSnapshotRange(ranges, target, newPriority)
	}
	addRange(wire.ObjectBlocks, newPriority, frontier, end)
	addRange(wire.ObjectBlocks, basePriority, f.blocks.CountHeld(), min(f.baseBlocks, end))
	return ranges
}

func (f *Follower) getLogPriority(isVoter bool) wire.TransferPriority {
	assignment := &f.assignment
	switch {
	case isVoter && f.log.IsStreaming():
		return wire.TransferTail
	case isVoter:
		return wire.TransferLog
	case !assignment.IsRequired && (!assignment.IsUrgent || assignment.Role == wire.RoleStandby):
		return wire.TransferRepair
	case f.services.Settings.TokenRate == 0:
		// A higher priority would stop unpaced streams, whose blocks have this one, for the whole copy.
		return wire.TransferInput
	case assignment.Priority >= wire.AdmissionRepair:
		return wire.TransferLog
	}
	return wire.TransferRepair
}

// getBlockPriorities returns the priorities of the blocks from baseBlocks on, and before it.
func (f *Follower) getBlockPriorities(isBuddy bool) (newPriority, basePriority wire.TransferPriority) {
	isStandby := f.assignment.Role == wire.RoleStandby
	switch {
	case (f.services.Settings.TokenRate == 0 || f.services.IsLinkSaturated) && !isStandby:
		// Unpaced streams take whatever budget they get, so they cannot have priority.
		return wire.TransferInput, wire.TransferInput
	case isBuddy && f.log.IsStreaming():
		return wire.TransferLive, wire.TransferRepair
	case isBuddy && f.log.IsRunning():
		return wire.TransferInput, wire.TransferRepair
	case !isStandby && f.assignment.Priority != wire.AdmissionNew:
		return wire.TransferRepair, wire.TransferRepair
	}
	return wire.TransferStandby, wire.TransferStandby
}
