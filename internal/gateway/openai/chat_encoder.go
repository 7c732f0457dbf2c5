package openai

import (
	"fmt"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A chunk with a choice is chunkPrefix, choicePrefix, the content and a suffix.
const (
	choicePrefix     = `"choices":[{"index":0,`
	unfinishedSuffix = `,"finish_reason":null}]}` + "\n\n"
)

// chunkEncoder is the part that the encoders of chat and text completions share.
type chunkEncoder struct {
	// chunkPrefix is the start of each chunk, through the comma after its identity.
	chunkPrefix  string
	splitter     completion.Splitter
	includeUsage bool
}

func newChunkEncoder(identity identity, stop []string, includeUsage bool) chunkEncoder {
	prefix := jsonbody.Append([]byte("data: "), identity)
	prefix[len(prefix)-1] = ','
	return chunkEncoder{chunkPrefix: string(prefix), splitter: completion.NewSplitter(stop), includeUsage: includeUsage}
}

// appendChoice appends the start of a chunk, through content.
func (e *chunkEncoder) appendChoice(buffer []byte, content string) []byte {
	return append(append(append(buffer, e.chunkPrefix...), choicePrefix...), content...)
}

// appendEnd appends the chunks of the done event. emptyContent is the content of a
// choice that has none.
func (e *chunkEncoder) appendEnd(buffer []byte, emptyContent string) []byte {
	if e.splitter.Reason == wire.FinishCancelled {
		return e.AppendError(buffer, completion.ErrCancelled)
	}
	buffer = fmt.Appendf(e.appendChoice(buffer, emptyContent), `,"finish_reason":"%s"}]}`+"\n\n", e.splitter.Reason)
	if e.includeUsage {
		buffer = append(append(buffer, e.chunkPrefix...), `"choices":[],"usage":`...)
		buffer = append(jsonbody.Append(buffer, newCompletionUsage(e.splitter.Summary)), "}\n\n"...)
	}
	return append(buffer, "data: [DONE]\n\n"...)
}

// AppendError appends an event without a name, because old SDKs skip named events.
func (*chunkEncoder) AppendError(buffer []byte, err *api.Error) []byte {
	return append(appendErrorBody(err, append(buffer, "data: "...)), "\n\n"...)
}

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
	return e.appendChoice(buffer, `"delta":{"role":"assistant","content":""}`+unfinishedSuffix)
}

func (e *chatEncoder) AppendKeepAlive(buffer []byte) []byte {
	return e.appendChoice(buffer, `"delta":{}`+unfinishedSuffix)
}

func (e *chatEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	for _, fragment := range e.splitter.SplitEvent(entry) {
		switch fragment.Kind {
		case completion.KindReasoning:
			buffer = api.AppendJSONString(e.appendChoice(buffer, `"delta":{"reasoning_content":`), fragment.Text)
		case completion.KindToolCall:
			buffer = e.appendToolCall(e.appendChoice(buffer, `"delta":{"tool_calls":`), fragment)
		default:
			buffer = api.AppendJSONString(e.appendChoice(buffer, `"delta":{"content":`), fragment.Text)
		}
		buffer = append(buffer, "}"+unfinishedSuffix...)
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
