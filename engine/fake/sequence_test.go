package fake_test

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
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

// testSession is a context that is opened again for each input.
type testSession struct {
	config   fake.Config
	start    engine.Sequence
	sequence *fake.Sequence
	blocks   *testBlocks
}

func openSession(config fake.Config, start engine.Sequence) *testSession {
	s := &testSession{config: config, start: start, blocks: &testBlocks{blockSize: config.BlockSize}}
	s.start.Blocks = s.blocks
	return s
}

func renderInput(t testing.TB, input engine.Input) []uint32 {
	t.Helper()
	tokens, err := fake.RenderInput(input)
	if err != nil {
		t.Fatal(err)
	}
	return tokens
}

func (s *testSession) prefillText(t *testing.T, text string) {
	t.Helper()
	s.start.Tokens = append(s.start.Tokens, renderInput(t, engine.Input{Model: fake.Model, Text: text})...)
	s.start.OutputStart = len(s.start.Tokens)
	s.reopenSequence(t)
}

func (s *testSession) reopenSequence(t *testing.T) {
	t.Helper()
	var err error
	s.sequence, err = fake.OpenSequence(s.config, &s.start)
	for err == nil && s.sequence.CountPendingTokens() > 0 {
		err = s.sequence.Prefill(3)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (s *testSession) generateEvent(t *testing.T) (event engine.Event) {
	t.Helper()
	if err := s.sequence.GenerateToken(&event); err != nil {
		t.Fatal(err)
	}
	s.start.Tokens = append(s.start.Tokens, event.Token)
	s.start.State = event.State
	return event
}

func (s *testSession) generateToken(t *testing.T) (uint32, string) {
	t.Helper()
	event := s.generateEvent(t)
	return event.Token, string(event.Text)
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
		s := openSession(fake.Config{BlockSize: fake.DefaultBlockSize}, engine.Sequence{Model: fake.Model, Seed: vector.Seed})
		verifier := fake.NewVerifier(fake.Model, vector.Seed, fake.DefaultBlockSize)
		for turnIndex, turn := range vector.Turns {
			input := strings.Repeat(turn.Input, turn.Repeat)
			s.prefillText(t, input)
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
			s := openSession(fake.Config{BlockSize: blockSize}, engine.Sequence{Model: model, Seed: 9})
			s.prefillText(t, prompt)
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
		sessions = append(sessions, openSession(fake.Config{BlockSize: blockSize}, engine.Sequence{Model: fake.Model, Seed: uint64(seed)}))
		sessions[seed].prefillText(t, prefix)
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

func BenchmarkVerifierPredictToken(b *testing.B) {
	verifier := fake.NewVerifier(fake.Model, 0, fake.DefaultBlockSize)
	verifier.AppendInput(strings.Repeat("four", 100000))
	b.ReportAllocs()
	for b.Loop() {
		verifier.PredictToken()
	}
}

func TestRestoreWithMissingBlocks(t *testing.T) {
	const blockSize = 32
	s := openSession(fake.Config{BlockSize: blockSize}, engine.Sequence{Model: fake.RandomModel})
	s.prefillText(t, "prompt")
	verifier := fake.NewVerifier(fake.RandomModel, 0, blockSize)
	verifier.AppendInput("prompt")
	for index := range 2500 {
		if err := s.verifyTokens(t, verifier, 1); err != nil {
			t.Fatal(err)
		}
		s.blocks.data = s.blocks.data[:max(s.blocks.Len()-index%71, 0)]
		s.reopenSequence(t)
	}
}

func TestTurnTakesOnlySamplerFromState(t *testing.T) {
	var tokens [2][]uint32
	for index := range tokens {
		state := make([]byte, 64)
		state[0] = byte(index)
		s := openSession(fake.Config{BlockSize: 16}, engine.Sequence{Model: fake.Model, State: state})
		s.prefillText(t, strings.Repeat("four", 100))
		for range 40 {
			tokens[index] = append(tokens[index], s.generateEvent(t).Token)
		}
	}
	if !slices.Equal(tokens[0], tokens[1]) {
		t.Errorf("the key in an earlier turn's state changed the tokens from %v to %v", tokens[0], tokens[1])
	}
}

func TestTurnUsesKeyOnlyOfItsOwnContext(t *testing.T) {
	config := fake.Config{BlockSize: 64}
	first := openSession(config, engine.Sequence{Model: fake.Model})
	first.prefillText(t, strings.Repeat("a", 10_000))
	state := first.generateEvent(t).State
	withoutKey := slices.Concat(make([]byte, len(state)/2), state[len(state)/2:])
	for _, text := range []string{strings.Repeat("a", 10_000), strings.Repeat("a", 30_000), strings.Repeat("a", 5000), strings.Repeat("b", 30_000)} {
		generateFrom := func(state []byte) engine.Event {
			s := openSession(config, engine.Sequence{Model: fake.Model, State: state})
			s.prefillText(t, text)
			s.prefillText(t, "next turn")
			return s.generateEvent(t)
		}
		if actual, expected := generateFrom(state), generateFrom(withoutKey); actual.Token != expected.Token || !slices.Equal(actual.State, expected.State) {
			t.Errorf("context of %d bytes %q yields %+v, expected %+v", len(text), text[:1], actual, expected)
		}
	}
}

// The second turn starts at a cached checkpoint, as after a resent history.
func TestTurnWithoutStateMatchesVerifier(t *testing.T) {
	const blockSize = 64
	s := openSession(fake.Config{BlockSize: blockSize}, engine.Sequence{Model: fake.Model})
	input := strings.Repeat("resent history. ", 1000)
	s.prefillText(t, input)
	s.prefillText(t, input)
	verifier := fake.NewVerifier(fake.Model, 0, blockSize)
	verifier.AppendInput(input + input)
	if err := s.verifyTokens(t, verifier, 40); err != nil {
		t.Error(err)
	}
}
