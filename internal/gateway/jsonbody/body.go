// Package jsonbody reads a JSON request body field by field.
//
// The unions in the APIs' schemas, and refusals that name an exact path, do not fit
// the decoding of structs. A Value is a slice of the body, and is decoded only when it
// is read, so a part that no handler reads takes only its span.
package jsonbody

import (
	"bytes"
	"encoding/json"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// syntaxOptions select the syntax of encoding/json: the last of equal names wins,
// and an unpaired surrogate escape becomes U+FFFD.
var syntaxOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// body is the state that all values of one request share.
type body struct {
	content []byte
	// spans has an element for each value and each name in content, in the order of their starts.
	spans      []span
	scratch    []byte
	firstError *api.Error
}

// span locates a value in body.content. Its children follow it in body.spans, up to nextIndex.
type span struct{ start, end, nextIndex int32 }

// Parse returns the object in content, and retains content. If content is not one
// JSON object in UTF-8, the object is empty and GetError returns the cause.
func Parse(content []byte) *Object {
	b := &body{content: bytes.Trim(bytes.TrimPrefix(content, []byte("\ufeff")), " \t\r\n")}
	root := Value{body: b, raw: b.content}
	if !root.IsObject() || !utf8.Valid(content) || !b.indexContent() {
		root.raw = nil
		b.firstError = api.DecodeJSON(content, &struct{}{}, api.IgnoreUnknownFields)
	}
	return root.GetObject()
}

// indexContent fills spans, so that no level of nesting scans the text again. It reports
// whether content is one valid JSON value.
func (b *body) indexContent() bool {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(b.content), syntaxOptions...)
	return b.indexValue(decoder) == nil && int(decoder.InputOffset()) == len(b.content)
}

func (b *body) indexValue(decoder *jsontext.Decoder) error {
	index := len(b.spans)
	if index == cap(b.spans) {
		b.spans = slices.Grow(b.spans, 2*index+64) // append would copy a large index five times.
	}
	b.spans = append(b.spans, span{})
	var start int64
	if kind := decoder.PeekKind(); kind == '{' || kind == '[' {
		if _, err := decoder.ReadToken(); err != nil {
			return err
		}
		start = decoder.InputOffset() - 1
		for kind = decoder.PeekKind(); kind != '}' && kind != ']'; kind = decoder.PeekKind() {
			if err := b.indexValue(decoder); err != nil {
				return err
			}
		}
		if _, err := decoder.ReadToken(); err != nil {
			return err
		}
	} else {
		raw, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		start = decoder.InputOffset() - int64(len(raw))
	}
	b.spans[index] = span{start: int32(start), end: int32(decoder.InputOffset()), nextIndex: int32(len(b.spans))}
	return nil
}

func (b *body) getRaw(spanIndex int32) jsontext.Value {
	return b.content[b.spans[spanIndex].start:b.spans[spanIndex].end]
}

func (b *body) unquoteString(raw jsontext.Value) string {
	if bytes.IndexByte(raw, '\\') < 0 {
		return string(raw[1 : len(raw)-1])
	}
	// The only possible error is an unpaired surrogate, which has been replaced.
	b.scratch, _ = jsontext.AppendUnquote(b.scratch[:0], raw)
	return string(b.scratch)
}

// Append appends content to buffer as one line of JSON, without HTML escapes.
func Append(buffer []byte, content any) []byte {
	output := bytes.NewBuffer(buffer)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(content) // The APIs' types and validated JSON cannot fail.
	return bytes.TrimSuffix(output.Bytes(), []byte("\n"))
}

// MakeNullable returns a pointer that encodes the empty string as null.
func MakeNullable(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}
