package cachelayout

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// mixedGroups has blocks of 8 tokens and 2*10+20 bytes, and a restore point every 16 tokens.
var mixedGroups = []Group{
	{ObjectSize: 10, TokensPerObject: 4},
	{ObjectSize: 30, TokensPerObject: 4, Retention: RetainWindow, WindowObjects: 6},
	{ObjectSize: 20, TokensPerObject: 8},
	{ObjectSize: 100, TokensPerObject: 16, Retention: RetainLast},
	{ObjectSize: 40, TokensPerObject: 2, Retention: RetainLast},
}

func newLayout(t *testing.T, groups ...Group) *Layout {
	t.Helper()
	layout, err := New(groups...)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func TestSizes(t *testing.T) {
	full, mixed := newLayout(t, Group{ObjectSize: 1000, TokensPerObject: 16}), newLayout(t, mixedGroups...)
	schedule := Schedule{Spacing: 70, Positions: []int{96}}
	for name, test := range map[string]struct{ actual, expected int }{
		"full interval":      {full.GetRestoreInterval(), 16},
		"full snapshot":      {full.CountMaxSnapshotBlocks(), 0},
		"full context":       {int(full.GetContextBytes(47)), 2000},
		"full restore":       {int(full.GetRestoreBytes(47)), 2000},
		"covering blocks":    {full.CountCoveringBlocks(33), 3},
		"block size":         {mixed.GetBlockSize(), 40},
		"tokens per block":   {mixed.GetTokensPerBlock(), 8},
		"interval":           {mixed.GetRestoreInterval(), 16},
		"empty snapshot":     {mixed.CountSnapshotBlocks(0), 0},
		"partial window":     {mixed.CountSnapshotBlocks(16), 4 + 3 + 1},
		"whole window":       {mixed.CountSnapshotBlocks(32), mixed.CountMaxSnapshotBlocks()},
		"added blocks":       {mixed.CountAddedBlocks(32, 48), 4 + 3 + 1},
		"context":            {int(mixed.GetContextBytes(47)), (5 + 10) * 40},
		"restore":            {int(mixed.GetRestoreBytes(47)), 4*40 + 6*30 + 100 + 40},
		"copied, dense":      {int(mixed.GetCopiedBytesPerToken(0)), 5 + 8*40/16},
		"copied, sparse":     {int(mixed.GetCopiedBytesPerToken(400)), 5 + 10*40/400},
		"next by spacing":    {mixed.FindNextSnapshot(schedule, 0), 64},
		"next by position":   {mixed.FindNextSnapshot(schedule, 64), 96},
		"next after a miss":  {mixed.FindNextSnapshot(schedule, 112), 176},
		"next, zero spacing": {mixed.FindNextSnapshot(Schedule{}, 32), 48},
	} {
		if test.actual != test.expected {
			t.Errorf("%s is %d, expected %d", name, test.actual, test.expected)
		}
	}
}

func TestLocateObjectFillsBlock(t *testing.T) {
	layout := newLayout(t, mixedGroups...)
	for object, expected := range map[Object][2]int{{0, 2}: {1, 0}, {0, 3}: {1, 10}, {2, 1}: {1, 20}} {
		if blockIndex, offset := layout.LocateObject(object); [2]int{blockIndex, offset} != expected {
			t.Errorf("object %v is at block %d, offset %d, expected %v", object, blockIndex, offset, expected)
		}
	}
}

func TestIsNeededFromAgreesWithSnapshots(t *testing.T) {
	layout := newLayout(t, mixedGroups...)
	if actual, expected := slices.Collect(layout.ListSnapshot(32)), []Object{{1, 2}, {1, 3}, {1, 4}, {1, 5}, {1, 6}, {1, 7}, {3, 1}, {4, 15}}; !slices.Equal(actual, expected) {
		t.Fatalf("snapshot is %v, expected %v", actual, expected)
	}
	for position := range 70 {
		var needed []Object
		for later := layout.FindNextRestorePoint(position); later < 700; later += layout.GetRestoreInterval() {
			needed = slices.AppendSeq(needed, layout.ListSnapshot(later))
		}
		for groupIndex, group := range mixedGroups {
			for index := range 40 {
				object := Object{groupIndex, index}
				if expected := group.Retention == RetainAll || slices.Contains(needed, object); layout.IsNeededFrom(object, position) != expected {
					t.Errorf("IsNeededFrom(%v, %d) is not %t", object, position, expected)
				}
			}
		}
	}
}

func TestSharedBlocksAreThoseOfEqualObjects(t *testing.T) {
	layout := newLayout(t, append(mixedGroups, Group{ObjectSize: 90, TokensPerObject: 8, Retention: RetainWindow, WindowObjects: 5})...)
	type part struct {
		Object
		index int
	}
	listBlocks := func(position int) (blocks []part) {
		for object := range layout.ListSnapshot(position) {
			for index := range layout.CountObjectBlocks(object.Group) {
				blocks = append(blocks, part{object, index})
			}
		}
		return blocks
	}
	for source := 0; source <= 96; source += 16 {
		for position := 0; position <= 96; position += 16 {
			expected := map[int]int{}
			for sourceIndex, block := range listBlocks(source) {
				if index := slices.Index(listBlocks(position), block); index >= 0 {
					expected[sourceIndex] = index
				}
			}
			if actual := maps.Collect(layout.ListSharedBlocks(source, position)); !maps.Equal(actual, expected) {
				t.Errorf("the snapshots at %d and %d share the blocks %v, expected %v", source, position, actual, expected)
			}
		}
	}
}

func TestNewNamesInvalidField(t *testing.T) {
	full := Group{ObjectSize: 1, TokensPerObject: 127}
	for expected, groups := range map[string][]Group{
		"no cache group":      {{ObjectSize: 1, TokensPerObject: 1, Retention: RetainLast}},
		"ObjectSize 0":        {{TokensPerObject: 1}},
		"TokensPerObject -1":  {{ObjectSize: 1, TokensPerObject: -1}},
		"Retention 3":         {{ObjectSize: 1, TokensPerObject: 1, Retention: 3}},
		"1: WindowObjects 0":  {full, {ObjectSize: 1, TokensPerObject: 1, Retention: RetainWindow}},
		"WindowObjects 2":     {{ObjectSize: 1, TokensPerObject: 1, WindowObjects: 2}},
		"every 130048 tokens": {full, {ObjectSize: 1, TokensPerObject: 1024}},
		"2097152 blocks":      {full, {ObjectSize: 1 << 21, TokensPerObject: 1, Retention: RetainLast}},
		"257 cache groups":    slices.Repeat([]Group{full}, 257),
	} {
		if _, err := New(groups...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
