package wire

import "strings"

// ephemeralPrefix starts the ID of a session whose turns all have LifetimeEphemeral. It is in
// the ID because only the key remains when all replicas are lost.
const ephemeralPrefix = "EPHM2"

// MarkSessionID returns the ID of a new session whose first turn has l. id must be generated, and
// keeps its length. If it has the alphabet of crypto/rand.Text, so has the result.
func (l Lifetime) MarkSessionID(id string) string {
	if l != LifetimeEphemeral {
		return id
	}
	return ephemeralPrefix + id[len(ephemeralPrefix):]
}

// IsEphemeralKey reports whether the session ID in key was marked with LifetimeEphemeral.
func IsEphemeralKey(key string) bool {
	_, id, _ := strings.Cut(key, "/")
	return strings.HasPrefix(id, ephemeralPrefix)
}
