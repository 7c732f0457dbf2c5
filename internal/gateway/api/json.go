package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// UnknownFields selects how DecodeJSON treats fields that its target lacks.
type UnknownFields bool

// The values of UnknownFields.
const (
	IgnoreUnknownFields UnknownFields = false
	RejectUnknownFields UnknownFields = true
)

const jsonWhiteSpace = " \t\r\n"

// DecodeJSON decodes body, which must be one JSON object in UTF-8, into target.
func DecodeJSON(body []byte, target any, unknownFields UnknownFields) *Error {
	if !utf8.Valid(body) {
		return newBodyError("is not valid UTF-8 at byte offset %d", findInvalidUTF8(body))
	}
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	if !bytes.HasPrefix(bytes.TrimLeft(body, jsonWhiteSpace), []byte("{")) {
		return newBodyError("must be a JSON object")
	}
	decoder := json.NewDecoder(chunkReader{bytes.NewReader(body)})
	decoder.UseNumber()
	if unknownFields == RejectUnknownFields {
		decoder.DisallowUnknownFields()
	}
	if err := decoder.Decode(target); err != nil {
		return describeJSONError(body, err)
	}
	if offset := decoder.InputOffset(); len(bytes.TrimLeft(body[offset:], jsonWhiteSpace)) > 0 {
		return newBodyError("has data after the JSON object that ends at byte offset %d", offset)
	}
	return nil
}

// chunkReader reads at most maxReadSize bytes at a time.
type chunkReader struct{ source io.Reader }

func (r chunkReader) Read(buffer []byte) (int, error) {
	return r.source.Read(buffer[:min(len(buffer), maxReadSize)])
}

func newBodyError(format string, arguments ...any) *Error {
	return NewError(wire.CodeInvalidRequest, "the request body "+fmt.Sprintf(format, arguments...))
}

func findInvalidUTF8(data []byte) (offset int) {
	for {
		character, size := utf8.DecodeRune(data[offset:])
		if character == utf8.RuneError && size <= 1 {
			return offset
		}
		offset += size
	}
}

func describeJSONError(body []byte, err error) *Error {
	if typeError, matches := errors.AsType[*json.UnmarshalTypeError](err); matches {
		return NewFieldError(typeError.Field, "must be %s, got %.64s", describeType(typeError.Type), typeError.Value)
	}
	if syntaxError, matches := errors.AsType[*json.SyntaxError](err); matches {
		return describeSyntaxError(body, syntaxError)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return newBodyError("ends inside the JSON object")
	}
	return newBodyError("is not valid: %.128s", strings.TrimPrefix(err.Error(), "json: "))
}

// describeSyntaxError names the whole character, of which encoding/json quotes only
// the first byte.
func describeSyntaxError(body []byte, err *json.SyntaxError) *Error {
	offset := max(err.Offset-1, 0)
	message := err.Error()
	if character, size := utf8.DecodeRune(body[offset:]); size > 1 {
		message = strings.Replace(message, fmt.Sprintf("%q", rune(body[offset])), fmt.Sprintf("'%c' (%[1]U)", character), 1)
	}
	return newBodyError("is not valid JSON at byte offset %d: %s", offset, message)
}

func describeType(valueType reflect.Type) string {
	switch value := reflect.Zero(valueType); {
	case value.CanUint():
		return fmt.Sprintf("an integer from 0 to 2^%d-1, in decimal digits", valueType.Bits())
	case value.CanInt():
		return fmt.Sprintf("a %d-bit integer, in decimal digits", valueType.Bits())
	case value.CanFloat():
		return "a number"
	case value.Kind() == reflect.String:
		return "a string"
	case value.Kind() == reflect.Bool:
		return "true or false"
	case value.Kind() == reflect.Slice:
		return "an array"
	default:
		return "an object"
	}
}

// WriteJSON sends value as the body of a 200 response.
func WriteJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(value) // Fails only if the client has disconnected.
}

// AppendJSONString appends text as a JSON string without allocating. The result
// equals that of encoding/json without HTML escaping: it contains no line
// terminator, and invalid UTF-8 becomes U+FFFD.
func AppendJSONString(buffer, text []byte) []byte {
	const (
		hexDigits      = "0123456789abcdef"
		shortEscapable = "\"\\\b\f\n\r\t"
		shortEscapes   = `"\bfnrt`
	)
	buffer = append(buffer, '"')
	for len(text) > 0 {
		if first := text[0]; first >= ' ' && first < utf8.RuneSelf && first != '"' && first != '\\' {
			buffer, text = append(buffer, first), text[1:]
			continue
		}
		character, size := utf8.DecodeRune(text)
		switch index := strings.IndexByte(shortEscapable, text[0]); {
		case index >= 0:
			buffer = append(buffer, '\\', shortEscapes[index])
		case size == 1 || character == '\u2028' || character == '\u2029':
			buffer = append(buffer, '\\', 'u',
				hexDigits[character>>12], hexDigits[character>>8&15], hexDigits[character>>4&15], hexDigits[character&15])
		default:
			buffer = append(buffer, text[:size]...)
		}
		text = text[size:]
	}
	return append(buffer, '"')
}
