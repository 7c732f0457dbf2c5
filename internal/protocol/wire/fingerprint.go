package wire

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine"
)

// FormatFingerprint returns the Member.Fingerprint of a node whose engine has info.
func FormatFingerprint(info engine.Info) string {
	if len(info.Groups) > 1 {
		info.Fingerprint += fmt.Sprintf("/%x", xxh3.HashString(fmt.Sprint(info.Groups)))
	}
	vocabulary, rest, hasVocabulary := strings.Cut(info.Fingerprint, ":")
	if hasVocabulary {
		return fmt.Sprintf("%s/%d:%s/%d", vocabulary, info.TokensPerBlock, rest, info.BlockSize)
	}
	return fmt.Sprintf("%s/%d/%d", info.Fingerprint, info.TokensPerBlock, info.BlockSize)
}

// HashFingerprint returns the Turn.Fingerprint of the turns that the node m can run.
func (m *Member) HashFingerprint() uint64 { return xxh3.HashString(m.Fingerprint) }

// CanShareLogs reports whether the nodes m and other declare the same vocabulary, tokens per
// block and models. Each can then recompute the context of the other's sessions.
func (m *Member) CanShareLogs(other *Member) bool {
	vocabulary, _, hasVocabulary := strings.Cut(m.Fingerprint, ":")
	return hasVocabulary && strings.HasPrefix(other.Fingerprint, vocabulary+":") && slices.Equal(m.Models, other.Models)
}

// CanPairWith reports whether the nodes m and other can continue some of each other's running turns.
func (m *Member) CanPairWith(other *Member) bool {
	return m.Fingerprint == other.Fingerprint && (len(m.Models) == 0 || slices.ContainsFunc(m.Models, other.MayServe))
}

// MayServe is true for a member whose models are unknown.
func (m *Member) MayServe(model string) bool {
	return len(m.Models) == 0 || slices.Contains(m.Models, model)
}

// Requirement is what a node needs to continue a session, besides the fingerprint.
type Requirement struct {
	Model string
	// ContextTokens is the length that the context of a running turn can reach, or 0.
	ContextTokens int
	// Features and NeedsVision are those of a running turn.
	Features    engine.Features
	NeedsVision bool
}

// IsMetBy reports whether node could continue the session. Every node meets the zero value.
func (r Requirement) IsMetBy(node *Member) bool {
	return r == (Requirement{}) || (node.MayServe(r.Model) && node.Features.Contains(r.Features) &&
		(!r.NeedsVision || slices.Contains(node.VisionModels, r.Model)) && (node.MaxContextTokens == 0 || node.MaxContextTokens >= r.ContextTokens))
}
