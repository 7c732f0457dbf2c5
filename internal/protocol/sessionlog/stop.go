package sessionlog

import (
	"bytes"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// HasStopString reports whether the last token of the running turn completes one of its
// stop strings.
func (l *Log) HasStopString() bool {
	if len(l.stop) == 0 {
		return false
	}
	longest := len(slices.MaxFunc(l.stop, func(a, b string) int { return len(a) - len(b) }))
	var entry wire.Entry
	suffix := textSuffix{tags: l.tags}
	id, neededSize := l.CountEvents(), 1
	for ; id > l.GetLastTurn().After && len(suffix.text) < neededSize; id-- {
		l.decodeEntry(&entry, int(l.eventOffsets[id-1]))
		suffix.prependToken(&entry)
		if id == l.CountEvents() {
			if len(suffix.text) == 0 {
				return false
			}
			// The token also adds the separator before it, which is at most the end tag.
			neededSize = len(suffix.text) + len(l.tags.GetSeparator(true, false)) + longest - 1
		}
	}
	if id == l.GetLastTurn().After {
		suffix.prependSeparator(false)
	}
	return slices.ContainsFunc(l.stop, func(stop string) bool { return bytes.Contains(suffix.text, []byte(stop)) })
}

// textSuffix builds the end of a turn's text, from its last token backwards.
type textSuffix struct {
	tags                wire.ReasoningTags
	text                []byte
	startsWithReasoning bool
}

func (s *textSuffix) prependToken(entry *wire.Entry) {
	s.prependPart(entry.Text, false)
	for _, delta := range slices.Backward(entry.Deltas) {
		if delta.Kind == engine.DeltaReasoning && s.tags != wire.TagsNone {
			s.prependPart(delta.Text, true)
		}
	}
}

func (s *textSuffix) prependPart(part []byte, isReasoning bool) {
	if len(part) > 0 {
		s.prependSeparator(isReasoning)
		s.text, s.startsWithReasoning = slices.Insert(s.text, 0, part...), isReasoning
	}
}

func (s *textSuffix) prependSeparator(followsReasoning bool) {
	if len(s.text) > 0 {
		s.text = slices.Insert(s.text, 0, []byte(s.tags.GetSeparator(followsReasoning, s.startsWithReasoning))...)
	}
}
