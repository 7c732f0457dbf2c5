package cachelayout

import (
	"fmt"
	"math"
)

// Cursor tracks the objects that an engine has exported for one sequence. Each group's indexes must ascend.
type Cursor struct {
	layout *Layout
	// nextIndexes has the lowest index that each group accepts.
	nextIndexes []int
	blockCount  int
}

// NewCursor returns the Cursor of a sequence that starts with blockCount blocks and the snapshot at restorePosition.
func (l *Layout) NewCursor(blockCount, restorePosition int) Cursor {
	c := Cursor{layout: l, nextIndexes: make([]int, len(l.groups)), blockCount: blockCount}
	for index, group := range l.groups {
		position := restorePosition
		if group.Retention == RetainAll {
			position = l.CountTokens(blockCount)
		}
		c.nextIndexes[index] = position / group.TokensPerObject
	}
	return c
}

// CountBlocks returns the number of the context's blocks that have all their objects.
func (c *Cursor) CountBlocks() int { return c.blockCount }

// CheckObject reports whether object is new and some restore point needs it. It returns an error
// if object would leave a gap in a group with RetainAll.
func (c *Cursor) CheckObject(object Object) (isNeeded bool, err error) {
	nextIndex := c.nextIndexes[object.Group]
	if object.Index > nextIndex && c.layout.groups[object.Group].Retention == RetainAll {
		return false, fmt.Errorf("the engine exported object %d of the full group %d, expected object %d", object.Index, object.Group, nextIndex)
	}
	return object.Index >= nextIndex && c.layout.IsNeededFrom(object, 0), nil
}

// AddObject records an object that CheckObject has reported as needed.
func (c *Cursor) AddObject(object Object) {
	c.nextIndexes[object.Group] = object.Index + 1
	c.blockCount = math.MaxInt
	for index, group := range c.layout.groups {
		if group.Retention == RetainAll {
			c.blockCount = min(c.blockCount, c.layout.CountBlocks(c.nextIndexes[index]*group.TokensPerObject))
		}
	}
}

// AddBlock records all objects of the next block.
func (c *Cursor) AddBlock() {
	c.blockCount++
	for index, group := range c.layout.groups {
		if group.Retention == RetainAll {
			c.nextIndexes[index] = max(c.nextIndexes[index], c.layout.CountTokens(c.blockCount)/group.TokensPerObject)
		}
	}
}
