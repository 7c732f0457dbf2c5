// Package cachelayout describes an engine's cache, and converts between tokens, objects, blocks and bytes.
//
// An engine divides its cache into groups of layers, and each group into objects of one size. A node
// stores everything in blocks of one size:
//
//   - The objects of all groups with RetainAll are packed into the context's blocks, which only grow.
//   - The objects of the other groups are overwritten. Those that one restore point needs are its
//     snapshot. Each of them starts a block of its own, and fills as many as it needs.
//
// A sequence can continue at a restore point from the context's blocks up to it and its snapshot. If
// all groups have RetainAll, snapshots are empty, and the end of each block is a restore point.
package cachelayout

import (
	"errors"
	"fmt"
	"slices"
)

// Limits of a Layout.
const (
	// MaxGroupCount is the largest number of groups.
	MaxGroupCount = 256
	// MaxRestoreInterval is the largest least common multiple of all Group.TokensPerObject.
	MaxRestoreInterval = 1 << 14
	// MaxObjectSize is the largest Group.ObjectSize.
	MaxObjectSize = 1<<31 - 1
	// MaxSnapshotBlocks is the largest number of blocks in a snapshot.
	MaxSnapshotBlocks = 1 << 20
)

// Retention selects the objects of a group that a restore point needs.
type Retention uint8

// The retentions.
const (
	// RetainAll needs every object up to the restore point, as full attention does.
	RetainAll Retention = iota
	// RetainWindow needs the last Group.WindowObjects, as a sliding window does.
	RetainWindow
	// RetainLast needs the one that ends at the restore point, as recurrent state does.
	RetainLast
)

// Group is a part of the cache whose objects have one size and one retention.
type Group struct {
	// ObjectSize is the number of bytes in an object.
	ObjectSize int
	// TokensPerObject is the distance between the ends of two objects. An object depends only
	// on the tokens up to its end.
	TokensPerObject int
	Retention       Retention
	// WindowObjects is positive with RetainWindow, and otherwise 0.
	WindowObjects int
}

// countRetained returns the number of a group's objects in a snapshot far from the context's start.
func (g Group) countRetained() int {
	if g.Retention == RetainLast {
		return 1
	}
	return g.WindowObjects
}

func (g Group) validate() error {
	switch {
	case g.ObjectSize <= 0 || g.ObjectSize > MaxObjectSize:
		return fmt.Errorf("ObjectSize %d must be from 1 to %d", g.ObjectSize, MaxObjectSize)
	case g.TokensPerObject <= 0 || g.TokensPerObject > MaxRestoreInterval:
		return fmt.Errorf("TokensPerObject %d must be from 1 to %d", g.TokensPerObject, MaxRestoreInterval)
	case g.Retention > RetainLast:
		return fmt.Errorf("the Retention %d is unknown", g.Retention)
	case g.Retention == RetainWindow && (g.WindowObjects <= 0 || g.WindowObjects > MaxSnapshotBlocks):
		return fmt.Errorf("WindowObjects %d must be from 1 to %d", g.WindowObjects, MaxSnapshotBlocks)
	case g.Retention != RetainWindow && g.WindowObjects != 0:
		return fmt.Errorf("WindowObjects %d must be 0 without a window", g.WindowObjects)
	}
	return nil
}

// Layout is immutable. The zero value is invalid.
type Layout struct {
	groups                                     []Group
	blockSize, tokensPerBlock, restoreInterval int
	maxSnapshotBlocks                          int
}

