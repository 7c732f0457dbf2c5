package openai

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// savedResponse holds everything about a response that never changes, apart from its
// input items.
type savedResponse struct {
	turn     completion.TurnID
	callIDs  completion.CallIDs
	metadata responseMetadata
	large    largeOptions
	// summary is set with responseMetadata.StartsWithSummary, if the source was read.
	summary string
}

// responseMetadata is the content of the turn's Metadata, in JSON.
type responseMetadata struct {
	Options smallOptions `json:"options"`
	// InputHash is that of completion.CallIDs.
	InputHash uint64 `json:"input_hash"`
	completion.CallForms
	// IsCompaction reports that the output is presented as one compaction item.
	IsCompaction bool `json:"is_compaction,omitempty"`
	// IsPrewarm reports that the turn only fills the cache, so the response has no output.
	IsPrewarm bool `json:"is_prewarm,omitempty"`
	// StartsWithSummary reports that the last input item, a summary, is also the first output item.
	StartsWithSummary bool `json:"starts_with_summary,omitempty"`
	// HasSummary reports that the reasoning is presented as its own summary.
	HasSummary bool `json:"has_summary,omitempty"`
	// Tier is the one that the turn has got.
	Tier wire.Tier `json:"tier,omitempty"`
	// TopLogprobs is the number of alternatives of each token.
	TopLogprobs int `json:"top_logprobs,omitempty"`
	// OptionsHash covers the instructions, the tools, the engine's parameters and the number of images.
	OptionsHash uint64 `json:"options_hash"`
	// RequestHash is the completion.HashRequest of a request with an idempotency key.
	RequestHash uint64 `json:"request_hash,omitempty"`
	// ConversationPrefix describes the items of Options.Conversation that the input has.
	ConversationPrefix *conversationPrefix `json:"conversation_prefix,omitempty"`
	// IsSeedRandom reports that no client has sent the turn's seed, so a later response does not inherit it.
	IsSeedRandom bool `json:"is_seed_random,omitempty"`
	// EndsWithAssistant reports that the input's last message is an assistant's. A later prompt joins the output to that.
	EndsWithAssistant bool `json:"ends_with_assistant,omitempty"`
	// ItemsEnd is the offset after the last item in the turn's Source.
	ItemsEnd int `json:"items_end"`
	// IsPartial reports that the whole exceeds wire.MaxMetadataSize, and so ends the turn's Source.
	IsPartial bool `json:"is_partial,omitempty"`
}

// attachMetadata sets the Metadata of operation, whose Source must be complete. If m is too large
// for that, Metadata lacks the CallForms, and also the options of a response that is not stored.
func (m *responseMetadata) attachMetadata(operation *wire.Request) {
	operation.Metadata = jsonbody.Append(nil, m)
	if len(operation.Metadata) <= wire.MaxMetadataSize {
		return
	}
	record, _ := cbor.Marshal(&sourceRecord{Metadata: operation.Metadata}) // A sourceRecord cannot fail.
	operation.Source = slices.Concat(operation.Source, record)
	partial := *m
	partial.IsPartial, partial.CallForms = true, completion.CallForms{}
	if !m.Options.Store {
		partial.Options = smallOptions{}
	}
	operation.Metadata = jsonbody.Append(nil, &partial)
}

// smallOptions and largeOptions hold the options that a response repeats.
type smallOptions struct {
	CreatedAt          int64                  `json:"created_at"`
	Model              string                 `json:"model"`
	Background         bool                   `json:"background"`
	Store              bool                   `json:"store"`
	MaxOutputTokens    *uint64                `json:"max_output_tokens"`
	Metadata           map[string]string      `json:"metadata"`
	ParallelToolCalls  bool                   `json:"parallel_tool_calls"`
	PreviousResponseID *string                `json:"previous_response_id"`
	Conversation       *conversationReference `json:"conversation,omitempty"`
	ToolChoice         json.RawMessage        `json:"tool_choice"`
	Reasoning          json.RawMessage        `json:"reasoning"`
	Temperature        *float64               `json:"temperature"`
	TopP               *float64               `json:"top_p"`
	Stop               []string               `json:"stop,omitempty"`
	PresencePenalty    float64                `json:"presence_penalty"`
	FrequencyPenalty   float64                `json:"frequency_penalty"`
	MaxToolCalls       json.RawMessage        `json:"max_tool_calls"`
	SafetyIdentifier   json.RawMessage        `json:"safety_identifier"`
	PromptCacheKey     json.RawMessage        `json:"prompt_cache_key"`
}

