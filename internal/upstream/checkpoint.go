package upstream

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/caldera-inference/tandem/engine"
)

// stateSize is the limit for the encoding of a checkpoint.
const stateSize = 3 + binary.MaxVarintLen32 + MaxDriverStateSize + 4*MaxChunkTokens

// continuation states how the rest of a chunk can be produced.
type continuation byte

const (
	// continuationSaved has the remaining tokens in the checkpoint.
	continuationSaved continuation = iota
	// continuationCounted has only their number. They end the turn, so no server will read them.
	continuationCounted
	// continuationLost lacks some of their output, or tokens that the server needs.
	continuationLost
)

var errChunkLost = errors.New("the turn was interrupted inside a chunk that is too large to be saved at once")

// checkpoint is the engine.Event.State of a token. A log can end at any token, but a driver continues
// only after a whole chunk. So a chunk's first token carries its output, and each describes the rest.
type checkpoint struct {
	continuation   continuation
	finish         engine.Finish
	remainingCount int
	tokens         []uint32
	driverState    []byte
}

func (c *checkpoint) encode() []byte {
	if c.remainingCount == 0 && len(c.driverState) == 0 {
		return nil
	}
	encoded := []byte{byte(c.continuation), byte(c.finish), byte(len(c.driverState))}
	encoded = binary.AppendUvarint(append(encoded, c.driverState...), uint64(c.remainingCount))
	for _, token := range c.tokens {
		encoded = binary.LittleEndian.AppendUint32(encoded, token)
	}
	return encoded
}

func decodeCheckpoint(encoded []byte) (checkpoint, error) {
	if len(encoded) == 0 {
		return checkpoint{}, nil
	}
	errMalformed := fmt.Errorf("the engine state %x is malformed", encoded)
	if len(encoded) < 3 || len(encoded) <= 3+int(encoded[2]) {
		return checkpoint{}, errMalformed
	}
	result := checkpoint{continuation: continuation(encoded[0]), finish: engine.Finish(encoded[1]), driverState: encoded[3:][:encoded[2]]}
	rest := encoded[3+len(result.driverState):]
	count, size := binary.Uvarint(rest)
	if size <= 0 || size > binary.MaxVarintLen32 {
		return checkpoint{}, errMalformed
	}
	result.remainingCount = int(count)
	for rest = rest[size:]; len(rest) >= 4; rest = rest[4:] {
		result.tokens = append(result.tokens, binary.LittleEndian.Uint32(rest))
	}
	return result, nil
}

// restoreChunk returns the rest of the interrupted chunk, which has at most maxCount tokens.
func (c *checkpoint) restoreChunk(maxCount int) (Chunk, error) {
	chunk := Chunk{Tokens: c.tokens, State: c.driverState}
	if c.remainingCount > 0 {
		chunk.Finish = c.finish
	}
	switch c.continuation {
	case continuationSaved:
	case continuationCounted:
		chunk.Tokens = make([]uint32, min(c.remainingCount, maxCount))
	default:
		return Chunk{}, errChunkLost
	}
	return chunk, nil
}
