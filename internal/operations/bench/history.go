package bench

import (
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// history is a conversation as a client of the OpenAI-compatible APIs keeps it.
type history struct {
	exchanges []*exchange
	// lastInput is what the engine received for the previous request.
	lastInput string
}

// exchange is one turn of a history.
type exchange struct {
	messages []message
	output   []byte
	// responseID and verifier continue the turn through previous_response_id.
	responseID string
	verifier   *fake.Verifier
}

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

// beginTurn discards the turns that plan branches from, and appends its input.
func (h *history) beginTurn(system workload.Text, plan workload.Turn) {
	var messages []message
	if plan.HistoryLength == 0 && system.TokenCount > 0 {
		messages = append(messages, message{"system", system.Generate()})
	}
	messages = append(messages, message{"user", plan.Input.Generate()})
	h.exchanges = append(h.exchanges[:plan.HistoryLength], &exchange{messages: messages})
}

func (h *history) getLatest() *exchange { return h.exchanges[len(h.exchanges)-1] }

func (h *history) listMessages() (messages []message) {
	for _, exchange := range h.exchanges {
		messages = append(messages, exchange.messages...)
		if len(exchange.output) > 0 {
			messages = append(messages, message{"assistant", string(exchange.output)})
		}
	}
	return messages
}

// renderInput applies the fake models' prompt template to texts that need no
// escaping. repeatedBytes is the length of the prefix shared with the previous input.
func (h *history) renderInput(messages []message) (input string, repeatedBytes int) {
	var rendered []byte
	for _, message := range messages {
		rendered = append(rendered, "\n<|"+message.Role+"|>\n"...)
		rendered = append(rendered, message.Content...)
	}
	input = string(append(rendered, "\n<|assistant|>\n"...))
	for repeatedBytes < min(len(input), len(h.lastInput)) && input[repeatedBytes] == h.lastInput[repeatedBytes] {
		repeatedBytes++
	}
	h.lastInput = input
	return input, repeatedBytes
}
