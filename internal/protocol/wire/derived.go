package wire

import "strings"

// DerivedIDLength is the length of a session ID that is derived from an idempotency key. It is less
// than that of a crypto/rand.Text, from which the other generated IDs are made.
const DerivedIDLength = 24

// IsDerivedKey reports whether the session ID in key has the form of one that is derived from an
// idempotency key. A retry replaces such a session after its failure.
func IsDerivedKey(key string) bool {
	_, id, _ := strings.Cut(key, "/")
	return len(id) == DerivedIDLength && strings.Trim(id, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// GetKeyedNonce returns the Nonce of a create with an idempotency key, and otherwise 0. It is a hash of the
// client's path and body, so it identifies a retry even if two releases of the gateway read that body differently.
func (r *Request) GetKeyedNonce() uint64 {
	if r.Operation != OperationCreate || !IsDerivedKey(r.Key) {
		return 0
	}
	return r.Nonce
}
