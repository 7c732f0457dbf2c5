package demo

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/client"
)

// storyOpening is a text that base models and chat models both continue.
const storyOpening = "The Lighthouse Keeper\n\nChapter One\n\nFor thirty years, Martha had climbed the stairs of the lighthouse " +
	"every evening to light the lamp. On the night of the great storm, the lamp went out, and"

// newRequest returns the request for a node that serves models.
func newRequest(models []string) client.CreateRequest {
	if slices.Contains(models, "fake") {
		prompt := strings.Repeat("An agent's long context, which takes time to compute again. ", 256)
		return client.CreateRequest{Model: "fake", Prompt: prompt, MaxTokens: tokenCount, Seed: 1}
	}
	options := client.Options{Temperature: new(0.7), MinP: 0.1, RepetitionPenalty: new(1.1)}
	return client.CreateRequest{Model: models[0], Prompt: storyOpening, MaxTokens: tokenCount, Seed: 1, Options: options}
}
