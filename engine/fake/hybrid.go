package fake

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// Layout is the structure of the fake engine's cache.
type Layout string

// The layouts.
const (
	// LayoutFull has only blocks.
	LayoutFull Layout = "full"
	// LayoutHybrid adds a window of WindowObjects objects of a block's size, and recurrent state.
	// The end of each block is a restore point. Its tokens differ from those of LayoutFull.
	LayoutHybrid Layout = "hybrid"
)

// WindowObjects is the length of LayoutHybrid's window, in objects of TokensPerBlock tokens.
const WindowObjects = 8

// The indexes of LayoutHybrid's groups after the full one.
const (
	windowGroup = iota + 1
	recurrentGroup
)

func (c Config) validateLayout() error {
	switch {
	case c.Layout == "" || c.Layout == LayoutFull:
		return nil
	case c.Layout != LayoutHybrid:
		return fmt.Errorf("fake-layout %q must be %s or %s", c.Layout, LayoutFull, LayoutHybrid)
	case c.RecurrentSize <= 0 || c.RecurrentSize%probeSize != 0:
		return fmt.Errorf("fake-state-size %d must be a positive multiple of %d", c.RecurrentSize, probeSize)
	}
	if _, err := cachelayout.New(c.listGroups()...); err != nil {
		return fmt.Errorf("fake-state-size %d with block-size %d: %w", c.RecurrentSize, c.BlockSize, err)
	}
	return nil
}

func (c Config) listGroups() []cachelayout.Group {
	if c.Layout != LayoutHybrid {
		return nil
	}
	return []cachelayout.Group{
		{ObjectSize: c.BlockSize, TokensPerObject: TokensPerBlock},
		windowGroup:    {ObjectSize: c.BlockSize, TokensPerObject: TokensPerBlock, Retention: cachelayout.RetainWindow, WindowObjects: WindowObjects},
		recurrentGroup: {ObjectSize: c.RecurrentSize, TokensPerObject: TokensPerBlock, Retention: cachelayout.RetainLast},
	}
}

func (c Config) formatFingerprint() string {
	if c.Layout == LayoutHybrid {
		return fmt.Sprintf("fake-hybrid-1-%d", c.RecurrentSize)
	}
	return "fake-2"
}

// objectValue is the part of an object that tokens depend on. The object starts with it, and
// continues with a keystream that it determines.
type objectValue = [probeSize]byte

// hybridState is the window and the recurrent state after a context's last block. The state depends on
// all earlier blocks, and a restore takes both from the stored objects alone.
type hybridState struct {
	isEnabled  bool
	blockCount int
	// window is indexed by the object's index modulo WindowObjects.
	window    [WindowObjects]objectValue
	recurrent objectValue
}

func (h *hybridState) appendBlock(key digest) {
	if !h.isEnabled {
		return
	}
	sum := sha256.Sum256(append(append(make([]byte, 0, probeSize+sha256.Size), h.recurrent[:]...), key[:]...))
	h.recurrent, h.window[h.blockCount%WindowObjects] = objectValue(sum[:]), objectValue(sum[probeSize:])
	h.blockCount++
}

// appendProbes appends the recurrent state and the XOR of the window's objects, so that the first
// token after a restore depends on every object.
func (h *hybridState) appendProbes(input []byte) []byte {
	if !h.isEnabled {
		return input
	}
	var combined objectValue
	for index := range h.window {
		subtle.XORBytes(combined[:], combined[:], h.window[index][:])
	}
	return append(append(input, h.recurrent[:]...), combined[:]...)
}

func (h *hybridState) getValue(object cachelayout.Object) *objectValue {
	if object.Group == recurrentGroup {
		return &h.recurrent
	}
	return &h.window[object.Index%WindowObjects]
}

// addedObject is an object whose segments have yet to be filled.
type addedObject struct {
	segments [][]byte
	value    objectValue
}

// writeObjects stops early if ctx ends.
func writeObjects(ctx context.Context, objects []addedObject) {
	for _, object := range objects {
		keystream := newKeystream(sha256.Sum256(object.value[:]))
		for _, segment := range object.segments {
			if ctx.Err() != nil {
				return
			}
			copyKeystream(segment, keystream)
		}
		copy(object.segments[0], object.value[:])
	}
}

