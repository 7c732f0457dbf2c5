package sglang

import (
	"strings"
	"unicode"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

type phase uint8

const (
	// phaseUndecided precedes the first output, which may open reasoning.
	phaseUndecided phase = iota
	phaseReasoning
	phaseAnswer
)

// splitter divides a turn's text into reasoning and answer, up to the first callStart.
// Its results do not depend on how the text is divided among the calls of addText.
type splitter struct {
	phase     phase
	callStart string
	// hasCall reports that withheld starts with callStart. It then gets all further text.
	hasCall  bool
	withheld []byte
}

// addText appends the output that text releases to chunk.
func (s *splitter) addText(chunk *upstream.Chunk, text string) {
	s.withheld = append(s.withheld, text...)
	if s.hasCall {
		return
	}
	text = string(s.withheld)
	if s.phase == phaseUndecided {
		trimmed := strings.TrimLeftFunc(text, unicode.IsSpace)
		if rest, isOpened := strings.CutPrefix(trimmed, reasoningStart); isOpened {
			s.phase, text = phaseReasoning, rest
		} else if strings.HasPrefix(reasoningStart, trimmed) {
			return
		} else {
			s.phase = phaseAnswer
		}
	}
	end := findTag(text, s.callStart)
	if s.phase == phaseReasoning {
		end = min(end, findTag(text, reasoningEnd))
		chat.AddDelta(chunk, engine.DeltaReasoning, text[:end])
		var isClosed bool
		if text, isClosed = strings.CutPrefix(text[end:], reasoningEnd); isClosed {
			s.phase, end = phaseAnswer, findTag(text, s.callStart)
		}
	}
	if s.phase == phaseAnswer {
		chunk.Text, text = append(chunk.Text, text[:end]...), text[end:]
	}
	s.withheld, s.hasCall = append(s.withheld[:0], text...), s.callStart != "" && strings.HasPrefix(text, s.callStart)
}

// findTag returns the index of tag in text, or else that of a suffix that may become tag, or else len(text).
func findTag(text, tag string) int {
	if index := strings.Index(text, tag); tag != "" && index >= 0 {
		return index
	}
	index := max(len(text)-len(tag), 0)
	for !strings.HasPrefix(tag, text[index:]) {
		index++
	}
	return index
}
