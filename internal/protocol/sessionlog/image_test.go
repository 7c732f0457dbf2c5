package sessionlog

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestLogStoresEachImageOnce(t *testing.T) {
	const imageSize, imageCount, parameters = 10_000, 20, `{"top_k":1}`
	log := New(16)
	var images []engine.Image
	appendTurn := func(source []byte) {
		t.Helper()
		request := wire.Request{Parameters: []byte(parameters), Images: images, Source: source}
		request.AttachImages()
		turn := &wire.Turn{MaxTokens: 1}
		log.SetPatches(turn, request.Parameters, request.Source)
		log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: turn})
		log.AppendEntry(&wire.Entry{Kind: wire.EntryDone})
		if text, actual := log.ReadEngineInput(log.GetLastTurn()); string(text) != parameters || !reflect.DeepEqual(actual, images) {
			t.Fatalf("turn %d has parameters %q and %d images, expected those of its request", log.CountTurns(), text, len(actual))
		}
		if _, err := engine.DecodeParameters(request.Parameters); err == nil {
			t.Fatal("a node that knows no images would accept the parameters")
		}
	}
	for index := range imageCount {
		images = append(images, engine.NewImage(bytes.Repeat([]byte{byte(index)}, imageSize)))
		appendTurn(nil)
	}
	if size := log.GetLength(); size > (imageCount+1)*imageSize {
		t.Errorf("the log of %d images with %d bytes each has %d bytes", imageCount, imageSize, size)
	}
	// This image starts like the one that it replaces, so two turns supply its bytes.
	images[imageCount-1] = engine.NewImage(append(bytes.Clone(images[imageCount-1].Data[1:]), 0xff))
	appendTurn(nil)

	images = images[:3]
	size := log.GetLength()
	appendTurn(slices.Concat([]byte("text"), images[0].Data, []byte("text"), images[2].Data))
	if addedSize := log.GetLength() - size; addedSize > (len(images)+1)*imageSize {
		t.Errorf("a turn whose source has 2 of its 3 images added %d bytes", addedSize)
	}
}

func TestOnlyRunningTurnWithImagesNeedsVision(t *testing.T) {
	log := New(16)
	textNode, visionNode := &wire.Member{Models: []string{"m"}}, &wire.Member{Models: []string{"m"}, VisionModels: []string{"m"}}
	log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{Model: "m", MaxTokens: 1, HasImages: true}})
	if requirement := log.GetRequirement(); requirement.IsMetBy(textNode) || !requirement.IsMetBy(visionNode) {
		t.Errorf("a running turn has the requirement %+v, expected one that only the node with vision meets", requirement)
	}
	log.AppendEntry(&wire.Entry{Kind: wire.EntryDone})
	if requirement := log.GetRequirement(); !requirement.IsMetBy(textNode) {
		t.Errorf("an idle session has the requirement %+v, expected one that any node meets", requirement)
	}
}
