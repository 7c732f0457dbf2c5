package completion

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// Joiner turns the reasoning and the text of a turn into the one text of a text completion, and
// removes its stop string. Its results are valid until the next call.
type Joiner struct {
	tags         wire.ReasoningTags
	filter       stopFilter
	wasReasoning bool
	// joined is the text since the last ReleaseText.
	joined []byte
}

// NewJoiner returns the Joiner of the turn that operation starts.
func NewJoiner(operation *wire.Request) Joiner {
	return Joiner{tags: operation.ReasoningTags, filter: newStopFilter(operation.Stop)}
}

// AddText adds the next text of a part of kind.
func (j *Joiner) AddText(kind Kind, text []byte) {
	isReasoning := kind == KindReasoning
	j.joined = append(append(j.joined, j.tags.GetSeparator(j.wasReasoning, isReasoning)...), text...)
	j.wasReasoning = isReasoning
}

// ReleaseText returns the text that has become visible. isLast reports that no more is added.
func (j *Joiner) ReleaseText(isLast bool) []byte {
	text := j.filter.releaseText(j.joined)
	j.joined = j.joined[:0]
	if isLast {
		return append(text, j.filter.releaseRemainder()...)
	}
	return text
}

// GetReason returns the finish reason of the text of a turn that has ended for reason.
func (j *Joiner) GetReason(reason wire.FinishReason) wire.FinishReason {
	if j.filter.match != nil && reason == wire.FinishLength {
		return wire.FinishStop
	}
	return reason
}
