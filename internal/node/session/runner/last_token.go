package runner

import (
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A turn's done event bills it, so a turn that runs ahead of its claim stops before its last token. That token is in
// no log, so a successor generates it again.

// CanWithholdLastToken reports whether WithholdLastToken can tell the running turn's last token, and loses only its blocks.
func (r *Runner) CanWithholdLastToken() bool {
	return !r.log.HasStopStrings() && !r.services.Settings.HasSnapshots()
}

// WithholdLastToken keeps output for ReleaseLastToken, and reports true, if it would end the turn.
func (r *Runner) WithholdLastToken(output *generation.Output) bool {
	isLast := output.Finish != engine.FinishNone || r.log.CountRemainingTokens() <= 1+len(output.Preceding)
	if output.Kind != engine.EventToken || !r.IsOpen() || !isLast || !r.CanWithholdLastToken() {
		return false
	}
	token := &engine.Event{Token: output.Token, Text: slices.Clone(output.Text), State: slices.Clone(output.State), Finish: output.Finish}
	token.Preceding, token.PrefilledTokens = output.Preceding, output.PrefilledTokens
	for _, delta := range output.Deltas {
		token.Deltas = append(token.Deltas, engine.Delta{Kind: delta.Kind, Text: slices.Clone(delta.Text)})
	}
	token.Logprobs = wire.EncodeLogprobs(output.Logprobs).Decode(nil)
	r.services.Index.DiscardBlocks(output.Blocks...)
	r.CloseSequence()
	r.sequence, r.lastToken = nil, token
	return true
}

// ReleaseLastToken ends the turn if a token is withheld, and reports whether it has.
func (r *Runner) ReleaseLastToken() bool {
	token := r.lastToken
	if token == nil {
		return false
	}
	return r.finishAfterToken(r.appendTokens(token)) == OutcomeFinished
}
