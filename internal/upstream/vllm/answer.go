package vllm

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

// answerCheck passes on the chunks of a turn whose model may call tools, and adds what the stream has lost. Many
// parsers never stream text that resembles the start of a call, and some no call. All of them can parse a whole output.
type answerCheck struct {
	*replay
	// output has the turn's tokens, and text that of this request's chunks.
	output []uint32
	text   []byte
	// textStart is the index in output of the last chunk with text, and outputEnd follows the last with any output.
	textStart, outputEnd int
	hasReasoning         bool
	// silent has the tokens that join the next output, so that no continuation starts while a parser withholds text.
	silent upstream.Chunk
}

func (a *answerCheck) addChunk(ctx context.Context, chunk upstream.Chunk, isLast bool) (err error) {
	start := len(a.output)
	a.output, a.hasReasoning = append(a.output, chunk.Tokens...), a.hasReasoning || slices.ContainsFunc(chunk.Deltas, isReasoning)
	switch {
	case a.gate.hasToolCall || chat.HasToolCall(chunk):
	case isLast:
		err = a.completeEnd(ctx, &chunk, start)
	case !chunk.HasOutput():
		a.silent.Append(chunk)
		a.gate.reportProgress()
		return nil
	case len(chunk.Text) > 0 && len(a.text) == 0 && len(a.silent.Tokens) > 0:
		err = a.completeStart(ctx, &chunk)
	}
	if err != nil {
		return err
	}
	if a.outputEnd = len(a.output); len(chunk.Text) > 0 {
		a.text, a.textStart = append(a.text, chunk.Text...), start
	}
	if len(a.silent.Tokens) > 0 {
		a.silent.Append(chunk)
		chunk, a.silent = a.silent, upstream.Chunk{}
	}
	a.gate.addChunk(chunk, isLast)
	return nil
}

func isReasoning(delta engine.Delta) bool { return delta.Kind == engine.DeltaReasoning }

// isDelivered reports whether text ends with all that the tokens of output from start to end spell.
// It saves most turns the parsing of their whole output, for which the server must get the prompt again.
func (a *answerCheck) isDelivered(ctx context.Context, start, end int, text []byte) (bool, error) {
	spellings, err := a.speller.SpellTokens(ctx, a.output[:start], a.output[start:end])
	isReasoningEnd := func(spelling []byte) bool { return string(spelling) == "</think>" }
	spelled := slices.Concat(slices.DeleteFunc(spellings, isReasoningEnd)...)
	return strings.HasSuffix(strings.TrimSpace(string(text)), strings.TrimSpace(string(spelled))), err
}

// completeStart restores the start of an answer, which some parsers drop once it no longer resembles a call.
func (a *answerCheck) completeStart(ctx context.Context, chunk *upstream.Chunk) error {
	if isDelivered, err := a.isDelivered(ctx, a.outputEnd, len(a.output), chunk.Text); isDelivered || err != nil {
		return err
	}
	rest, err := a.parseRest(ctx, "", "length")
	if strings.HasSuffix(string(rest.Text), string(chunk.Text)) {
		chunk.Text = rest.Text
	}
	return err
}

// completeEnd adds what the turn still lacks to its last chunk, whose tokens start at index start of output.
func (a *answerCheck) completeEnd(ctx context.Context, chunk *upstream.Chunk, start int) error {
	text, end, finishReason := slices.Concat(a.text, chunk.Text), len(a.output), "length"
	if chunk.Finish != engine.FinishNone {
		end, finishReason = max(end-1, start), "stop"
	}
	checkStart := a.textStart
	if len(a.text) == 0 {
		checkStart = a.outputEnd
	}
	isEarlierTextLast := len(text) == 0 && len(a.request.Tokens) > a.request.OutputStart
	if isDelivered, err := a.isDelivered(ctx, checkStart, end, text); isDelivered && !isEarlierTextLast || err != nil {
		return err
	}
	rest, err := a.parseRest(ctx, string(text), finishReason)
	if chunk.Text = append(chunk.Text, rest.Text...); chunk.Finish != engine.FinishNone { // A parser may complete a call that is cut off.
		chunk.Deltas = append(chunk.Deltas, rest.Deltas...)
	}
	return err
}

// parseRest returns the calls of the whole output, and its text after that of an earlier request and delivered.
func (a *answerCheck) parseRest(ctx context.Context, delivered, finishReason string) (rest upstream.Chunk, err error) {
	if earlier := a.request.Tokens[a.request.OutputStart:]; len(earlier) > 0 {
		if rest, err = a.parseOutput(ctx, earlier, "length"); err != nil {
			return upstream.Chunk{}, err
		}
		withheld, err := a.findWithheldText(ctx)
		if err != nil {
			return upstream.Chunk{}, err
		}
		delivered = strings.TrimSuffix(string(rest.Text), withheld) + delivered
	}
	rest, err = a.parseOutput(ctx, a.output, finishReason)
	if a.hasReasoning && !slices.ContainsFunc(rest.Deltas, isReasoning) { // Some parsers take reasoning without its end tag for the answer.
		return upstream.Chunk{}, err
	}
	// The two methods can differ in the whitespace that they strip.
	text, isExtended := strings.CutPrefix(strings.TrimLeftFunc(string(rest.Text), unicode.IsSpace), strings.TrimLeftFunc(delivered, unicode.IsSpace))
	if rest.Text = nil; isExtended {
		rest.Text = []byte(text)
	}
	rest.Deltas = slices.DeleteFunc(rest.Deltas, isReasoning)
	if a.request.Parameters.SingleToolCall {
		rest.Deltas = chat.CutAfterFirstCall(rest.Deltas)
	}
	return rest, err
}

// findWithheldText returns the end of the request's last token, if the parser has released only its start.
func (a *answerCheck) findWithheldText(ctx context.Context) (string, error) {
	end := len(a.request.Tokens)
	step, err := a.runStep(ctx, end-1, end, nil)
	if err != nil || len(step.Text) == 0 {
		return "", err
	}
	spellings, err := a.speller.SpellTokens(ctx, nil, step.Tokens)
	if withheld, isStart := bytes.CutPrefix(slices.Concat(spellings...), step.Text); isStart {
		return string(withheld), err
	}
	return "", err
}

func (a *answerCheck) parseOutput(ctx context.Context, output []uint32, finishReason string) (upstream.Chunk, error) {
	var response struct {
		Choices []struct {
			Message chat.Delta `json:"message"`
		} `json:"choices"`
	}
	err := a.client.PostJSON(ctx, chatDerenderPath, chat.Object{
		"model": a.request.Model, "chat_request": a.plan.chatRequest,
		"prompt_token_ids": a.request.Tokens[:a.request.OutputStart], "generate_response": newTokenChunk(output, finishReason),
	}, &response)
	if err != nil || len(response.Choices) == 0 {
		return upstream.Chunk{}, err
	}
	return response.Choices[0].Message.ConvertToChunk(), nil
}
