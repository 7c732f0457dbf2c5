package openai

import (
	"cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

const previousIDField = "previous_response_id"

// responseRequest is a request to create a response.
type responseRequest struct {
	options *completion.Options
	// plan is set once the request has been validated.
	plan *completion.Plan
	// saved lacks its turn and its callIDs until the turn has started.
	saved      *savedResponse
	items      []completion.Item
	references []itemReference
	// elements is the request's own input. It is set only if a conversation keeps that, until ownItems replaces it.
	elements []inputElement
	ownItems []conversationItem
	// sizeRefusal is set if the request's conversation has no space for ownItems.
	sizeRefusal *api.Error
	// state is the engine's state after the previous response.
	state []byte
	// previousKey is the key of the previous response's session, if that has the same instructions and tools.
	previousKey    string
	previousDoneID uint64
	// isPreviousEvicted reports that the request could continue that session if it were resident.
	isPreviousEvicted bool
	// chainHash, unless it is 0, covers the previous response and the request's own messages.
	chainHash uint64
	// hasHistory reports that items includes those of the previous responses.
	hasHistory bool
	// compactionThreshold is nil without automatic compaction, and 0 for the default.
	compactionThreshold *uint64
	// savedSummary is that of an earlier request with the same idempotency key, or nil.
	savedSummary *completion.Output
}

// itemReference is a placeholder among the items, for an output item of a stored response.
type itemReference struct {
	itemIndex int
	path, id  string
}

func parseResponseRequest(content []byte) (*responseRequest, *api.Error) {
	body := jsonbody.Parse(content)
	input := body.GetField("input")
	if body.GetField(previousIDField).IsEmpty() {
		body.GetField("model").Require()
		if body.GetField(conversationField).IsEmpty() {
			input.Require()
		}
	}
	r := &responseRequest{options: readOptions(body, "max_output_tokens")}
	cacheOptions := body.GetField("prompt_cache_options").GetObject()
	isPrewarm := cacheOptions.GetField("prewarm").GetBool()
	readCacheOptions(cacheOptions, r.options)
	r.options.BuiltInTools = clientTools
	r.options.DeclareTools(r.options.ReadTools(body.GetField("tools")))
	if input.IsString() {
		r.items = append(r.items, completion.NewTextItem(engine.RoleUser, input.GetString()))
	} else {
		r.readItems(input, "a string or an array of items", !body.GetField(conversationField).IsEmpty())
	}
	r.options.ReadToolChoice(body)
	readOutputOptions(body, r.options)
	r.saved = readSavedOptions(body, r.options)
	r.readConversation(body.GetField(conversationField))
	r.readContextManagement(body.GetField("context_management"))
	if isPrewarm {
		r.saved.metadata.IsPrewarm = true
		r.options.MaxTokens = 1 // the shortest turn
		r.options.IsCompaction, r.compactionThreshold = false, nil
	}
	r.options.CheckUnreadOptions(body.GetField("image").GetObject())
	if multiAgent := body.GetField("multi_agent").GetObject(); multiAgent.GetField("enabled").GetBool() {
		multiAgent.RecordRefusal("is not supported: the server runs no subagents")
	}
	r.options.CheckUnreadOptions(body)
	return r, cmp.Or(r.options.CheckBodySize(content), body.GetError(), r.saved.large.checkSize())
}
