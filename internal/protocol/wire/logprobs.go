package wire

import (
	"encoding/binary"
	"math"

	"github.com/caldera-inference/tandem/engine"
)

// deltaLogprobs is the kind of the delta as which Entry.Logprobs is encoded.
const deltaLogprobs engine.DeltaKind = 0x80

// MinLogprob replaces the values that JSON cannot hold, as in OpenAI's API.
const MinLogprob = -9999

// Logprobs is the encoding of an engine.Event's.
type Logprobs []byte

// EncodeLogprobs returns nil if logprobs is empty.
func EncodeLogprobs(logprobs []engine.Logprob) (encoded Logprobs) {
	for _, logprob := range logprobs[:min(len(logprobs), 1+engine.MaxTopLogprobs)] {
		value := float32(MinLogprob)
		if logprob.Value > MinLogprob { // This also excludes NaN.
			value = min(logprob.Value, 0)
		}
		encoded = binary.LittleEndian.AppendUint32(encoded, logprob.Token)
		encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(value))
		encoded = appendBytes(encoded, logprob.Bytes[:min(len(logprob.Bytes), engine.MaxLogprobBytes)])
	}
	return encoded
}

// Decode appends the elements of l to buffer, up to the first malformed one. Their bytes alias l.
func (l Logprobs) Decode(buffer []engine.Logprob) []engine.Logprob {
	for d := (decoder{data: l}); len(d.data) > 0; {
		logprob := engine.Logprob{Token: d.readUint32(), Value: math.Float32frombits(d.readUint32()), Bytes: d.readBytes()}
		if d.failed {
			break
		}
		buffer = append(buffer, logprob)
	}
	return buffer
}
