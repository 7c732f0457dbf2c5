package fake

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"unicode/utf8"
)

// shortEscapes maps a character to the letter that follows its backslash, or to 0.
var shortEscapes = [256]byte{'"': '"', '\\': '\\', '\b': 'b', '\f': 'f', '\n': 'n', '\r': 'r', '\t': 't'}

// appendJSONString appends what encoding/json does without HTML escaping. Tool results
// are most of an agent's prompt, and that package took 80% of their rendering time.
func appendJSONString(buffer []byte, text string) []byte {
	buffer = append(buffer, '"')
	for {
		plainSize := countPlainBytes(text)
		buffer = append(buffer, text[:plainSize]...)
		text = text[plainSize:]
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case size == 0:
			return append(buffer, '"')
		case shortEscapes[text[0]] != 0:
			buffer = append(buffer, '\\', shortEscapes[text[0]])
		case character < ' ' || character == '\u2028' || character == '\u2029' || character == utf8.RuneError && size == 1:
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		default:
			buffer = append(buffer, text[:size]...)
		}
		text = text[size:]
	}
}

// countPlainBytes returns the size of an ASCII prefix that needs no escape. It tests
// 8 bytes at a time, so it may stop up to 7 bytes before the end.
func countPlainBytes(text string) (size int) {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; size+8 <= len(text); size += 8 {
		word := binary.LittleEndian.Uint64([]byte(text[size : size+8]))
		// A subtraction sets the high bit of the first byte that is less than its operand.
		special := word | (word - ' '*lowBits) | ((word ^ '"'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits)
		if special&highBits != 0 {
			return size + bits.TrailingZeros64(special&highBits)/8
		}
	}
	return size
}
