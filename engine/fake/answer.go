package fake

import (
	"github.com/caldera-inference/tandem/engine"
)

// PredictAnswer returns the whole answer of AgentModel to the first turn of a session,
// on an engine with blockSize. It ignores input.Model. The tool calls have no IDs.
func PredictAnswer(input engine.Input, seed uint64, blockSize int) (engine.Message, error) {
	answer := engine.Message{Role: engine.RoleAssistant}
	options, err := newAgentOptions(input.Parameters)
	if err != nil {
		return answer, err
	}
	input.Model = AgentModel
	promptTokens, err := RenderInput(input)
	if err != nil {
		return answer, err
	}
	verifier := NewVerifier(AgentModel, seed, blockSize)
	verifier.AppendTokens(promptTokens)
	for _, planned := range planTurn(options, promptTokens, verifier.PredictToken()) {
		event := engine.Event{Token: verifier.sampleToken()}
		verifier.appendToken(event.Token)
		planned.describeToken(&event)
		appendEvent(&answer, event)
	}
	return answer, nil
}

func appendEvent(answer *engine.Message, event engine.Event) {
	answer.Tokens = append(answer.Tokens, event.Token)
	answer.Text += string(event.Text)
	for _, delta := range event.Deltas {
		switch delta.Kind {
		case engine.DeltaReasoning:
			answer.Reasoning += string(delta.Text)
		case engine.DeltaToolName:
			answer.ToolCalls = append(answer.ToolCalls, engine.ToolCall{Name: string(delta.Text)})
		case engine.DeltaToolArguments:
			answer.ToolCalls[len(answer.ToolCalls)-1].Arguments += string(delta.Text)
		}
	}
}
