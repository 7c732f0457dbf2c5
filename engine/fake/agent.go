package fake

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake/internal/jsonsample"
)

// The lengths of the parts of a turn of AgentModel, in tokens. Reasoning and an answer
// in words have up to three times their minimum, so a turn has fewer than 200 tokens.
const (
	minReasoningTokens = 8
	minAnswerTokens    = 32
	minJSONTokens      = 12
	maxJSONTokens      = 80
)

// parallelKeyword in the last input makes AgentModel call two tools.
const parallelKeyword = "parallel"

// loopInstruction in a tool's description makes AgentModel call that tool in every turn, until
// a result has loopEnd. It pauses to answer an input that matches summaryRequestPattern.
const (
	loopEnd         = "LOOP_DONE"
	loopInstruction = "until it returns " + loopEnd
)

var summaryRequestPattern = regexp.MustCompile(`(?i)summarize this|(create|write) a (\w+ )?summary`)

// plannedToken is the output of one token of AgentModel.
type plannedToken struct {
	// kind is zero for the answer's text.
	kind engine.DeltaKind
	// text is empty if it is the token's word.
	text   string
	finish engine.Finish
}

// describeToken sets the output of event, whose Token is sampled and whose Text is empty.
func (p plannedToken) describeToken(event *engine.Event) {
	event.Finish = p.finish
	if p.text == "" {
		event.Text = AppendText(event.Text, event.Token)
	} else {
		// Through these letters, JSON depends on the blocks after a restore too.
		letter := string(rune('a' + event.Token%26))
		event.Text = append(event.Text, strings.ReplaceAll(p.text, string(rune(jsonsample.Wildcard)), letter)...)
	}
	if p.kind != 0 {
		event.Deltas = append(event.Deltas, engine.Delta{Kind: p.kind, Text: event.Text})
		event.Text = event.Text[:0]
	}
}

// planTurn returns the output of a whole turn. It depends only on its arguments, so
// any node can compute it again.
func planTurn(options agentOptions, promptTokens []uint32, firstToken uint32) []plannedToken {
	random := rand.New(rand.NewPCG(uint64(firstToken), 0))
	var plan []plannedToken
	if options.hasReasoning {
		plan = planWords(random, engine.DeltaReasoning, minReasoningTokens)
	}
	finish := engine.FinishStop
	switch tools := selectCalledTools(options, decodePrompt(promptTokens)); {
	case len(tools) > 0:
		finish = engine.FinishToolCalls
		for _, tool := range tools {
			plan = append(plan, plannedToken{kind: engine.DeltaToolName, text: tool.name})
			plan = append(plan, planJSON(engine.DeltaToolArguments, tool.schema.GenerateText(random.Uint64()))...)
		}
	case options.schema != nil:
		plan = append(plan, planJSON(0, options.schema.GenerateText(random.Uint64()))...)
	default:
		plan = append(plan, planWords(random, 0, minAnswerTokens)...)
	}
	plan[len(plan)-1].finish = finish
	return plan
}

func selectCalledTools(options agentOptions, promptText []byte) []agentTool {
	resultMarker := []byte(markerStart + segmentToolResult + markerEnd)
	tools, lastSegment := options.tools, findLastSegment(promptText)
	loopIndex := slices.IndexFunc(tools, func(tool agentTool) bool { return tool.isLoop })
	switch {
	case loopIndex >= 0 && !options.isCallRequired:
		_, sinceFirstResult, _ := bytes.Cut(promptText, resultMarker)
		if bytes.Contains(sinceFirstResult, []byte(loopEnd)) || summaryRequestPattern.Match(lastSegment) {
			return nil
		}
		return tools[loopIndex : loopIndex+1]
	case len(tools) == 0 || bytes.HasPrefix(lastSegment, resultMarker) && !options.isCallRequired:
		return nil
	case options.allowsParallelCalls && bytes.Contains(bytes.ToLower(lastSegment), []byte(parallelKeyword)):
		return []agentTool{tools[0], tools[1%len(tools)]}
	default:
		// Agents list their plainest tool first. A later one may start work that never ends.
		return tools[:1]
	}
}

// decodePrompt returns the text of a prompt, without the marker that opens the answer.
func decodePrompt(promptTokens []uint32) []byte {
	text, _ := binary.Append(nil, binary.LittleEndian, promptTokens) // A slice of integers cannot fail.
	return bytes.TrimSuffix(bytes.TrimRight(text, "\x00"), []byte(markerStart+engine.RoleAssistant+markerEnd))
}

// findLastSegment returns the last message of a prompt, from its marker on. It returns
// all the text of a prompt without markers.
func findLastSegment(text []byte) []byte {
	for end := len(text); ; {
		end = bytes.LastIndex(text[:end], []byte(markerStart))
		if end < 0 || !bytes.HasPrefix(text[end:], []byte(markerStart+"|")) {
			return text[max(end, 0):]
		}
	}
}

func planWords(random *rand.Rand, kind engine.DeltaKind, minCount int) []plannedToken {
	return slices.Repeat([]plannedToken{{kind: kind}}, minCount+random.IntN(2*minCount))
}

// planJSON splits text between characters. It pads a short text with spaces.
func planJSON(kind engine.DeltaKind, text []byte) []plannedToken {
	characters := bytes.Runes(text)
	paddingIndex := 0
	if characters[0] == '{' {
		paddingIndex = 1
	}
	characters = slices.Insert(characters, paddingIndex, slices.Repeat([]rune{' '}, max(minJSONTokens-len(characters), 0))...)
	plan := make([]plannedToken, min(max(len(characters)/tokenSize, minJSONTokens), maxJSONTokens))
	for index := range plan {
		part := characters[index*len(characters)/len(plan) : (index+1)*len(characters)/len(plan)]
		plan[index] = plannedToken{kind: kind, text: string(part)}
	}
	return plan
}
