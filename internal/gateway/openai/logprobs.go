package openai

import (
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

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
	buffer = api.AppendJSONString(append(buffer, `{"token":`...), e.spellToken(logprob))
	buffer = append(appendValue(append(buffer, `,"logprob":`...), logprob.Value), `,"bytes":[`...)
	for _, value := range logprob.Bytes {
		buffer = strconv.AppendUint(appendSeparator(buffer), uint64(value), 10)
	}
	return append(buffer, ']')
}

// elementAppender appends what an array has for a token, given the result of decodeToken.
type elementAppender func(e *logprobEncoder, buffer []byte, logprobs []engine.Logprob) []byte

// appendObject is the elementAppender of chat completions and responses.
func (e *logprobEncoder) appendObject(buffer []byte, logprobs []engine.Logprob) []byte {
	buffer = append(e.appendObjectStart(buffer, logprobs[0]), `,"top_logprobs":[`...)
	for _, alternative := range logprobs[1:] {
		buffer = append(e.appendObjectStart(appendSeparator(buffer), alternative), '}')
	}
	return append(buffer, "]}"...)
}

// appendAlternatives appends a map that also has the token itself, and the first of those with equal spellings.
func (e *logprobEncoder) appendAlternatives(buffer []byte, logprobs []engine.Logprob) []byte {
	buffer = append(buffer, '{')
	keys := make([][]byte, 0, 1+engine.MaxTopLogprobs)
	for _, logprob := range logprobs {
		if key := e.spellToken(logprob); !slices.ContainsFunc(keys, func(other []byte) bool { return slices.Equal(key, other) }) {
			keys = append(keys, key)
			buffer = appendValue(append(api.AppendJSONString(appendSeparator(buffer), key), ':'), logprob.Value)
		}
	}
	return append(buffer, '}')
}

func (e *logprobEncoder) appendSpelling(buffer []byte, logprobs []engine.Logprob) []byte {
	return api.AppendJSONString(buffer, e.spellToken(logprobs[0]))
}

func (*logprobEncoder) appendTokenValue(buffer []byte, logprobs []engine.Logprob) []byte {
	return appendValue(buffer, logprobs[0].Value)
}

func (e *logprobEncoder) appendOffset(buffer []byte, logprobs []engine.Logprob) []byte {
	buffer = strconv.AppendInt(buffer, int64(e.textOffset), 10)
	for _, value := range logprobs[0].Bytes {
		if utf8.RuneStart(value) {
			e.textOffset++
		}
	}
	return buffer
}

func (e *logprobEncoder) appendArray(buffer []byte, tokens []wire.Logprobs, appendElement elementAppender) []byte {
	buffer = append(buffer, '[')
	for _, encoded := range tokens {
		buffer = appendElement(e, appendSeparator(buffer), e.decodeToken(encoded))
	}
	return append(buffer, ']')
}

// appendChatObject appends the logprobs of a chat completion's chunk.
func (e *logprobEncoder) appendChatObject(buffer []byte, tokens []wire.Logprobs) []byte {
	return append(e.appendArray(append(buffer, `{"content":`...), tokens, (*logprobEncoder).appendObject), `,"refusal":null}`...)
}

// appendTextObject appends the logprobs of a text completion's chunk.
func (e *logprobEncoder) appendTextObject(buffer []byte, tokens []wire.Logprobs) []byte {
	buffer = e.appendArray(append(buffer, `{"top_logprobs":`...), tokens, (*logprobEncoder).appendAlternatives)
	buffer = e.appendArray(append(buffer, `,"tokens":`...), tokens, (*logprobEncoder).appendSpelling)
	buffer = e.appendArray(append(buffer, `,"token_logprobs":`...), tokens, (*logprobEncoder).appendTokenValue)
	return append(e.appendArray(append(buffer, `,"text_offset":`...), tokens, (*logprobEncoder).appendOffset), '}')
}

// logprobArray is appendArray for a whole turn. Its JSON is six times the size of tokens, so that is never in memory at once.
type logprobArray struct {
	tokens        []wire.Logprobs
	appendElement elementAppender
	spellsIDs     bool
}

func newLogprobObjects(tokens []wire.Logprobs) *logprobArray {
	return &logprobArray{tokens: tokens, appendElement: (*logprobEncoder).appendObject}
}

// MarshalJSONTo implements json.MarshalerTo.
func (a *logprobArray) MarshalJSONTo(output *jsontext.Encoder) error {
	encoder := logprobEncoder{spellsIDs: a.spellsIDs}
	var element []byte
	err := output.WriteToken(jsontext.BeginArray)
	for index := 0; index < len(a.tokens) && err == nil; index++ {
		element = a.appendElement(&encoder, element[:0], encoder.decodeToken(a.tokens[index]))
		err = output.WriteValue(element)
	}
	if err != nil {
		return err
	}
	return output.WriteToken(jsontext.EndArray)
}

// arrayFactory returns an array with an element for each token of a choice.
type arrayFactory func(elementAppender) *logprobArray

// formatChatLogprobs is appendChatObject for a whole choice.
func formatChatLogprobs(newArray arrayFactory) any {
	return struct {
		Content *logprobArray `json:"content"`
		Refusal *struct{}     `json:"refusal"`
	}{Content: newArray((*logprobEncoder).appendObject)}
}

// formatTextLogprobs is appendTextObject for a whole choice.
func formatTextLogprobs(newArray arrayFactory) any {
	return struct {
		Alternatives *logprobArray `json:"top_logprobs"`
		Spellings    *logprobArray `json:"tokens"`
		Values       *logprobArray `json:"token_logprobs"`
		Offsets      *logprobArray `json:"text_offset"`
	}{
		newArray((*logprobEncoder).appendAlternatives), newArray((*logprobEncoder).appendSpelling),
		newArray((*logprobEncoder).appendTokenValue), newArray((*logprobEncoder).appendOffset),
	}
}
