package acceptance

import (
	"crypto/aes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
)

const defaultBlockSize = 65536

// verifier predicts the fake engine's tokens. It stores each block's key
// instead of the block, and computes a probe as one AES-CTR counter block.
type verifier struct {
	blockSize  int
	keys       [][32]byte
	key        [32]byte
	sampler    [32]byte
	tail       []byte
	tokenCount int
	// With isHybrid, tokens also depend on the recurrent state and on the window of the last 8 blocks.
	isHybrid  bool
	recurrent [16]byte
	window    [8][16]byte
}

func newVerifier(seed uint64, blockSize int) *verifier {
	return &verifier{blockSize: blockSize, sampler: sha256.Sum256(binary.LittleEndian.AppendUint64(nil, seed))}
}

func (v *verifier) appendToken(token uint32) {
	v.tokenCount++
	v.tail = binary.LittleEndian.AppendUint32(v.tail, token)
	if len(v.tail) == 16*4 {
		v.key = sha256.Sum256(slices.Concat(v.key[:], v.tail))
		if v.isHybrid {
			sum := sha256.Sum256(slices.Concat(v.recurrent[:], v.key[:]))
			v.recurrent, v.window[len(v.keys)%len(v.window)] = [16]byte(sum[:]), [16]byte(sum[16:])
		}
		v.keys = append(v.keys, v.key)
		v.tail = v.tail[:0]
	}
}

// appendInput tokenizes input and returns its token count.
func (v *verifier) appendInput(input string) int {
	for offset := 0; offset < len(input); offset += 4 {
		var padded [4]byte
		copy(padded[:], input[offset:])
		v.appendToken(binary.LittleEndian.Uint32(padded[:]))
	}
	return (len(input) + 3) / 4
}

func (v *verifier) computeProbe(key [32]byte) []byte {
	cipher, _ := aes.NewCipher(key[:]) // A 32-byte key is always valid.
	counter := make([]byte, 16)
	binary.BigEndian.PutUint32(counter[12:], binary.LittleEndian.Uint32(v.sampler[4:])%uint32(v.blockSize/16))
	cipher.Encrypt(counter, counter)
	return counter
}

// sampleToken advances the sampler. The caller appends the delivered token.
func (v *verifier) sampleToken() uint32 {
	var probes []byte
	if len(v.keys) > 0 {
		index := binary.LittleEndian.Uint32(v.sampler[:]) % uint32(len(v.keys))
		probes = slices.Concat(v.computeProbe(v.keys[index]), v.computeProbe(v.key))
	}
	if v.isHybrid {
		combined := make([]byte, 16)
		for _, object := range v.window {
			subtle.XORBytes(combined, combined, object[:])
		}
		probes = slices.Concat(probes, v.recurrent[:], combined)
	}
	v.sampler = sha256.Sum256(slices.Concat(v.sampler[:], probes, v.tail))
	return binary.LittleEndian.Uint32(v.sampler[8:])
}

// generateText returns the text of a turn of the model "fake".
func (v *verifier) generateText(input string, tokenCount int) string {
	v.appendInput(input)
	var text strings.Builder
	for range tokenCount {
		token := v.sampleToken()
		v.appendToken(token)
		text.WriteString(formatToken(token))
	}
	return text.String()
}

func formatToken(token uint32) string {
	if token%1024 < 8 {
		return []string{"", "\n", "\r\n", " \"q\"\\", " é", " 漢字", " 🙂", "\n\ndata: [DONE]\n\n"}[token%1024]
	}
	const consonants, vowels = "bdfghjklmnprstvz", "aeio"
	return string([]byte{' ', consonants[token>>10&15], vowels[token>>14&3], consonants[token>>16&15], vowels[token>>20&3]})
}

func TestVerifierMatchesVectors(t *testing.T) {
	content, err := os.ReadFile("../../engine/fake/testdata/engine-vectors.json")
	requireNoError(t, err)
	var vectors []struct {
		Seed  uint64
		Turns []struct {
			Input, Text string
			Repeat      int
			Tokens      []uint32
		}
	}
	requireNoError(t, json.Unmarshal(content, &vectors))
	expectEqual(t, "vector count", len(vectors), 3)
	for _, vector := range vectors {
		v := newVerifier(vector.Seed, defaultBlockSize)
		for _, turn := range vector.Turns {
			expectEqual(t, "text", v.generateText(strings.Repeat(turn.Input, turn.Repeat), len(turn.Tokens)), turn.Text)
		}
	}
}
