package completion

import (
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Fragment is the share of one event in one Part.
type Fragment struct {
	Kind      Kind
	PartIndex int
	// StartsPart reports that the previous part, if any, is complete.
	StartsPart bool
	// Name is set, instead of Text, on the fragment that starts a tool call.
	Name, Text []byte
	// Logprobs has those of the tokens that a fragment of KindText completes. They stay valid.
	Logprobs []wire.Logprobs
}

// Summary is what is known about a turn's output besides its content.
type Summary struct {
	// Done is set by the turn's last event.
	wire.Done
	ReasoningTokens int
	// StopString is the stop string that ended the turn, if any.
	StopString string
}

// Splitter divides a turn's events into parts, and removes its stop string. The
// result depends only on the events, so it is the same in every replay.
type Splitter struct {
	Summary
	filter    stopFilter
	lastKind  Kind
	partCount int
	fragments []Fragment
	// withheld is the text and reasoning that an engine has emitted within the arguments of the open tool call.
	withheld  []Fragment
	arguments argumentsScanner
	// logprobs are those of the next fragment of KindText.
	logprobs []wire.Logprobs
	// lastLogprobs is a copy of those of the last token.
	lastLogprobs wire.Logprobs
}

// NewSplitter returns the Splitter of a turn with the stop strings stop.
func NewSplitter(stop []string) Splitter { return Splitter{filter: newStopFilter(stop)} }

// DelayStop must precede the first event of a turn with engine.Parameters.MinTokens.
func (s *Splitter) DelayStop(minTokens int) { s.filter.exemptCount = minTokens }

// SplitEvent returns the fragments of the next event, which are valid until the next
// call and while entry is.
func (s *Splitter) SplitEvent(entry *wire.Entry) []Fragment {
	s.fragments = s.fragments[:0]
	if entry.Kind == wire.EntryDone {
		s.endToolCall()
		s.Done = entry.Done
		s.StopString = string(s.filter.match)
		return s.fragments
	}
	hasReasoning := false
	for _, delta := range entry.Deltas {
		if delta.Kind == engine.DeltaReasoning {
			hasReasoning = true
			s.addText(KindReasoning, delta.Text)
		}
	}
	if hasReasoning {
		s.ReasoningTokens++
		s.logprobs = nil
	}
	s.lastLogprobs = slices.Clone(entry.Logprobs)
	if len(entry.Logprobs) > 0 && (len(entry.Text) > 0 || len(entry.Deltas) == 0) {
		s.logprobs = append(s.logprobs, s.lastLogprobs)
	}
	if s.addText(KindText, s.filter.releaseText(entry.Text)); s.filter.match != nil {
		return s.fragments // The token's calls follow the stop string.
	}
	for _, delta := range entry.Deltas {
		if delta.Kind == engine.DeltaToolName {
			s.endToolCall()
			s.addFragment(Fragment{Kind: KindToolCall, StartsPart: true, Name: delta.Text})
			s.arguments = argumentsScanner{}
		}
		if delta.Kind == engine.DeltaToolArguments {
			s.addArguments(delta.Text)
		}
	}
	return s.fragments
}

func (s *Splitter) addText(kind Kind, text []byte) {
	switch {
	case len(text) == 0:
	case s.lastKind == KindToolCall && !s.arguments.isComplete():
		s.withheld = append(s.withheld, Fragment{Kind: kind, Text: slices.Clone(text)})
	default:
		s.releaseWithheld()
		s.continuePart(kind, text)
	}
}

// addArguments treats arguments without an open tool call as text, because a call needs a name.
func (s *Splitter) addArguments(text []byte) {
	if s.lastKind != KindToolCall {
		s.addText(KindText, text)
	} else if len(text) > 0 {
		s.arguments.scanText(text)
		s.continuePart(KindToolCall, text)
	}
}

// endToolCall releases all text that precedes the next tool call or the turn's end.
func (s *Splitter) endToolCall() {
	s.addText(KindText, s.filter.releaseRemainder())
	s.releaseWithheld()
}

func (s *Splitter) releaseWithheld() {
	for _, fragment := range s.withheld {
		s.continuePart(fragment.Kind, fragment.Text)
	}
	s.withheld = nil
}

func (s *Splitter) continuePart(kind Kind, text []byte) {
	s.addFragment(Fragment{Kind: kind, StartsPart: kind != s.lastKind, Text: text})
}

func (s *Splitter) addFragment(fragment Fragment) {
	if fragment.StartsPart {
		s.partCount++
	}
	fragment.PartIndex = s.partCount - 1
	if fragment.Kind == KindText {
		fragment.Logprobs, s.logprobs = s.logprobs, nil
	}
	s.lastKind = fragment.Kind
	s.fragments = append(s.fragments, fragment)
}
