package cell

import (
	"hash/crc32"
	"strings"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A generated session ID is a crypto/rand.Text, then its cell and a checksum in the same
// alphabet. The checksum keeps a client's random IDs from naming cells by chance.
const (
	alphabet      = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	bitsPerDigit  = 5
	randomSize    = 26
	cellSize      = 2
	checksumSize  = 4
	generatedSize = randomSize + cellSize + checksumSize
)

// FormatKey returns the key of a new session in the cell id. The session ID in randomKey
// must be a crypto/rand.Text.
func FormatKey(randomKey string, id wire.CellID) string {
	key := appendDigits([]byte(randomKey), uint32(id), cellSize)
	return string(appendDigits(key, crc32.ChecksumIEEE(key[strings.IndexByte(randomKey, '/')+1:]), checksumSize))
}

// ParseKey returns the cell of a key or session ID from FormatKey.
func ParseKey(key string) (id wire.CellID, isNamed bool) {
	sessionID := key[strings.IndexByte(key, '/')+1:]
	if len(sessionID) != generatedSize {
		return 0, false
	}
	for _, digit := range []byte(sessionID[randomSize : randomSize+cellSize]) {
		id = id<<bitsPerDigit | wire.CellID(strings.IndexByte(alphabet, digit))
	}
	return id, FormatKey(sessionID[:randomSize], id) == sessionID
}

// appendDigits appends the lowest digitCount digits of value.
func appendDigits(buffer []byte, value uint32, digitCount int) []byte {
	for index := digitCount - 1; index >= 0; index-- {
		buffer = append(buffer, alphabet[value>>(index*bitsPerDigit)%uint32(len(alphabet))])
	}
	return buffer
}
