package openai

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A chunk with a choice is chunkPrefix, choicePrefix, a delta and a suffix.
const (
	choicePrefix     = `"choices":[{"index":0,"delta":`
	unfinishedSuffix = `,"finish_reason":null}]}` + "\n\n"
)

// chatEncoder is the api.Encoder of a streamed chat completion.
type chatEncoder struct {
	// chunkPrefix is the start of each chunk, through the comma after its identity.
	chunkPrefix  string
	filter       stopFilter
	includeUsage bool
}

func newChatEncoder(identity chatIdentity, options turnOptions) *chatEncoder {
	identity.Object = "chat.completion.chunk"
	prefix := appendJSON([]byte("data: "), identity)
	prefix[len(prefix)-1] = ','
	return &chatEncoder{string(prefix), newStopFilter(options.stop), options.includeUsage}
}

func (e *chatEncoder) AppendBegin(buffer []byte) []byte {
	return append(append(buffer, e.chunkPrefix...), choicePrefix+`{"role":"assistant","content":""}`+unfinishedSuffix...)
}

func (e *chatEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	if text := e.filter.releaseText(entry); len(text) > 0 {
		buffer = append(append(buffer, e.chunkPrefix...), choicePrefix+`{"content":`...)
		buffer = append(api.AppendJSONString(buffer, text), "}"+unfinishedSuffix...)
	}
	if entry.Kind != wire.EntryDone {
		return buffer
	}
	if entry.Done.Reason == wire.FinishCancelled {
		return e.AppendError(buffer, errCancelled)
	}
	buffer = fmt.Appendf(buffer, `%s%s{},"finish_reason":"%s"}]}`+"\n\n", e.chunkPrefix, choicePrefix, entry.Done.Reason)
	if e.includeUsage {
		buffer = fmt.Appendf(buffer, `%s"choices":[],"usage":%s}`+"\n\n", e.chunkPrefix, appendJSON(nil, newChatUsage(entry.Done)))
	}
	return append(buffer, "data: [DONE]\n\n"...)
}

func (e *chatEncoder) AppendError(buffer []byte, err *api.Error) []byte {
	return appendErrorEvent(buffer, err, 0)
}
