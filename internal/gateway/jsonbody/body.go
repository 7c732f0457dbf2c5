// Package jsonbody reads a JSON request body field by field.
//
// The unions in the APIs' schemas, and refusals that name an exact path, do not fit
// the decoding of structs. A Value is a slice of the body, and is split or unquoted
// only when it is read, so the parts that no handler reads take no memory.
package jsonbody

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// MaxValueCount limits the elements and fields of the arrays and objects that are
// read from one body, because each takes more memory than its text.
const MaxValueCount = 1 << 18

// syntaxOptions select the syntax of encoding/json: the last of equal names wins,
// and an unpaired surrogate escape becomes U+FFFD.
var syntaxOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// body is the state that all values of one request share.
type body struct {
	decoder    jsontext.Decoder
	valueCount int
	firstError *api.Error
}

// Parse returns the object in content, and retains content. If content is not one
// JSON object in UTF-8, the object is empty and GetError returns the cause.
func Parse(content []byte) *Object {
	root := Value{body: new(body), raw: bytes.Trim(bytes.TrimPrefix(content, []byte("\ufeff")), " \t\r\n")}
	if root.IsObject() && utf8.Valid(content) {
		children, isValid := root.body.splitContainer(root.raw)
		if isValid {
			return newObject(root, children)
		}
	}
	if root.GetError() == nil {
		root.body.firstError = api.DecodeJSON(content, &struct{}{}, api.IgnoreUnknownFields)
	}
	return newObject(root, nil)
}

// splitContainer returns the elements of an array, or the alternating names and
// values of an object.
func (b *body) splitContainer(raw jsontext.Value) (children []jsontext.Value, isValid bool) {
	b.decoder.Reset(bytes.NewBuffer(raw), syntaxOptions...)
	_, _ = b.decoder.ReadToken() // The caller has checked the opening delimiter.
	for b.decoder.PeekKind() != ']' && b.decoder.PeekKind() != '}' {
		child, err := b.decoder.ReadValue()
		if err != nil {
			return nil, false
		}
		// The decoder's result is valid only until its next call.
		end := int(b.decoder.InputOffset())
		children = append(children, raw[end-len(child):end])
		if raw.Kind() == '[' || len(children)%2 == 0 {
			b.valueCount++
		}
		if b.valueCount > MaxValueCount {
			b.recordError(api.NewError(api.CodeRequestTooLarge, fmt.Sprintf("the request body has more than %d JSON values", MaxValueCount)))
			return nil, false
		}
	}
	_, err := b.decoder.ReadToken()
	return children, err == nil && int(b.decoder.InputOffset()) == len(raw)
}

func (b *body) recordError(err *api.Error) {
	if b.firstError == nil {
		b.firstError = err
	}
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
