package prompt

import (
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

// extractReasoning moves reasoning that a client resent inside an answer's Text to its
// Reasoning. Templates do that themselves, but cannot find the tags in escaped text.
func extractReasoning(answer engine.Message) engine.Message {
	if answer.Role != engine.RoleAssistant || answer.Reasoning != "" {
		return answer
	}
	reasoning, text, isFound := strings.Cut(answer.Text, vocabulary.ReasoningEnd)
	if isFound {
		answer.Reasoning = strings.TrimSpace(strings.TrimPrefix(strings.TrimSpace(reasoning), vocabulary.ReasoningStart))
		answer.Text = strings.TrimLeft(text, "\n")
	}
	return answer
}

// closeReasoning makes a rendered prompt end with empty reasoning, also if its template
// ignores enable_thinking.
func closeReasoning(rendered string) string {
	const emptyReasoning = vocabulary.ReasoningStart + "\n\n" + vocabulary.ReasoningEnd + "\n\n"
	trimmed := strings.TrimRight(rendered, " \n")
	if strings.HasSuffix(trimmed, vocabulary.ReasoningEnd) {
		return rendered
	}
	if header, isStarted := strings.CutSuffix(trimmed, vocabulary.ReasoningStart); isStarted {
		return header + emptyReasoning
	}
	return rendered + emptyReasoning
}
