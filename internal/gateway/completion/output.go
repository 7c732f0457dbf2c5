package completion

import (
	"context"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Part is a run of reasoning, a run of text, or one tool call.
type Part struct {
	Kind Kind
	// Name is the function of a tool call, and Text its arguments.
	Name string
	Text []byte
	// Logprobs joins those of its fragments.
	Logprobs []wire.Logprobs
}

// AppendFragment adds fragment to the last of parts, or to a new one.
func AppendFragment(parts []Part, fragment Fragment) []Part {
	if fragment.StartsPart {
		parts = append(parts, Part{Kind: fragment.Kind, Name: string(fragment.Name)})
	}
	last := &parts[len(parts)-1]
	last.Text = append(last.Text, fragment.Text...)
	last.Logprobs = append(last.Logprobs, fragment.Logprobs...)
	return parts
}

// Output is the result of a finished turn.
type Output struct {
	Summary
	Parts  []Part
	Tokens []uint32
	// Logprobs is empty, or has an element for each of Tokens.
	Logprobs []wire.Logprobs
}

// MeasureLogprobs returns the memory of a token's log probabilities, with their entries in two lists.
func MeasureLogprobs(logprobs wire.Logprobs) int {
	const entrySize = 28 // A list has some unused capacity.
	return cap(logprobs) + 2*entrySize
}

// CollectOutput consumes call, which must deliver a turn from its first event. The result replaces the outputs
// that the request of ctx has been charged for, so a request may read many, and must keep only the last.
func CollectOutput(ctx context.Context, call *api.Call, stop []string) (Output, *api.Error) {
	api.ReleaseOutput(ctx)
	splitter := NewSplitter(stop)
	return splitter.collectOutput(ctx, call)
}

func (s *Splitter) collectOutput(ctx context.Context, call *api.Call) (Output, *api.Error) {
	var output Output
	var refusal *api.Error
	unchargedSize := 0
	err := call.ReadUntil(ctx, func(_ uint64, entry *wire.Entry) bool {
		for _, fragment := range s.SplitEvent(entry) {
			output.Parts = AppendFragment(output.Parts, fragment)
			unchargedSize += 2 * len(fragment.Text) // The result has a copy.
		}
		if entry.Kind == wire.EntryDone {
			output.Summary = s.Summary
			output.State = append([]byte(nil), entry.Done.State...)
			return true
		}
		output.Tokens = append(output.Tokens, entry.Token)
		if len(entry.Logprobs) > 0 {
			output.Logprobs = append(output.Logprobs, s.lastLogprobs)
			unchargedSize += MeasureLogprobs(s.lastLogprobs)
		}
		if unchargedSize += wire.TokenSize; unchargedSize >= api.OutputChargeStep {
			refusal, unchargedSize = api.ChargeOutput(ctx, unchargedSize), 0
		}
		return refusal != nil
	})
	if refusal != nil {
		call.Close()
		return Output{}, refusal
	}
	return output, err
}

// JoinText returns the concatenation of the parts of kind.
func (o *Output) JoinText(kind Kind) string {
	var text []byte
	for _, part := range o.Parts {
		if part.Kind == kind {
			text = append(text, part.Text...)
		}
	}
	return string(text)
}
