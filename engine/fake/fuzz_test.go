package fake_test

import (
	"bytes"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

func FuzzOpen(f *testing.F) {
	f.Add([]byte(nil), uint8(17), uint8(1))
	f.Add(bytes.Repeat([]byte{0xff}, 64), uint8(31), uint8(1))
	f.Add([]byte{1}, uint8(0), uint8(2))
	f.Fuzz(func(t *testing.T, state []byte, tokenCount, blockCount uint8) {
		s := &testSession{engine: newEngine(t, fake.Config{BlockSize: 32}), blocks: &testBlocks{blockSize: 32}}
		for range blockCount {
			s.blocks.data = append(s.blocks.data, make([]byte, s.blocks.blockSize))
		}
		var err error
		s.sequence, err = s.engine.Open(t.Context(), engine.Snapshot{Model: fake.Model, State: state, Tokens: make([]uint32, tokenCount), Blocks: s.blocks})
		if err != nil {
			return
		}
		if actual := s.sequence.AppendState(nil); len(state) > 0 && !bytes.Equal(actual, state) {
			t.Fatalf("state %x is restored as %x", state, actual)
		}
		s.generateToken(t)
	})
}
