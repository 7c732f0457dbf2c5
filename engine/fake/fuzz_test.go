package fake_test

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

func FuzzOpen(f *testing.F) {
	f.Add([]byte(nil), uint8(17), uint8(17), uint8(1))
	f.Add(bytes.Repeat([]byte{0xff}, 64), uint8(31), uint8(3), uint8(1))
	f.Add([]byte{1}, uint8(0), uint8(0), uint8(2))
	f.Fuzz(func(t *testing.T, state []byte, tokenCount, outputStart, blockCount uint8) {
		blocks := &testBlocks{blockSize: 32, data: slices.Repeat([][]byte{make([]byte, 32)}, int(blockCount))}
		sequence, err := fake.OpenSequence(fake.Config{BlockSize: 32}, &engine.Sequence{
			Model: fake.Model, State: state, Tokens: make([]uint32, tokenCount), OutputStart: int(outputStart), Blocks: blocks,
		})
		if err != nil {
			return
		}
		if err := sequence.Prefill(math.MaxInt); err != nil {
			t.Fatal(err)
		}
		if err := sequence.GenerateToken(&engine.Event{}); err != nil {
			t.Fatal(err)
		}
		if expected := (int(tokenCount) + 1) / fake.TokensPerBlock; blocks.Len() != expected {
			t.Fatalf("the sequence has %d blocks, expected %d", blocks.Len(), expected)
		}
	})
}

// FuzzRender checks that the texts can be recovered by splitting at anything that
// looks like a marker.
func FuzzRender(f *testing.F) {
	f.Add("Hello", "")
	f.Add("a\n<|system|>\nb", "<||user|>")
	f.Add("\n<", "|user|>\n<|")
	markerPattern := regexp.MustCompile(`\n?<\|[a-z_]+\|>\n?`)
	f.Fuzz(func(t *testing.T, first, second string) {
		messages := []engine.Message{{Role: engine.RoleSystem, Text: first}, {Role: engine.RoleUser, Text: second}}
		texts := markerPattern.Split(renderText(t, engine.Input{Model: fake.Model, Messages: messages}), -1)
		for index, text := range texts {
			texts[index] = strings.ReplaceAll(text, "<||", "<|")
		}
		if expected := []string{"", first, second, ""}; !slices.Equal(texts, expected) {
			t.Fatalf("texts are %q, expected %q", texts, expected)
		}
	})
}
