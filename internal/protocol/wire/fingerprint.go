package wire

import (
	"fmt"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
)

// FormatFingerprint returns the Member.Fingerprint of a node whose engine has info.
func FormatFingerprint(info engine.Info) string {
	vocabulary, rest, hasVocabulary := strings.Cut(info.Fingerprint, ":")
	if hasVocabulary {
		return fmt.Sprintf("%s/%d:%s/%d", vocabulary, info.TokensPerBlock, rest, info.BlockSize)
	}
	return fmt.Sprintf("%s/%d/%d", info.Fingerprint, info.TokensPerBlock, info.BlockSize)
}

// CanShareLogs reports whether the nodes m and other declare the same vocabulary, tokens per
// block and models. Each can then recompute the context of the other's sessions.
func (m *Member) CanShareLogs(other *Member) bool {
	vocabulary, _, hasVocabulary := strings.Cut(m.Fingerprint, ":")
	return hasVocabulary && strings.HasPrefix(other.Fingerprint, vocabulary+":") && slices.Equal(m.Models, other.Models)
}
