package completion

import (
	"math"
	"slices"
	"strconv"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// The limits of n and of a bias are OpenAI's, and that of logit_bias is vLLM's. vLLM masks at most 128
// tokens for min_tokens, which include the model's own end tokens.
const (
	maxChoiceCount    = 128
	maxBias           = 100
	maxBiasCount      = 1024
	maxStopTokenCount = 64
)

// ReadTokenID reads an element of an array of token IDs.
func ReadTokenID(element jsonbody.Value) uint32 {
	id := element.Require().GetInt()
	if id < 0 || id > math.MaxUint32 {
		element.RecordRefusal("is not the ID of a token, got %s", element)
	}
	return uint32(id)
}

func readCount(field jsonbody.Value, minimum, maximum int64) int {
	if field.IsNull() || field.IsArray() && field.IsEmpty() { // See CheckUnreadOptions.
		return 0
	}
	count := field.GetInt()
	if count < minimum || count > maximum {
		field.RecordRefusal("must be from %d to %d, got %d", minimum, maximum, count)
		return 0
	}
	return int(count)
}

// ReadChoiceOptions reads the options that only chat and text completions have.
func (o *Options) ReadChoiceOptions(body *jsonbody.Object) {
	o.ChoiceCount = readCount(body.GetField("n"), 1, maxChoiceCount)
	o.ReturnsTokens = body.GetField("return_token_ids").GetBool()
}

// ReadTokenOptions reads the sampling options that refer to single tokens. It must follow ReadTokenLimit.
func (o *Options) ReadTokenOptions(body *jsonbody.Object) {
	o.readLogitBias(body.GetField("logit_bias"))

	parameters := &o.Parameters
	minimum := body.GetField("min_tokens")
	parameters.MinTokens = readCount(minimum, 0, math.MaxInt32)
	if o.MaxTokens != 0 && uint64(parameters.MinTokens) > o.MaxTokens {
		minimum.RecordRefusal("must be at most the token limit %d, got %d", o.MaxTokens, parameters.MinTokens)
	}
	stopTokens := body.GetField("stop_token_ids")
	for element := range stopTokens.ListElements("an array of token IDs") {
		if id := ReadTokenID(element); !slices.Contains(parameters.StopTokens, id) {
			parameters.StopTokens = append(parameters.StopTokens, id)
		}
		if len(parameters.StopTokens) > maxStopTokenCount {
			stopTokens.RecordRefusal("must have at most %d token IDs", maxStopTokenCount)
		}
	}
}

// readLogitBias clamps a bias to its range, as vLLM does.
func (o *Options) readLogitBias(field jsonbody.Value) {
	if field.IsEmpty() {
		return
	}
	biases := map[uint32]float64{}
	for name, bias := range field.GetObject().ListUnreadFields() {
		id, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			field.RecordRefusal("must have token IDs as its keys, got %.64q", name)
		}
		biases[uint32(id)] = min(max(bias.Require().GetNumber(-math.MaxFloat64, math.MaxFloat64), -maxBias), maxBias)
		if len(biases) > maxBiasCount {
			field.RecordRefusal("must have at most %d token IDs", maxBiasCount)
		}
	}
	o.Parameters.LogitBias = biases
}

// RequestLogprobs asks for log probabilities, with the number of alternatives in countField.
func (o *Options) RequestLogprobs(countField jsonbody.Value) {
	o.Parameters.Logprobs = new(readCount(countField, 0, engine.MaxTopLogprobs))
}

// checkFeatures refuses the first option that a node of model would not apply.
func (p *Plan) checkFeatures(model api.Model) *api.Error {
	missing := p.Parameters.GetFeatures() &^ model.Features
	if model.Name != "" && missing != 0 {
		return api.NewFieldError(missing.ListNames()[0], "is not supported by the engine of a node of model %q", model.Name)
	}
	return nil
}
