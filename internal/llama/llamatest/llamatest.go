// Package llamatest has fixtures for the tests of the llama.cpp engine.
package llamatest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

// GetInstalledPath returns the path of a file in the directory that .ci/checks/llama
// prepares. It skips the test if TANDEM_TEST_LLAMA does not name that directory.
func GetInstalledPath(t testing.TB, relativePath string) string {
	t.Helper()
	directory := os.Getenv("TANDEM_TEST_LLAMA")
	if directory == "" {
		t.Skip("needs llama.cpp; run .ci/run llama")
	}
	return filepath.Join(directory, relativePath)
}

// The models that .ci/checks/llama writes.
const (
	TrainedModel     = "smollm2"
	RandomModel      = "random-1"
	OtherRandomModel = "random-2"
)

// GetModelPath returns the GGUF file of the model name, as GetInstalledPath does.
func GetModelPath(t testing.TB, name string) string {
	t.Helper()
	return GetInstalledPath(t, "models/"+name+".gguf")
}

// NewVocabulary returns a vocabulary that needs no library. Tokens 0 to 255 are the
// bytes. The others are ChatML's control tokens, Qwen's tags, and texts, which
// Tokenize never returns.
func NewVocabulary(texts ...string) *vocabulary.Vocabulary {
	var tokens []vocabulary.Token
	for value := range 256 {
		tokens = append(tokens, vocabulary.Token{Text: string([]byte{byte(value)})})
	}
	tokens = append(tokens, vocabulary.Token{Text: "<|im_start|>", IsControl: true}, vocabulary.Token{Text: "<|im_end|>", IsControl: true, IsEnd: true})
	for _, tag := range []string{"<think>", "</think>", "<tool_call>", "</tool_call>", "<tool_response>", "</tool_response>"} {
		tokens = append(tokens, vocabulary.Token{Text: tag, IsAdded: true})
	}
	for _, text := range texts {
		tokens = append(tokens, vocabulary.Token{Text: text})
	}
	tokenize := func(text string) []uint32 {
		var ids []uint32
		for text != "" {
			id := slices.IndexFunc(tokens, func(token vocabulary.Token) bool { return token.IsAdded && strings.HasPrefix(text, token.Text) })
			if id < 0 {
				id = int(text[0])
			}
			ids = append(ids, uint32(id))
			text = text[len(tokens[id].Text):]
		}
		return ids
	}
	return &vocabulary.Vocabulary{Tokens: tokens, BeginID: 256, EndID: 257, Tokenize: tokenize}
}
