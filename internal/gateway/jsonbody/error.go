package jsonbody

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// describeInvalidBody explains why content is not one JSON object in UTF-8.
func describeInvalidBody(content []byte) *api.Error {
	if !utf8.Valid(content) {
		return api.NewBodyError("is not valid UTF-8 at byte offset %d", findInvalidUTF8(content))
	}
	content = bytes.TrimPrefix(content, []byte(byteOrderMark))
	if !bytes.HasPrefix(bytes.TrimLeft(content, whiteSpace), []byte("{")) {
		return api.NewBodyError("must be a JSON object")
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	err := decoder.Decode(&struct{}{})
	if err == nil {
		return api.NewBodyError("has data after the JSON object that ends at byte offset %d", decoder.InputOffset())
	}
	syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err)
	if !isSyntaxError {
		return api.NewBodyError("ends inside the JSON object")
	}
	offset, message := max(syntaxError.Offset-1, 0), err.Error()
	// Package json quotes only the first byte of a character.
	if character, size := utf8.DecodeRune(content[offset:]); size > 1 {
		message = strings.Replace(message, fmt.Sprintf("%q", rune(content[offset])), fmt.Sprintf("'%c' (%[1]U)", character), 1)
	}
	return api.NewBodyError("is not valid JSON at byte offset %d: %s", offset, message)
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
