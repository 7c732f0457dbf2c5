package api

import (
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// WriteJSON sends value as the body of a 200 response, while it encodes it.
func WriteJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.MarshalWrite(writer, value, jsonv1.DefaultOptionsV1()) // Fails only if the client has disconnected.
	_, _ = io.WriteString(writer, "\n")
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
