package openai

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

const previousIDField = "previous_response_id"

// responseRequest is a request to create a response.
type responseRequest struct {
	options *completion.Options
	// saved lacks its turn and its callIDs until the turn has started.
	saved      *savedResponse
	items      []completion.Item
	references []itemReference
	// state is the engine's state after the previous response.
	state []byte
	// previousKey is the key of the previous response's session, if that has the same instructions and tools.
	previousKey    string
	previousDoneID uint64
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
		input.Require()
	}
	r := &responseRequest{options: readOptions(body, "max_output_tokens")}
	r.options.HasStoredHistory = !body.GetField(previousIDField).IsEmpty()
	r.options.DeclareTools(r.options.ReadTools(body.GetField("tools")))
	if input.IsString() {
		r.items = append(r.items, completion.NewTextItem(engine.RoleUser, input.GetString()))
	} else {
		r.items = slices.Grow(r.items, input.CountElements())
		for element := range input.ListElements("a string or an array of items") {
			r.readItem(element.GetObject())
		}
	}
	r.options.SelectTools(r.items)
	if len(r.references) > 0 || r.options.HasStoredHistory {
		r.options.DeferToolChecks()
	}
	r.options.ReadToolChoice(body)
	readOutputOptions(body, r.options)
	if r.options.IsCompaction {
		r.options.RequestSummary()
	}
	r.saved = readSavedOptions(body, r.options)
	r.readContextManagement(body.GetField("context_management"))
	r.options.CheckUnreadOptions(body)
	return r, cmp.Or(body.GetError(), r.saved.large.checkSize())
}