type largeOptions struct {
	Instructions *string         `json:"instructions" cbor:"1,keyasint,omitempty"`
	Tools        json.RawMessage `json:"tools" cbor:"2,keyasint,omitempty"`
	Text         json.RawMessage `json:"text" cbor:"3,keyasint,omitempty"`
}

// maxLargeOptionsSize limits what a stream retains, and sends in three of its events.
const maxLargeOptionsSize = 4 << 20

func (o *largeOptions) checkSize() *api.Error {
	size := len(o.Tools) + len(o.Text)
	if o.Instructions != nil {
		size += len(*o.Instructions)
	}
	return completion.CheckSize("instructions, tools and text", size, maxLargeOptionsSize)
}

// hashPrompt covers the options that precede the items in a prompt.
func (o *largeOptions) hashPrompt() uint64 {
	hash := xxh3.Hash(o.Tools)
	if o.Instructions != nil {
		hash = xxh3.HashStringSeed(*o.Instructions, hash)
	}
	return hash
}

// sourceRecord is one element of the turn's Source, which is a sequence of CBOR maps.
type sourceRecord struct {
	largeOptions
	Item *completion.Item `cbor:"4,keyasint,omitempty"`
	// Metadata is the whole responseMetadata of a turn whose own has IsPartial.
	Metadata []byte `cbor:"5,keyasint,omitempty"`
}

// These CBOR integers occur among the records, and a reader skips those that it knows.
const (
	// sourceVersion2 is written by release 369a5d5.
	sourceVersion2 = 0x02
	// sourceVersion3 precedes an item with an image file. Release 369a5d5 refuses it, and would otherwise omit the image silently.
	sourceVersion3 = 0x03
)

var sourceDecoder, _ = cbor.DecOptions{MaxArrayElements: wire.MaxSourceSize}.DecMode() // The options are valid.

// encodeSource returns a turn's Source, and the offset after its last item. The log stores only
// what follows its common prefix with the previous turn's, so the options that are not part of
// the prompt come last. With isSuffix, it omits what precedes the items.
func encodeSource(options largeOptions, items []completion.Item, isSuffix bool) (source []byte, itemsEnd int) {
	buffer := bytes.NewBuffer(make([]byte, 0, len(options.Tools)+completion.EstimateSize(items)+completion.CountImageBytes(items...)))
	appendRecord := func(record sourceRecord) {
		_ = cbor.MarshalToBuffer(&record, buffer) // A sourceRecord cannot fail.
	}
	if !isSuffix {
		appendRecord(sourceRecord{largeOptions: largeOptions{Tools: options.Tools}})
		appendRecord(sourceRecord{largeOptions: largeOptions{Instructions: options.Instructions}})
	}
	for index := range items {
		if completion.CountImageBytes(items[index]) > 0 {
			buffer.WriteByte(sourceVersion3)
		}
		appendRecord(sourceRecord{Item: &items[index]})
	}
	itemsEnd = buffer.Len()
	appendRecord(sourceRecord{largeOptions: largeOptions{Text: options.Text}})
	return buffer.Bytes(), itemsEnd
}

// decodeSource is the inverse of encodeSource. record collects the fields other than the items,
// because the decoder keeps those that an element lacks.
func decodeSource(source []byte) (record sourceRecord, items []completion.Item, err error) {
	for len(source) > 0 {
		if source[0] == sourceVersion2 || source[0] == sourceVersion3 {
			source = source[1:]
			continue
		}
		record.Item = nil
		source, err = sourceDecoder.UnmarshalFirst(source, &record)
		if err != nil {
			return sourceRecord{}, nil, err
		}
		if record.Item != nil {
			items = append(items, *record.Item)
		}
	}
	return record, items, nil
}
