package openai

import (
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// readLogprobs reads the options of all endpoints that ask for log probabilities. Text completions state the number
// of alternatives as logprobs, and the others as top_logprobs.
func readLogprobs(body *jsonbody.Object, options *completion.Options) {
	flag, count := body.GetField("logprobs"), body.GetField("top_logprobs")
	isRequested := !count.IsEmpty() && !count.Equals("0")
	switch {
	case flag.Equals("true"):
		isRequested = true
	case flag.Equals("false") && isRequested:
		count.RecordRefusal("requires logprobs to be true")
	case flag.IsEmpty():
	case isRequested:
		flag.RecordRefusal("must be true with top_logprobs, got %s", flag)
	default:
		isRequested, count = true, flag
	}
	// All other values of include concern items that no response has.
	for element := range body.GetField("include").ListElements("an array") {
		isRequested = isRequested || element.GetString() == "message.output_text.logprobs"
	}
	if isRequested {
		options.RequestLogprobs(count)
	}
}

// logprobEncoder formats the log probabilities of one choice's tokens, in their order.
type logprobEncoder struct {
	// spellsIDs is the option return_tokens_as_token_ids.
	spellsIDs bool
	// textOffset counts the characters of the earlier tokens.
	textOffset int
	decoded    []engine.Logprob
}

// decodeToken returns a token and its alternatives, which are valid until the next call. As in vLLM, a
// token for which the engine has omitted them gets wire.MinLogprob.
func (e *logprobEncoder) decodeToken(encoded wire.Logprobs) []engine.Logprob {
	if e.decoded = encoded.Decode(e.decoded[:0]); len(e.decoded) == 0 {
		e.decoded = append(e.decoded, engine.Logprob{Value: wire.MinLogprob})
	}
	return e.decoded
}

// spellToken gives a token that is a part of a character the notation of OpenAI's text completions.
func (e *logprobEncoder) spellToken(logprob engine.Logprob) []byte {
	if e.spellsIDs {
		return strconv.AppendUint([]byte("token_id:"), uint64(logprob.Token), 10)
	}
	if utf8.Valid(logprob.Bytes) {
		return logprob.Bytes
	}
	spelling := []byte("bytes:")
	for _, value := range logprob.Bytes {
		spelling = fmt.Appendf(spelling, `\x%02x`, value)
	}
	return spelling
}

// appendValue appends the decimal that a float64 parser reads as exactly value.
func appendValue(buffer []byte, value float32) []byte {
	return strconv.AppendFloat(buffer, float64(value), 'g', -1, 64)
}

// appendSeparator appends a comma, unless buffer ends with the start of an array or an object.
func appendSeparator(buffer []byte) []byte {
	if last := buffer[len(buffer)-1]; last == '[' || last == '{' {
		return buffer
	}
	return append(buffer, ',')
}

// appendObjectStart appends the object of logprob, without its closing brace.
func (e *logprobEncoder) appendObjectStart(buffer []byte, logprob engine.Logprob) []byte {
	buffer = api.AppendJSONString(append(appendSeparator(buffer), `{"token":`...), e.spellToken(logprob))
	buffer = append(appendValue(append(buffer, `,"logprob":`...), logprob.Value), `,"bytes":[`...)
	for _, value := range logprob.Bytes {
		buffer = strconv.AppendUint(appendSeparator(buffer), uint64(value), 10)
	}
	return append(buffer, ']')
}

// appendList appends the array that chat completions and responses have for tokens.
func (e *logprobEncoder) appendList(buffer []byte, tokens []wire.Logprobs) []byte {
	buffer = append(buffer, '[')
	for _, encoded := range tokens {
		logprobs := e.decodeToken(encoded)
		buffer = append(e.appendObjectStart(buffer, logprobs[0]), `,"top_logprobs":[`...)
		for _, alternative := range logprobs[1:] {
			buffer = append(e.appendObjectStart(buffer, alternative), '}')
		}
		buffer = append(buffer, "]}"...)
	}
	return append(buffer, ']')
}

// appendChatObject appends the logprobs of a chat completion's choice.
func (e *logprobEncoder) appendChatObject(buffer []byte, tokens []wire.Logprobs) []byte {
	return append(e.appendList(append(buffer, `{"content":`...), tokens), `,"refusal":null}`...)
}

// appendTextObject appends the logprobs of a text completion's choice. A token's map of alternatives
// also has the token itself, and the first of those with equal spellings.
func (e *logprobEncoder) appendTextObject(buffer []byte, tokens []wire.Logprobs) []byte {
	buffer = append(buffer, `{"top_logprobs":[`...)
	spellings, values, offsets := []byte(`],"tokens":[`), []byte(`],"token_logprobs":[`), []byte(`],"text_offset":[`)
	var keys [][]byte
	for _, encoded := range tokens {
		logprobs := e.decodeToken(encoded)
		buffer, keys = append(appendSeparator(buffer), '{'), keys[:0]
		for _, logprob := range logprobs {
			if key := e.spellToken(logprob); !slices.ContainsFunc(keys, func(other []byte) bool { return slices.Equal(key, other) }) {
				keys = append(keys, key)
				buffer = appendValue(append(api.AppendJSONString(appendSeparator(buffer), key), ':'), logprob.Value)
			}
		}
		buffer = append(buffer, '}')
		spellings = api.AppendJSONString(appendSeparator(spellings), keys[0])
		values = appendValue(appendSeparator(values), logprobs[0].Value)
		offsets = strconv.AppendInt(appendSeparator(offsets), int64(e.textOffset), 10)
		for _, value := range logprobs[0].Bytes {
			if utf8.RuneStart(value) {
				e.textOffset++
			}
		}
	}
	return append(append(append(append(buffer, spellings...), values...), offsets...), "]}"...)
}
