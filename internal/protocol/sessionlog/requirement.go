package sessionlog

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// GetRequirement returns what a node needs to continue the session.
func (l *Log) GetRequirement() wire.Requirement {
	requirement := wire.Requirement{Model: l.GetModel()}
	if l.IsRunning() {
		requirement.ContextTokens = len(l.tokens) + l.CountRemainingTokens()
		requirement.Features, requirement.NeedsVision = l.features, l.hasImages
	}
	return requirement
}
