// Package jsonbody reads a JSON request body field by field.
//
// The unions in the APIs' schemas, and refusals that name an exact path, do not fit
// the decoding of structs. A Value is a slice of the body, and is split or unquoted
// only when it is read, so the parts that no handler reads take no memory.
package jsonbody

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// syntaxOptions select the syntax of encoding/json: the last of equal names wins,
// and an unpaired surrogate escape becomes U+FFFD.
var syntaxOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// body is the state that all values of one request share.
type body struct {
	scratch    []byte
	firstError *api.Error
}

// Parse returns the object in content, and retains content. If content is not one
// JSON object in UTF-8, the object is empty and GetError returns the cause.
func Parse(content []byte) *Object {
	root := Value{body: new(body), raw: bytes.Trim(bytes.TrimPrefix(content, []byte("\ufeff")), " \t\r\n")}
	if !root.IsObject() || !utf8.Valid(content) || !root.raw.IsValid(syntaxOptions...) {
		root.raw = nil
		root.body.firstError = api.DecodeJSON(content, &struct{}{}, api.IgnoreUnknownFields)
	}
	return root.GetObject()
}

// splitContainer returns the elements of an array, or the alternating names and
// values of an object. Parse has validated raw. A jsontext.Decoder would do that again
// at each level of nesting, which adds half to the time for a long history.
func splitContainer(raw jsontext.Value) (children []jsontext.Value) {
	depth, start := 0, 1
	for index := start; index < len(raw); index++ {
		isSeparator := false
		switch raw[index] {
		case '"':
			index = findClosingQuote(raw, index)
		case '{', '[':
			depth++
		case '}', ']':
			depth--
			isSeparator = depth < 0
		case ',', ':':
			isSeparator = depth == 0
		}
		if isSeparator {
			children = append(children, bytes.TrimSpace(raw[start:index]))
			start = index + 1
		}
	}
	return children
}

// findClosingQuote returns the end of the string whose opening quote is at index.
func findClosingQuote(raw []byte, index int) int {
	for {
		index += 1 + bytes.IndexByte(raw[index+1:], '"')
		backslashCount := 0
		for raw[index-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return index
		}
	}
}

func (b *body) unquoteString(raw jsontext.Value) string {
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
