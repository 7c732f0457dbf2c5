package fake

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// storedObjects implements engine.Objects for the snapshots of a hybrid engine, and keeps them all.
type storedObjects struct {
	engine.Objects
	layout   *cachelayout.Layout
	segments map[cachelayout.Object][][]byte
}

func (o *storedObjects) GetObject(object cachelayout.Object) [][]byte { return o.segments[object] }

func (o *storedObjects) AddObject(object cachelayout.Object) ([][]byte, error) {
	content := make([]byte, o.layout.ListGroups()[object.Group].ObjectSize)
	o.segments[object] = slices.Collect(slices.Chunk(content, o.layout.GetBlockSize()))
	return o.segments[object], nil
}

type appendedBlocks struct{ data [][]byte }

func (b *appendedBlocks) Len() int            { return len(b.data) }
func (b *appendedBlocks) At(index int) []byte { return b.data[index] }
func (b *appendedBlocks) Append() ([]byte, error) {
	b.data = append(b.data, make([]byte, hybridConfig.BlockSize))
	return b.data[len(b.data)-1], nil
}

var hybridConfig = Config{BlockSize: 32, Layout: LayoutHybrid, RecurrentSize: 80}

// verifyHybridTurn generates tokenCount tokens, and returns the first error of a Verifier with layout.
func verifyHybridTurn(t *testing.T, start *engine.Sequence, layout Layout, tokenCount int) error {
	sequence, err := OpenSequence(hybridConfig, start)
	if err == nil {
		err = sequence.Prefill(len(start.Tokens))
	}
	verifier := NewVerifier(Model, 0, hybridConfig.BlockSize)
	verifier.SetLayout(layout)
	verifier.AppendTokens(start.Tokens)
	for range tokenCount {
		var event engine.Event
		if err != nil || sequence.GenerateToken(&event) != nil {
			t.Fatalf("cannot generate: %v", err)
		}
		if err := verifier.CheckToken(event.Token, string(event.Text)); err != nil {
			return err
		}
	}
	return nil
}

func TestHybridTokensDependOnEverySegmentOfTheSnapshot(t *testing.T) {
	layout, _ := cachelayout.New(hybridConfig.listGroups()...)
	objects := &storedObjects{layout: layout, segments: map[cachelayout.Object][][]byte{}}
	start := &engine.Sequence{Model: Model, Tokens: make([]uint32, 330), OutputStart: 330, Blocks: &appendedBlocks{}, Objects: objects}
	if verifyHybridTurn(t, start, LayoutFull, 1) == nil {
		t.Error("the hybrid layout has the tokens of the full one")
	}
	start.RestorePosition = 320
	for object := range layout.ListSnapshot(start.RestorePosition) {
		for index, segment := range objects.segments[object] {
			segment[len(segment)-1] ^= 1
			if verifyHybridTurn(t, start, LayoutHybrid, 1) == nil {
				t.Errorf("segment %d of object %+v does not change the first token", index, object)
			}
			segment[len(segment)-1] ^= 1
		}
	}
	for _, start.RestorePosition = range []int{0, 48, 320} {
		start.Blocks = &appendedBlocks{slices.Clone(start.Blocks.(*appendedBlocks).data[:20])}
		if err := verifyHybridTurn(t, start, LayoutHybrid, 200); err != nil {
			t.Errorf("restore at %d: %v", start.RestorePosition, err)
		}
	}
}

// stalledObjects lets no background export end before proceed is closed.
type stalledObjects struct {
	*storedObjects
	proceed   chan struct{}
	holdCount atomic.Int32
}

func (o *stalledObjects) HoldSnapshots() func() {
	o.holdCount.Add(1)
	return func() { <-o.proceed }
}

func TestLargeSnapshotDelaysNoToken(t *testing.T) {
	const tokenCount = 5 * TokensPerBlock
	config := hybridConfig
	config.RecurrentSize = 2 * maxChunkBytes
	instance, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	objects := &stalledObjects{storedObjects: &storedObjects{layout: instance.Info().NewLayout(), segments: map[cachelayout.Object][][]byte{}}, proceed: make(chan struct{})}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	count := 0
	var exportCounts []int32
	_ = instance.Run(ctx, func(events []engine.Event) {
		for _, event := range events {
			switch event.Kind {
			case engine.EventReady:
				start := &engine.Sequence{Model: Model, Blocks: &appendedBlocks{}, Objects: objects}
				instance.Send([]engine.Command{{Kind: engine.CommandStart, ID: 1, Limit: tokenCount, Sequence: start}})
			case engine.EventToken:
				if count++; count == tokenCount {
					close(objects.proceed)
				}
			default:
				if exportCounts = append(exportCounts, objects.holdCount.Load()); len(exportCounts) == 2 {
					cancel()
				}
			}
		}
	})
	if count != tokenCount || !slices.Equal(exportCounts, []int32{1, 2}) {
		t.Errorf("%d tokens, and events after %v exports; expected %d tokens during the first export, and then the overdue second", count, exportCounts, tokenCount)
	}
}
