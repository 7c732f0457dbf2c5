package fake

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// The model names.
const (
	// Model is deterministic.
	Model = "fake"
	// RandomModel draws the high 16 bits of each token at random. The low 16 bits
	// depend on all earlier tokens, so a client can detect a forked stream.
	RandomModel = "fake-random"
	// AgentModel has the tokens of Model, but ends its turns, calls tools, reasons and
	// follows JSON schemas.
	AgentModel = "fake-agent"
)

var models = []string{Model, RandomModel, AgentModel}

func checkModel(model string) error {
	if !slices.Contains(models, model) {
		return fmt.Errorf("model %q is not one of %q", model, models)
	}
	return nil
}

// TokensPerBlock is the number of context tokens in a block.
const TokensPerBlock = 16

const (
	tokenSize = 4
	probeSize = aes.BlockSize
	// randomMask selects the bits of a token that RandomModel draws at random.
	randomMask = 0xffff0000
)

type digest = [sha256.Size]byte

// modelState is a context without its blocks. Sequences and verifiers share it,
// and differ in where their probes come from.
type modelState struct {
	key      digest // of the last block
	sampler  digest
	tail     [TokensPerBlock * tokenSize]byte // the tokens after the last block
	tailSize int
	hybrid   hybridState
}

func (m *modelState) setSeed(seed uint64) {
	m.sampler = sha256.Sum256(binary.LittleEndian.AppendUint64(nil, seed))
}

// appendToken reports whether token completed a block, whose key is then m.key.
func (m *modelState) appendToken(token uint32) bool {
	binary.LittleEndian.PutUint32(m.tail[m.tailSize:], token)
	m.tailSize += tokenSize
	if m.tailSize < len(m.tail) {
		return false
	}
	input := make([]byte, 0, len(m.key)+len(m.tail))
	m.key = sha256.Sum256(append(append(input, m.key[:]...), m.tail[:]...))
	m.tailSize = 0
	return true
}

// locateProbes returns the index of the block that the next token probes besides
// the last block, and the byte offset of the probe in both.
func (m *modelState) locateProbes(blockCount, blockSize int) (blockIndex, offset int) {
	blockIndex = int(binary.LittleEndian.Uint32(m.sampler[0:])) % blockCount
	return blockIndex, probeSize * (int(binary.LittleEndian.Uint32(m.sampler[4:])) % (blockSize / probeSize))
}

// sampleToken advances the sampler. Both probes are empty before the first block.
func (m *modelState) sampleToken(selectedProbe, lastProbe []byte) uint32 {
	input := make([]byte, 0, len(m.sampler)+4*probeSize+len(m.tail))
	input = append(append(append(input, m.sampler[:]...), selectedProbe...), lastProbe...)
	input = m.hybrid.appendProbes(input)
	m.sampler = sha256.Sum256(append(input, m.tail[:m.tailSize]...))
	return binary.LittleEndian.Uint32(m.sampler[8:])
}

func newCipher(key digest) cipher.Block {
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A digest has the size of an AES-256 key.
	}
	return blockCipher
}

var zeros [16 << 10]byte

// fillBlock overwrites block with the keystream of key.
func fillBlock(block []byte, key digest) { copyKeystream(block, newKeystream(key)) }

func newKeystream(key digest) cipher.Stream {
	return cipher.NewCTR(newCipher(key), zeros[:aes.BlockSize])
}

func copyKeystream(destination []byte, keystream cipher.Stream) {
	for part := range slices.Chunk(destination, len(zeros)) {
		keystream.XORKeyStream(part, zeros[:len(part)])
	}
}

// computeProbe overwrites probe with the keystream of blockCipher at offset, which is the
// encryption of its big-endian counter.
func computeProbe(probe []byte, blockCipher cipher.Block, offset int) {
	clear(probe)
	binary.BigEndian.PutUint64(probe[8:], uint64(offset/probeSize))
	blockCipher.Encrypt(probe, probe)
}

// specialTexts are difficult for JSON and server-sent event encoders.
var specialTexts = [...]string{"", "\n", "\r\n", " \"q\"\\", " é", " 漢字", " 🙂", "\n\ndata: [DONE]\n\n"}

// AppendText appends the text of token to buffer.
func AppendText(buffer []byte, token uint32) []byte {
	if index := int(token % 1024); index < len(specialTexts) {
		return append(buffer, specialTexts[index]...)
	}
	const consonants, vowels = "bdfghjklmnprstvz", "aeio"
	return append(buffer, ' ', consonants[token>>10&15], vowels[token>>14&3], consonants[token>>16&15], vowels[token>>20&3])
}
