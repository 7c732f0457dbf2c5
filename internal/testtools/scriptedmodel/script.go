// Package scriptedmodel writes a tiny Llama model in Hugging Face's format whose output is a fixed
// script, so that tests can run a real server's templates, parsers and grammars without a download.
//
// Its next token depends only on the last one. It reasons in Qwen3's format, writes Text, and makes
// two tool calls in Hermes' format. It writes Document only if a grammar forbids those.
package scriptedmodel

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
)

// EndlessPrompt is a raw prompt whose completion never ends.
const EndlessPrompt = "Count:"

// Schema is the JSON schema of Document.
const Schema = `{"type":"object","properties":{"answer":{"type":"string"}},"required":["answer"],"additionalProperties":false}`

// The tools that the model calls, in this order, and the JSON schema of their arguments.
const (
	FirstTool      = "search"
	SecondTool     = "save"
	ToolParameters = `{"type":"object","properties":{"query":{"type":"string"}},"required":["query"],"additionalProperties":false}`
)

// The parts of the output, without the whitespace around them.
var (
	Reasoning       = strings.TrimSpace(strings.Join(reasoningPieces, ""))
	Text            = strings.TrimSpace(strings.Join(textPieces, ""))
	Document        = strings.Join(documentPieces, "")
	FirstArguments  = strings.Join(firstArgumentPieces, "")
	SecondArguments = strings.Join(secondArgumentPieces, "")
)

//go:embed template.jinja
var chatTemplate string

const endPiece = "<|im_end|>"

// Each piece is one token, and occurs once in the script. Some end inside a character, and
// some resemble the start of a tag.
var (
	controlPieces = []string{"<|im_start|>", endPiece}
	tagPieces     = []string{"<think>", "</think>", "<tool_call>", "</tool_call>"}

	reasoningPieces      = slices.Concat([]string{"\nFirst"}, listWords("r"), []string{" \xe2", "\x82", "\xac", " </", "th", " so", ".\n"})
	textPieces           = slices.Concat([]string{"\n\nThe"}, listWords("t"), []string{" x\xf0\x9f", "\x98\x80\xe6", "\x97\xa5", " a <", "tool", " b", " end", "!\n"})
	firstArgumentPieces  = slices.Concat([]string{`{"query":`, ` "one`}, listWords("a"), []string{"\xc3", "\xa9", ` z"}`})
	secondArgumentPieces = []string{`{"query": "`, "two", ` y"}`}
	documentPieces       = slices.Concat([]string{`{"answer":`, ` "json`}, listWords("j"), []string{` x"}`})
)

func listWords(prefix string) []string {
	words := make([]string, 6)
	for index := range words {
		words[index] = fmt.Sprintf(" %s%d", prefix, index)
	}
	return words
}

// listPaths returns sequences of pieces. Where several continue after one piece, the model prefers the earlier one.
func listPaths() [][]string {
	return [][]string{
		slices.Concat([]string{"\n", "<think>"}, reasoningPieces, []string{"</think>"}, textPieces,
			[]string{"<tool_call>", "\n{\"name\":", ` "` + FirstTool, `", "arguments": `}, firstArgumentPieces, []string{"}\n", "</tool_call>"},
			[]string{"\n<tool_call>\n", `{"name": "`, SecondTool + `",`, ` "arguments": `}, secondArgumentPieces, []string{"}\n</tool_call>", endPiece}),
		slices.Concat([]string{"</think>"}, documentPieces, []string{endPiece}),
		{"</think>", "<tool_call>"},
		{"</tool_call>", endPiece},
		// SGLang's grammar has no spaces after the colons.
		{"\n{\"name\":", `"` + FirstTool + `", "arguments":`, firstArgumentPieces[0]},
		{"\n<tool_call>\n", `{"name":"` + SecondTool + `", "arguments":`, secondArgumentPieces[0]},
		slices.Concat([]string{":"}, listWords("n"), []string{" n0"}),
	}
}
