package jsonbody

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"unicode/utf16"
	"unicode/utf8"
)

const (
	wordSize = 8
	// lowBits and highBits have one bit in each byte of a word.
	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	unicodeEscapeSize = len(`\u0000`)
)

// shortEscapes maps the byte after a backslash to its meaning.
var shortEscapes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// unquoteString decodes the JSON string at the start of source into the memory of buffer. size is
// the string's length in source, or 0 if it is invalid. An unpaired surrogate becomes U+FFFD.
func unquoteString(buffer, source []byte) (text []byte, size int) {
	text = buffer[:cap(buffer)]
	length := 0
	for offset := 1; offset < len(source); {
		if length+2*wordSize > len(text) {
			text = append(text, make([]byte, len(text)+64)...)
		}
		word := loadWord(source[offset:])
		binary.LittleEndian.PutUint64(text[length:], word)
		plainCount := countPlainBytes(word)
		if plainCount == wordSize { // With a constant step, the next load need not wait for plainCount.
			offset += wordSize
			length += wordSize
			continue
		}
		offset += plainCount
		length += plainCount
		rest := source[offset:]
		if len(rest) > 1 && rest[0] == '\\' && shortEscapes[rest[1]] != 0 {
			text[length] = shortEscapes[rest[1]]
			offset += 2
			length++
			continue
		}
		if len(rest) > 0 && rest[0] == '"' {
			return text[:length], offset + 1
		}
		character, escapeSize := decodeUnicodeEscape(rest)
		if character < 0 {
			break
		}
		offset += escapeSize
		length += utf8.EncodeRune(text[length:], character)
	}
	return nil, 0
}

// loadWord returns the first wordSize bytes of source, padded with zeros.
func loadWord(source []byte) uint64 {
	if len(source) >= wordSize {
		return binary.LittleEndian.Uint64(source)
	}
	var padded [wordSize]byte
	copy(padded[:], source)
	return binary.LittleEndian.Uint64(padded[:])
}

// countPlainBytes returns the number of bytes of word before its first quote, backslash or control
// character. Subtracting n from an ASCII byte sets its high bit exactly if it is less than n.
func countPlainBytes(word uint64) int {
	underflows := (word - lowBits*' ') | ((word ^ lowBits*'"') - lowBits) | ((word ^ lowBits*'\\') - lowBits)
	return bits.TrailingZeros64(underflows&^word&highBits) / 8
}

// decodeUnicodeEscape decodes \uXXXX, or a surrogate pair. character is negative if source
// starts with neither.
func decodeUnicodeEscape(source []byte) (character rune, size int) {
	character = decodeCodeUnit(source)
	if utf16.IsSurrogate(character) {
		combined := utf16.DecodeRune(character, decodeCodeUnit(source[unicodeEscapeSize:]))
		if combined != utf8.RuneError {
			return combined, 2 * unicodeEscapeSize
		}
	}
	return character, unicodeEscapeSize
}

func decodeCodeUnit(source []byte) rune {
	if len(source) < unicodeEscapeSize || string(source[:2]) != `\u` {
		return -1
	}
	var codeUnit [2]byte
	if _, err := hex.Decode(codeUnit[:], source[2:unicodeEscapeSize]); err != nil {
		return -1
	}
	return rune(binary.BigEndian.Uint16(codeUnit[:]))
}
