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