// New returns the Layout of groups, at least one of which must have RetainAll.
func New(groups ...Group) (*Layout, error) {
	if len(groups) > MaxGroupCount {
		return nil, fmt.Errorf("%d cache groups exceed the limit of %d", len(groups), MaxGroupCount)
	}
	l := &Layout{groups: slices.Clone(groups), tokensPerBlock: 1, restoreInterval: 1}
	for index, group := range groups {
		if err := group.validate(); err != nil {
			return nil, fmt.Errorf("cache group %d: %w", index, err)
		}
		l.restoreInterval = computeLCM(l.restoreInterval, group.TokensPerObject)
		if l.restoreInterval > MaxRestoreInterval {
			return nil, fmt.Errorf("the objects of cache groups 0 to %d end together only every %d tokens, which exceeds %d", index, l.restoreInterval, MaxRestoreInterval)
		}
		if group.Retention == RetainAll {
			l.tokensPerBlock = computeLCM(l.tokensPerBlock, group.TokensPerObject)
		}
	}
	if l.blockSize = l.getGroupOffset(len(groups)); l.blockSize == 0 {
		return nil, errors.New("no cache group retains all its objects")
	}
	for index, group := range groups {
		l.maxSnapshotBlocks += group.countRetained() * l.CountObjectBlocks(index)
	}
	if l.maxSnapshotBlocks > MaxSnapshotBlocks {
		return nil, fmt.Errorf("windows and recurrent state take %d blocks of %d bytes, which exceeds %d", l.maxSnapshotBlocks, l.blockSize, MaxSnapshotBlocks)
	}
	return l, nil
}

func computeLCM(a, b int) int {
	divisor := a
	for rest := b; rest != 0; {
		divisor, rest = rest, divisor%rest
	}
	return a / divisor * b
}

// getGroupOffset returns the bytes of a context's block that the groups before groupIndex take.
func (l *Layout) getGroupOffset(groupIndex int) (offset int) {
	for _, group := range l.groups[:groupIndex] {
		if group.Retention == RetainAll {
			offset += l.tokensPerBlock / group.TokensPerObject * group.ObjectSize
		}
	}
	return offset
}

// ListGroups returns the arguments of New. The caller must not modify them.
func (l *Layout) ListGroups() []Group { return l.groups }

// GetBlockSize returns the number of bytes in a block.
func (l *Layout) GetBlockSize() int { return l.blockSize }

// GetTokensPerBlock returns the number of tokens in each of a context's blocks.
func (l *Layout) GetTokensPerBlock() int { return l.tokensPerBlock }

// CountBlocks returns the number of whole blocks in a context of tokenCount tokens, without snapshots.
func (l *Layout) CountBlocks(tokenCount int) int { return tokenCount / l.tokensPerBlock }

// CountCoveringBlocks is CountBlocks, rounded up.
func (l *Layout) CountCoveringBlocks(tokenCount int) int {
	return l.CountBlocks(tokenCount + l.tokensPerBlock - 1)
}

// CountTokens returns the position at which a context's first blockCount blocks end.
func (l *Layout) CountTokens(blockCount int) int { return blockCount * l.tokensPerBlock }

// GetBlockBytes returns the size of blockCount blocks.
func (l *Layout) GetBlockBytes(blockCount int) int64 { return int64(blockCount) * int64(l.blockSize) }

// CountFittingBlocks returns the number of whole blocks in byteCount bytes.
func (l *Layout) CountFittingBlocks(byteCount int64) int { return int(byteCount / int64(l.blockSize)) }

// GetBytesPerToken returns the growth of a context's blocks with each token, without snapshots.
func (l *Layout) GetBytesPerToken() float64 { return float64(l.blockSize) / float64(l.tokensPerBlock) }

// GetContextBytes returns the memory of one copy of a context of tokenCount tokens: its whole blocks and one snapshot.
func (l *Layout) GetContextBytes(tokenCount int) int64 {
	return l.GetBlockBytes(l.CountBlocks(tokenCount) + l.CountSnapshotBlocks(l.FindRestorePoint(tokenCount)))
}

// GetRestoreBytes returns the bytes that an engine imports at the last restore point of a context of tokenCount tokens.
func (l *Layout) GetRestoreBytes(tokenCount int) int64 {
	position := l.FindRestorePoint(tokenCount)
	byteCount := l.GetBlockBytes(l.CountBlocks(position))
	for index, group := range l.groups {
		first, end := l.FindSnapshotRange(index, position)
		byteCount += int64(end-first) * int64(group.ObjectSize)
	}
	return byteCount
}
