package openai

import (
	"fmt"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// chatEncoder is the api.Encoder of a streamed chat completion.
type chatEncoder struct {
	chunkEncoder
	callIDs   completion.CallIDs
	callCount int64
	toolTypes map[string]completion.ToolType
	// customInput is set during a call of a custom tool.
	customInput *completion.CustomInputDecoder
}

func (e *chatEncoder) AppendBegin(buffer []byte) []byte {
	buffer = e.appendChoice(buffer, `"delta":{"role":"assistant","content":""}`+unfinishedChoiceEnd)
	return append(e.details.appendPromptTokens(buffer), chunkEnd...)
}

func (e *chatEncoder) AppendKeepAlive(buffer []byte) []byte {
	return e.appendChoice(buffer, `"delta":{}`+unfinishedSuffix)
}

func (e *chatEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	fragments := e.splitter.SplitEvent(entry)
	for index, fragment := range fragments {
		switch fragment.Kind {
		case completion.KindReasoning:
			buffer = api.AppendJSONString(e.appendChoice(buffer, `"delta":{"reasoning_content":`), fragment.Text)
		case completion.KindToolCall:
			buffer = e.appendToolCall(e.appendChoice(buffer, `"delta":{"tool_calls":`), fragment)
		default:
			buffer = api.AppendJSONString(e.appendChoice(buffer, `"delta":{"content":`), fragment.Text)
		}
		if e.hasDetails(entry) && index == len(fragments)-1 {
			return e.details.appendDetails(append(buffer, '}'), entry)
		}
		buffer = append(buffer, "}"+unfinishedSuffix...)
	}
	if e.hasDetails(entry) {
		return e.details.appendDetails(e.appendChoice(buffer, `"delta":{}`), entry)
	}
	if entry.Kind == wire.EntryDone {
		return e.appendEnd(buffer, `"delta":{}`)
	}
	return buffer
}

func (e *chatEncoder) appendToolCall(buffer []byte, fragment completion.Fragment) []byte {
	if fragment.StartsPart {
		e.callCount++
		e.customInput = nil
		if e.toolTypes[string(fragment.Name)] == completion.ToolCustom {
			e.customInput = &completion.CustomInputDecoder{}
		}
	}
	callType, textKey, text := "function", `"arguments":`, fragment.Text
	if e.customInput != nil {
		callType, textKey, text = "custom", `"input":`, e.customInput.DecodeFragment(text)
	}
	buffer = strconv.AppendInt(append(buffer, `[{"index":`...), e.callCount-1, 10)
	if fragment.StartsPart {
		buffer = fmt.Appendf(buffer, `,"id":"%s","type":"%s","%[2]s":{"name":`, e.callIDs.FormatID(callPrefix, fragment.PartIndex), callType)
		buffer = append(api.AppendJSONString(buffer, fragment.Name), ',')
	} else {
		buffer = append(append(append(buffer, `,"`...), callType...), `":{`...)
	}
	return append(api.AppendJSONString(append(buffer, textKey...), text), "}}]"...)
}
