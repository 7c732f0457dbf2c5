package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// CacheSalt divides a tenant's cache: only sessions with equal salts share blocks. 0 is the default.
type CacheSalt uint64

// HashCacheSalt returns the CacheSalt for a request's cache_salt, which is 0 only for "".
func HashCacheSalt(text string) CacheSalt {
	if text == "" {
		return 0
	}
	digest := sha256.Sum256([]byte(text))
	return CacheSalt(binary.LittleEndian.Uint64(digest[:]) | 1)
}

// ToggleKey converts the BlockKey of a BlockHeader to that under which a node stores the block, and back.
// A header's key has no salt, so that a session can move to a node that knows none.
func (s CacheSalt) ToggleKey(key BlockKey) BlockKey {
	binary.LittleEndian.PutUint64(key[:], binary.LittleEndian.Uint64(key[:])^uint64(s))
	return key
}
