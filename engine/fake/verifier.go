package fake

import (
	"crypto/cipher"
	"fmt"
	"slices"
)

// Verifier checks a session's stream token by token. It keeps a 32-byte key for
// each block instead of the block, and computes probes from the keys.
//
// For each turn, call AppendInput and then CheckToken for every token. A
// Verifier is not safe for concurrent use, except for concurrent Clone calls.
type Verifier struct {
	state       modelState
	blockSize   int
	ignoredBits uint32
	ignoresText bool
	// The block keys are sharedKeys, which is immutable, followed by keys.
	sharedKeys []digest
	keys       []digest
	lastCipher cipher.Block // of the last block, or nil if not yet needed
	probes     [2][probeSize]byte
}

// NewVerifier returns the Verifier of an empty session. blockSize is the
// engine's.
func NewVerifier(model string, seed uint64, blockSize int) *Verifier {
	v := &Verifier{blockSize: blockSize, ignoresText: model == AgentModel}
	if model == RandomModel {
		v.ignoredBits = randomMask
	}
	v.SetSeed(seed)
	return v
}

// SetLayout selects the engine's layout, before any input. The default is LayoutFull.
func (v *Verifier) SetLayout(layout Layout) { v.state.hybrid.isEnabled = layout == LayoutHybrid }

// SetSeed replaces the seed of a Verifier that has checked no token. Input does
// not depend on the seed, so sessions with different seeds can clone one prefix.
func (v *Verifier) SetSeed(seed uint64) { v.state.setSeed(seed) }

// Clone returns an independent Verifier that shares the memory of v's keys.
func (v *Verifier) Clone() *Verifier {
	clone := *v
	clone.keys = slices.Clip(v.keys)
	if len(v.sharedKeys) == 0 {
		clone.sharedKeys, clone.keys = v.keys, nil
	}
	return &clone
}

// AppendInput appends a prompt or a turn's input and returns its token count.
// One input may be split over several calls at multiples of 4 bytes.
func (v *Verifier) AppendInput(text string) int {
	tokens := tokenizeText([]byte(text))
	v.AppendTokens(tokens)
	return len(tokens)
}

// AppendTokens appends input that RenderInput has tokenized.
func (v *Verifier) AppendTokens(tokens []uint32) {
	for _, token := range tokens {
		v.appendToken(token)
	}
}

// CountTokens returns the length of the context.
func (v *Verifier) CountTokens() int {
	return v.countBlocks()*TokensPerBlock + v.state.tailSize/tokenSize
}

// PredictToken returns the next token of Model without appending it.
func (v *Verifier) PredictToken() uint32 {
	sampler := v.state.sampler
	token := v.sampleToken()
	v.state.sampler = sampler
	return token
}

// CheckToken appends the next generated token, and returns an error unless the
// model can produce that token and text here. For the text of AgentModel, use PredictAnswer.
func (v *Verifier) CheckToken(token uint32, text string) error {
	index, expected := v.CountTokens(), v.sampleToken()
	v.appendToken(token)
	if (token^expected)&^v.ignoredBits != 0 {
		return fmt.Errorf("token at context index %d is %#08x, expected %#08x under mask %#08x", index, token, expected, ^v.ignoredBits)
	}
	if expectedText := AppendText(make([]byte, 0, 32), token); !v.ignoresText && text != string(expectedText) {
		return fmt.Errorf("text of token %d at context index %d is %q, expected %q", token, index, text, string(expectedText))
	}
	return nil
}

func (v *Verifier) countBlocks() int { return len(v.sharedKeys) + len(v.keys) }

func (v *Verifier) getKey(blockIndex int) digest {
	if blockIndex < len(v.sharedKeys) {
		return v.sharedKeys[blockIndex]
	}
	return v.keys[blockIndex-len(v.sharedKeys)]
}

func (v *Verifier) appendToken(token uint32) {
	if v.state.appendToken(token) {
		v.keys, v.lastCipher = append(v.keys, v.state.key), nil
		v.state.hybrid.appendBlock(v.state.key)
	}
}

func (v *Verifier) sampleToken() uint32 {
	if v.countBlocks() == 0 {
		return v.state.sampleToken(nil, nil)
	}
	if v.lastCipher == nil {
		v.lastCipher = newCipher(v.state.key)
	}
	blockIndex, offset := v.state.locateProbes(v.countBlocks(), v.blockSize)
	for index, blockCipher := range [...]cipher.Block{newCipher(v.getKey(blockIndex)), v.lastCipher} {
		computeProbe(v.probes[index][:], blockCipher, offset)
	}
	return v.state.sampleToken(v.probes[0][:], v.probes[1][:])
}
