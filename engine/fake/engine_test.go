package fake_test

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/fake"
)

type testBlocks struct {
	blockSize int
	data      [][]byte
}

func (b *testBlocks) Len() int            { return len(b.data) }
func (b *testBlocks) At(index int) []byte { return b.data[index] }
func (b *testBlocks) Append() ([]byte, error) {
	b.data = append(b.data, make([]byte, b.blockSize))
	return b.data[len(b.data)-1], nil
}

// testSession is one sequence on its own engine.
type testSession struct {
	engine   *fake.Engine
	sequence engine.Sequence
	blocks   *testBlocks
}

func newEngine(t *testing.T, config fake.Config) *fake.Engine {
	t.Helper()
	instance, err := fake.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return instance
}

func openSession(t *testing.T, config fake.Config, snapshot engine.Snapshot) *testSession {
	t.Helper()
	s := &testSession{engine: newEngine(t, config), blocks: &testBlocks{blockSize: config.BlockSize}}
	snapshot.Blocks = s.blocks
	var err error
	if s.sequence, err = s.engine.Open(t.Context(), snapshot); err != nil {
		t.Fatal(err)
	}
	return s
}

// prefillText sleeps for callGap after each Prefill call.
func (s *testSession) prefillText(t *testing.T, text string, callGap time.Duration) {
	t.Helper()
	tokens, err := s.engine.Tokenize(fake.Model, text)
	for err == nil && len(tokens) > 0 {
		var count int
		count, err = s.sequence.Prefill(t.Context(), tokens)
		tokens = tokens[count:]
		time.Sleep(callGap)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (s *testSession) generateToken(t *testing.T) (uint32, string) {
	t.Helper()
	outputs := make([]engine.Output, 1)
	s.engine.Step(t.Context(), []engine.Sequence{s.sequence}, outputs)
	if outputs[0].Err != nil {
		t.Fatal(outputs[0].Err)
	}
	return outputs[0].Token, string(outputs[0].Text)
}

// verifyTokens returns the first error of verifier in count generated tokens.
func (s *testSession) verifyTokens(t *testing.T, verifier *fake.Verifier, count int) error {
	t.Helper()
	for range count {
		if err := verifier.CheckToken(s.generateToken(t)); err != nil {
			return err
		}
	}
	return nil
}

func TestConformance(t *testing.T) {
	enginetest.Run(t, func(t *testing.T) engine.Engine { return newEngine(t, fake.Config{BlockSize: 20000}) }, fake.RandomModel)
}

func TestEngineAndVerifierMatchVectors(t *testing.T) {
	var vectors []struct {
		Seed  uint64
		Turns []struct {
			Input  string
			Repeat int
			Tokens []uint32
			Text   string
		}
	}
	data, err := os.ReadFile("testdata/engine-vectors.json")
	if err = errors.Join(err, json.Unmarshal(data, &vectors)); err != nil || len(vectors) == 0 {
		t.Fatalf("loaded %d vectors: %v", len(vectors), err)
	}
	for _, vector := range vectors {
		s := openSession(t, fake.Config{BlockSize: fake.DefaultBlockSize}, engine.Snapshot{Model: fake.Model, Seed: vector.Seed})
		verifier := fake.NewVerifier(fake.Model, vector.Seed, fake.DefaultBlockSize)
		for turnIndex, turn := range vector.Turns {
			input := strings.Repeat(turn.Input, turn.Repeat)
			s.prefillText(t, input, 0)
			verifier.AppendInput(input)
			var tokens, predicted []uint32
			var text strings.Builder
			for range turn.Tokens {
				token, tokenText := s.generateToken(t)
				tokens, predicted = append(tokens, token), append(predicted, verifier.PredictToken())
				text.WriteString(tokenText)
				if err := verifier.CheckToken(token, tokenText); err != nil {
					t.Fatalf("seed %d, turn %d: %v", vector.Seed, turnIndex, err)
				}
			}
			if !slices.Equal(tokens, turn.Tokens) || !slices.Equal(predicted, turn.Tokens) || text.String() != turn.Text {
				t.Fatalf("seed %d, turn %d: generated %v %q, predicted %v, expected %v %q",
					vector.Seed, turnIndex, tokens, text.String(), predicted, turn.Tokens, turn.Text)
			}
		}
	}
}

func TestVerifierDetectsFaults(t *testing.T) {
	const blockSize = 48
	prompt := strings.Repeat("context ", 50)
	for _, model := range []string{fake.Model, fake.RandomModel} {
		//nolint:unparam // The map fixes the signature.
		for name, injectFault := range map[string]func(*testSession, *fake.Verifier) error{
			"lost block": func(s *testSession, _ *fake.Verifier) error { clear(s.blocks.data[2]); return nil },
			"lost token": func(s *testSession, _ *fake.Verifier) error { s.generateToken(t); return nil },
			"wrong text": func(s *testSession, verifier *fake.Verifier) error {
				token, text := s.generateToken(t)
				return verifier.CheckToken(token, text+" ")
			},
			"forked token": func(s *testSession, verifier *fake.Verifier) error {
				token, text := s.generateToken(t)
				return verifier.CheckToken(token^1<<31, text)
			},
		} {
			s := openSession(t, fake.Config{BlockSize: blockSize}, engine.Snapshot{Model: model, Seed: 9})
			s.prefillText(t, prompt, 0)
			verifier := fake.NewVerifier(model, 9, blockSize)
			verifier.AppendInput(prompt)
			if err := s.verifyTokens(t, verifier, 40); err != nil {
				t.Fatalf("model %s without a fault: %v", model, err)
			}
			if injectFault(s, verifier) == nil && s.verifyTokens(t, verifier, 2000) == nil {
				t.Errorf("model %s: %s was not detected", model, name)
			}
		}
	}
}

func TestVerifierClonesAreIndependent(t *testing.T) {
	const blockSize = 16
	prefix := strings.Repeat("shared..", 100)
	root := fake.NewVerifier(fake.Model, 0, blockSize)
	root.AppendInput(prefix[:400])
	parent := root.Clone()
	parent.AppendInput(prefix[400:])
	root.AppendInput(strings.Repeat("other", 100))

	verifiers := []*fake.Verifier{parent, parent.Clone(), parent.Clone()}
	var sessions []*testSession
	for seed, verifier := range verifiers {
		verifier.SetSeed(uint64(seed))
		sessions = append(sessions, openSession(t, fake.Config{BlockSize: blockSize}, engine.Snapshot{Model: fake.Model, Seed: uint64(seed)}))
		sessions[seed].prefillText(t, prefix, 0)
	}
	for range 10 {
		for seed, verifier := range verifiers {
			if err := sessions[seed].verifyTokens(t, verifier, 20); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
	if count := parent.CountTokens(); count != 400 {
		t.Errorf("CountTokens is %d, expected 400", count)
	}
}

func TestPrefillDuration(t *testing.T) {
	for name, test := range map[string]struct {
		instantPrompts, rebuild bool
		callGap, expected       time.Duration
	}{
		"prompt":          {expected: time.Second},
		"late calls":      {callGap: 2 * time.Millisecond, expected: time.Second},
		"instant prompt":  {instantPrompts: true},
		"instant rebuild": {instantPrompts: true, rebuild: true, expected: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := fake.Config{BlockSize: 16, PrefillRate: 10000, InstantPrompts: test.instantPrompts}
			s := openSession(t, config, engine.Snapshot{Model: fake.Model, Rebuild: test.rebuild})
			for range 2 {
				start := time.Now()
				s.prefillText(t, strings.Repeat("four", 10000), test.callGap)
				if elapsed := time.Since(start) - test.callGap; (elapsed - test.expected).Abs() > time.Millisecond {
					t.Errorf("%s: prefill took %v, expected %v", name, elapsed, test.expected)
				}
				time.Sleep(time.Minute) // Idle time must not shorten the next prefill.
			}
		})
	}
}

func TestPrefillStopsWithContext(t *testing.T) {
	s := openSession(t, fake.Config{BlockSize: 16, PrefillRate: 1}, engine.Snapshot{Model: fake.Model})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := s.sequence.Prefill(ctx, []uint32{1}); !errors.Is(err, context.Canceled) {
		t.Errorf("Prefill returned %v, expected context.Canceled", err)
	}
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	for _, config := range []fake.Config{{}, {BlockSize: 24}, {BlockSize: 16, PrefillRate: -1}, {BlockSize: 16, PrefillRate: math.NaN()}} {
		if _, err := fake.New(config); err == nil {
			t.Errorf("New accepted %+v", config)
		}
	}
}

func BenchmarkVerifierPredictToken(b *testing.B) {
	verifier := fake.NewVerifier(fake.Model, 0, fake.DefaultBlockSize)
	verifier.AppendInput(strings.Repeat("four", 100000))
	b.ReportAllocs()
	for b.Loop() {
		verifier.PredictToken()
	}
}