// readObject returns the value of an object. It differs from the written one if a
// segment's last bytes are wrong.
func readObject(segments [][]byte) objectValue {
	value := objectValue(segments[0])
	blockCipher := newCipher(sha256.Sum256(value[:]))
	expected, end := make([]byte, probeSize), 0
	for _, segment := range segments {
		end += len(segment)
		computeProbe(expected, blockCipher, end-probeSize)
		if actual := segment[len(segment)-probeSize:]; end > probeSize && string(actual) != string(expected) {
			sum := sha256.Sum256(fmt.Append(nil, value, actual))
			return objectValue(sum[:])
		}
	}
	return value
}

// snapshotWriter is the state with which a Sequence saves snapshots.
type snapshotWriter struct {
	layout    *cachelayout.Layout
	objects   engine.Objects
	positions []int
	spacing   atomic.Int64
	// previous is the position of the last snapshot that became due. due has those that await their export.
	previous int
	due      []hybridState
}

func (w *snapshotWriter) findNextPosition() int {
	return w.layout.FindNextSnapshot(cachelayout.Schedule{Spacing: int(w.spacing.Load()), Positions: w.positions}, w.previous)
}

func (s *Sequence) restoreSnapshot(config Config, sequence *engine.Sequence) error {
	layout, err := cachelayout.New(config.listGroups()...)
	if err != nil {
		return err
	}
	position := sequence.RestorePosition
	if position < 0 || position%TokensPerBlock != 0 || position/TokensPerBlock > s.blockCount {
		return fmt.Errorf("RestorePosition %d is not the end of one of the sequence's %d blocks", position, s.blockCount)
	}
	s.blockCount = position / TokensPerBlock
	s.state.hybrid = hybridState{isEnabled: true, blockCount: s.blockCount}
	for object := range layout.ListSnapshot(position) {
		*s.state.hybrid.getValue(object) = readObject(sequence.Objects.GetObject(object))
	}
	s.snapshots = &snapshotWriter{layout: layout, objects: sequence.Objects, positions: sequence.Schedule.Positions, previous: position}
	s.SetSpacing(sequence.Schedule.Spacing)
	return nil
}

// SetSpacing applies engine.Command.Spacing. It may run concurrently with the other methods.
func (s *Sequence) SetSpacing(spacing int) {
	if s.snapshots != nil && spacing != 0 {
		s.snapshots.spacing.Store(int64(spacing))
	}
}

// countBlocksUntilSnapshot returns the number of blocks to compute up to the next due snapshot, which is at least 1.
func (s *Sequence) countBlocksUntilSnapshot() int {
	if s.snapshots == nil {
		return math.MaxInt
	}
	return max(s.snapshots.findNextPosition()/TokensPerBlock-s.blockCount, 1)
}

// saveDueSnapshot follows the computation of a block.
func (s *Sequence) saveDueSnapshot() error {
	w, position := s.snapshots, s.blockCount*TokensPerBlock
	if w == nil || position < w.findNextPosition() {
		return nil
	}
	w.previous, w.due = position, append(w.due, s.state.hybrid)
	return s.exportSnapshot()
}

// exportSnapshot exports the last due snapshot and drops the earlier ones, unless an export is pending.
func (s *Sequence) exportSnapshot() error {
	w, index := s.snapshots, len(s.snapshots.due)-1
	if index < 0 || s.export.isPending() {
		return nil
	}
	if index > 0 && w.due[index].blockCount*TokensPerBlock == s.GetLength() {
		index-- // The node cannot use the last one before a further token.
	}
	state := w.due[index]
	w.due = slices.Delete(w.due, 0, index+1)
	var added []addedObject
	for object := range w.layout.ListSnapshot(state.blockCount * TokensPerBlock) {
		segments, err := w.objects.AddObject(object)
		if err != nil {
			return fmt.Errorf("add object %d of group %d: %w", object.Index, object.Group, err)
		}
		if len(segments) > 0 {
			added = append(added, addedObject{segments, *state.getValue(object)})
		}
	}
	if s.export != nil {
		s.export.startExport(w.objects, func(ctx context.Context) { writeObjects(ctx, added) })
		return nil
	}
	writeObjects(context.Background(), added)
	s.writtenBytes += int(w.layout.GetSnapshotBytes())
	return nil
}
