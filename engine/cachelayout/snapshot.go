package cachelayout

import "iter"

// Object identifies the object of Group that ends at the position (Index+1)*TokensPerObject.
type Object struct{ Group, Index int }

// GetObjectEnd returns the number of tokens on which object depends.
func (l *Layout) GetObjectEnd(object Object) int {
	return (object.Index + 1) * l.groups[object.Group].TokensPerObject
}

// LocateObject returns the context's block with an object of a group with RetainAll, and its byte offset there.
func (l *Layout) LocateObject(object Object) (blockIndex, offset int) {
	group := l.groups[object.Group]
	objectsPerBlock := l.tokensPerBlock / group.TokensPerObject
	return object.Index / objectsPerBlock, l.getGroupOffset(object.Group) + object.Index%objectsPerBlock*group.ObjectSize
}

// CountObjectBlocks returns the number of blocks that one object of a group takes in a snapshot.
// The bytes of the last block after the object's end are zero.
func (l *Layout) CountObjectBlocks(groupIndex int) int {
	return (l.groups[groupIndex].ObjectSize + l.blockSize - 1) / l.blockSize
}

// HasSnapshots reports whether some group lacks RetainAll.
func (l *Layout) HasSnapshots() bool { return l.maxSnapshotBlocks > 0 }

// GetRestoreInterval returns the number of tokens whose multiples are the restore points. It is
// a multiple of GetTokensPerBlock.
func (l *Layout) GetRestoreInterval() int { return l.restoreInterval }

// FindRestorePoint returns the last restore point of a context of tokenCount tokens. Position 0 needs nothing.
func (l *Layout) FindRestorePoint(tokenCount int) int {
	return tokenCount - tokenCount%l.restoreInterval
}

// FindNextRestorePoint returns the first restore point from tokenCount on.
func (l *Layout) FindNextRestorePoint(tokenCount int) int {
	return l.FindRestorePoint(tokenCount + l.restoreInterval - 1)
}

// FindSnapshotRange returns the indexes of a group's objects in the snapshot at position.
func (l *Layout) FindSnapshotRange(groupIndex, position int) (first, end int) {
	group := l.groups[groupIndex]
	end = position / group.TokensPerObject
	return max(end-group.countRetained(), 0), end
}

// ListSnapshot yields the objects of the snapshot at the restore point position, by group and then by
// index. A snapshot's blocks have the same order.
func (l *Layout) ListSnapshot(position int) iter.Seq[Object] {
	return func(yield func(Object) bool) {
		for groupIndex := range l.groups {
			for index, end := l.FindSnapshotRange(groupIndex, position); index < end; index++ {
				if !yield(Object{groupIndex, index}) {
					return
				}
			}
		}
	}
}

// IsNeededFrom reports whether object is needed by some restore point from position on. If not, it
// can be freed as soon as no earlier restore point is in use.
func (l *Layout) IsNeededFrom(object Object, position int) bool {
	if l.groups[object.Group].Retention == RetainAll {
		return true
	}
	first, _ := l.FindSnapshotRange(object.Group, l.FindNextRestorePoint(max(position, l.GetObjectEnd(object))))
	return object.Index >= first
}

// CountSnapshotBlocks returns the number of blocks in the snapshot at the restore point position.
func (l *Layout) CountSnapshotBlocks(position int) int { return l.CountAddedBlocks(0, position) }

// CountAddedBlocks returns the number of blocks in the snapshot at position that the earlier one at previous lacks.
func (l *Layout) CountAddedBlocks(previous, position int) (count int) {
	for index := range l.groups {
		first, end := l.FindSnapshotRange(index, position)
		_, previousEnd := l.FindSnapshotRange(index, previous)
		count += max(end-max(first, previousEnd), 0) * l.CountObjectBlocks(index)
	}
	return count
}

// CountMaxSnapshotBlocks returns the largest result of CountSnapshotBlocks.
func (l *Layout) CountMaxSnapshotBlocks() int { return l.maxSnapshotBlocks }

// GetSnapshotBytes returns the memory of the largest snapshot.
func (l *Layout) GetSnapshotBytes() int64 { return l.GetBlockBytes(l.maxSnapshotBlocks) }

// GetCopiedBytesPerToken returns the traffic to one follower for each generated token, if it receives
// a snapshot every spacing tokens, rounded up to a restore point.
func (l *Layout) GetCopiedBytesPerToken(spacing int) float64 {
	spacing = l.FindNextRestorePoint(max(spacing, 1))
	previous := MaxSnapshotBlocks * l.restoreInterval // every window is full
	return l.GetBytesPerToken() + float64(l.GetBlockBytes(l.CountAddedBlocks(previous, previous+spacing)))/float64(spacing)
}

// Schedule selects the restore points whose snapshots a sequence saves.
type Schedule struct {
	// Spacing is the number of tokens from one snapshot to the next. 0 selects every restore point.
	Spacing int
	// Positions are further restore points, in ascending order.
	Positions []int
}

// FindNextSnapshot returns the restore point of schedule after the snapshot at previous. An engine
// that cannot save there saves at the first later one at which it can.
func (l *Layout) FindNextSnapshot(schedule Schedule, previous int) int {
	next := max(l.FindRestorePoint(previous+schedule.Spacing), previous+l.restoreInterval)
	for _, position := range schedule.Positions {
		if position > previous {
			return min(next, position)
		}
	}
	return next
}

// ListSharedBlocks yields the two indexes of each block that the snapshots at source and at position have in common.
func (l *Layout) ListSharedBlocks(source, position int) iter.Seq2[int, int] {
	return func(yield func(sourceIndex, index int) bool) {
		sourceStart, start := 0, 0
		for groupIndex := range l.groups {
			size := l.CountObjectBlocks(groupIndex)
			sourceFirst, sourceEnd := l.FindSnapshotRange(groupIndex, source)
			first, end := l.FindSnapshotRange(groupIndex, position)
			for block := max(sourceFirst, first) * size; block < min(sourceEnd, end)*size; block++ {
				if !yield(sourceStart+block-sourceFirst*size, start+block-first*size) {
					return
				}
			}
			sourceStart += (sourceEnd - sourceFirst) * size
			start += (end - first) * size
		}
	}
}
