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

// unquoteString decodes the JSON string at the start of source into text, which must be longer than
// source by wordSize. sourceSize is 0 if the string is invalid. An unpaired surrogate becomes U+FFFD.
func unquoteString(text, source []byte) (textSize, sourceSize int) {
	for offset := 1; offset < len(source); {
		word := loadWord(source, offset)
		binary.LittleEndian.PutUint64(text[textSize:textSize+wordSize:textSize+wordSize], word)
		plainCount := countPlainBytes(word)
		if plainCount == wordSize { // With a constant step, the next load need not wait for plainCount.
			offset += wordSize
			textSize += wordSize
			continue
		}
		offset += plainCount
		textSize += plainCount
		special := byte(word >> (8 * plainCount & 63))
		if special == '"' {
			return textSize, offset + 1
		}
		if special != '\\' || offset+1 >= len(source) {
			break
		}
		if unescaped := shortEscapes[source[offset+1]]; unescaped != 0 {
			text[textSize] = unescaped
			offset += 2
			textSize++
			continue
		}
		character, escapeSize := decodeUnicodeEscape(source[offset:])
		if character < 0 {
			break
		}
		offset += escapeSize
		textSize += utf8.EncodeRune(text[textSize:], character)
	}
	return 0, 0
}

// loadWord returns the wordSize bytes of source at offset, padded with zeros.
func loadWord(source []byte, offset int) uint64 {
	if offset+wordSize <= len(source) {
		return binary.LittleEndian.Uint64(source[offset : offset+wordSize : offset+wordSize])
	}
	var padded [wordSize]byte
	copy(padded[:], source[offset:])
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
