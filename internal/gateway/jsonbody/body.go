// Package jsonbody reads a JSON request body field by field.
//
// The unions in the APIs' schemas, and refusals that name an exact path, do not fit
// the decoding of structs. A Value is a slice of the body, so a part that no handler reads
// allocates nothing but its span.
package jsonbody

import (
	"bytes"
	"errors"
	"io"
	"unicode/utf8"
	"unsafe"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// syntaxOptions select the syntax of encoding/json: the last of equal names wins,
// and an unpaired surrogate escape becomes U+FFFD.
var syntaxOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// outputOptions select the output of encoding/json, which is slower for raw values.
var outputOptions = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false))

const byteOrderMark, whiteSpace = "\ufeff", " \t\r\n"

// body is the state that all values of one request share.
type body struct {
	content       []byte
	spans         []span
	hasWhiteSpace bool
	firstError    *api.Error
}

// Parse returns the object in content, and retains content. If content is not one
// JSON object in UTF-8, the object is empty and GetError returns the cause.
func Parse(content []byte) *Object {
	b := &body{content: bytes.Trim(bytes.TrimPrefix(content, []byte(byteOrderMark)), whiteSpace)}
	var s scanner
	err := s.scanContent(b.content)
	b.spans = s.spans
	b.hasWhiteSpace = s.compactSize != len(b.content)
	root := Value{body: b}
	if err != nil || !root.IsObject() || len(root.getRaw()) < len(b.content) || !utf8.Valid(content) {
		root.spanIndex = absentIndex
		if !errors.As(err, &b.firstError) {
			b.firstError = describeInvalidBody(content)
		}
	}
	return root.GetObject()
}

func (b *body) getKind(spanIndex int32) jsontext.Kind {
	if spanIndex == absentIndex {
		return 'n'
	}
	return b.getRaw(spanIndex).Kind()
}

func (b *body) getRaw(spanIndex int32) jsontext.Value {
	if spanIndex == absentIndex {
		return nil
	}
	return b.content[b.spans[spanIndex].start:b.spans[spanIndex].end]
}

// aliasText returns a decoded string, which may keep all of b.content in memory.
func (b *body) aliasText(spanIndex int32) string {
	raw := b.getRaw(spanIndex)
	text := raw[1 : len(raw)-1]
	if bytes.IndexByte(text, '\\') >= 0 {
		// The only possible error is an unpaired surrogate, which has been replaced.
		text, _ = jsontext.AppendUnquote(make([]byte, 0, len(raw)), raw)
	}
	return unsafe.String(unsafe.SliceData(text), len(text))
}

// Append appends content to buffer as one line of JSON, without HTML escapes.
func Append(buffer []byte, content any) []byte {
	output := bytes.NewBuffer(buffer)
	Write(output, content)
	return output.Bytes()
}

// Write is Append for content that may not fit into memory. It stops at an error of writer.
func Write(writer io.Writer, content any) {
	_ = json.MarshalWrite(writer, content, outputOptions) // The APIs' types and validated JSON cannot fail.
}

// MakeNullable returns a pointer that encodes the empty string as null.
func MakeNullable(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}
