package vllm

import (
	"context"

	"github.com/go-json-experiment/json"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

// grammarScope is the part of a turn that a grammar constrains. Each includes the one before it.
type grammarScope uint8

const (
	grammarNone grammarScope = iota
	grammarToolCalls
	grammarAnswer
	grammarAll
)

func findGrammarScope(p *plan) grammarScope {
	encoded := p.SamplingOptions["structured_outputs"]
	if encoded.Kind() != '{' {
		return grammarNone
	}
	var outputs struct {
		StructuralTag string `json:"structural_tag"`
	}
	var tag struct {
		Format struct {
			Type       string `json:"type"`
			AtLeastOne bool   `json:"at_least_one"`
		} `json:"format"`
	}
	isTag := json.Unmarshal(encoded, &outputs, chat.JSONOptions...) == nil && json.Unmarshal([]byte(outputs.StructuralTag), &tag, chat.JSONOptions...) == nil
	switch {
	case isTag && tag.Format.Type == "triggered_tags" && !tag.Format.AtLeastOne:
		return grammarToolCalls // It permits any text before a call, so it can start again there.
	case p.IsReasoningEnded:
		return grammarAll
	default:
		return grammarAnswer
	}
}

// gate passes on a turn's chunks, and holds those from the start of its grammar.
type gate struct {
	emit        func(upstream.Chunk)
	grammar     grammarScope
	hasToolCall bool
	isHolding   bool
	// undecided chunks may have entered the grammar, because the parsers withhold its first tokens.
	// Only later output that is outside the grammar shows that they have not.
	undecided []upstream.Chunk
}

func (g *gate) addChunk(chunk upstream.Chunk, isLast bool) {
	if g.hasToolCall = g.hasToolCall || chat.HasToolCall(chunk); g.hasToolCall {
		chunk.State = []byte{1}
		if chunk.Finish == engine.FinishStop {
			chunk.Finish = engine.FinishToolCalls
		}
	}
	if g.grammar == grammarNone && !g.isHolding {
		g.emit(chunk)
		return
	}
	g.isHolding = g.isHolding || isLast || g.hasToolCall || g.grammar == grammarAll || g.grammar == grammarAnswer && len(chunk.Text) > 0
	switch {
	case g.isHolding:
		g.undecided = append(g.undecided, chunk)
		g.releaseUndecided()
	case chunk.HasOutput():
		g.releaseUndecided()
		g.undecided = append(g.undecided, chunk)
	default:
		g.undecided = append(g.undecided, chunk)
		g.reportProgress()
	}
}

// passChunk is addChunk in the form of answerCheck.addChunk.
func (g *gate) passChunk(_ context.Context, chunk upstream.Chunk, isLast bool) error {
	g.addChunk(chunk, isLast)
	return nil
}

func (g *gate) releaseUndecided() {
	for _, chunk := range g.undecided {
		chunk.IsHeld = g.isHolding
		g.emit(chunk)
	}
	g.undecided = nil
}

func (g *gate) reportProgress() { g.emit(upstream.Chunk{}) }
