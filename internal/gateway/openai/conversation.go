package openai

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const conversationField = "conversation"

var conversationIDPattern = regexp.MustCompile(`^conv_[A-Z2-7]{26}$`)

// conversation is a list of items in the store, which is prepended to the input of the responses that name it.
type conversation struct {
	ID        string             `json:"id" cbor:"-"`
	Object    string             `json:"object" cbor:"-"`
	CreatedAt int64              `json:"created_at" cbor:"1,keyasint"`
	Metadata  map[string]string  `json:"metadata" cbor:"2,keyasint"`
	Items     []conversationItem `json:"-" cbor:"3,keyasint,omitempty"`
	// Pending has the responses whose items are not among Items yet. The next request after a response's end adds them,
	// so that needs neither its client nor its gateway.
	Pending []pendingResponse `json:"-" cbor:"4,keyasint,omitempty"`
	// ResponseIDs has all that have been Pending, so that no retry adds one again.
	ResponseIDs []string `json:"-" cbor:"5,keyasint,omitempty"`
	// Revision tells the changes of two requests apart, which the store would take for one if their bytes were equal.
	Revision string `json:"-" cbor:"6,keyasint"`
}

type conversationItem struct {
	Item completion.Item `cbor:"1,keyasint"`
	// JSON is the representation of an output item, which depends on its response's tools.
	JSON json.RawMessage `cbor:"2,keyasint,omitempty"`
}

type pendingResponse struct {
	ID    string            `cbor:"1,keyasint"`
	Input []completion.Item `cbor:"2,keyasint,omitempty"`
}

// conversationReference is the JSON representation of a response's conversation.
type conversationReference struct {
	ID string `json:"id"`
}

// conversationEdit changes a conversation, and returns the kind of change. Its Value is ignored, and nil means none.
type conversationEdit func(*conversation) (*api.DocumentChange, *api.Error)

func (i *conversationItem) format() any {
	if i.JSON != nil {
		return i.JSON
	}
	return new(savedResponse).formatItem(i.Item, statusCompleted)
}

func (c *conversation) encode() []byte {
	c.Revision = rand.Text()
	value, _ := cbor.Marshal(c) // Its fields cannot fail.
	return value
}

// addItems gives each item an ID unless it has one that the conversation lacks, and returns the added items.
func (c *conversation) addItems(items []completion.Item) []conversationItem {
	isUsed := map[string]bool{"": true}
	for index := range c.Items {
		isUsed[c.Items[index].Item.ID] = true
	}
	for _, item := range items {
		if isUsed[item.ID] {
			item.ID = itemPrefixes[item.Kind] + "_" + rand.Text()
		}
		isUsed[item.ID] = true
		c.Items = append(c.Items, conversationItem{Item: item})
	}
	return c.Items[len(c.Items)-len(items):]
}

// editConversation applies edit, which may be nil, to the current state of the conversation with id, and returns the result.
func (h handlers) editConversation(request *api.Request, id string, edit conversationEdit) (result *conversation, err *api.Error) {
	absence := api.NewError(wire.CodeNotFound, fmt.Sprintf("Conversation with id '%.160s' not found. It was deleted, or has expired.", id))
	if !conversationIDPattern.MatchString(id) {
		return nil, absence
	}
	err = h.service.UpdateDocument(request, id, func(value []byte) (none api.DocumentChange, err *api.Error) {
		if value == nil {
			return none, absence
		}
		result = &conversation{ID: id, Object: "conversation"}
		if err := sourceDecoder.Unmarshal(value, result); err != nil {
			return none, api.NewError(wire.CodeStoreCorrupt, "decode the conversation: "+err.Error())
		}
		var change *api.DocumentChange
		pendingCount := len(result.Pending)
		if err = h.addFinishedResponses(request, result); err != nil {
			return none, err
		}
		isChanged := len(result.Pending) < pendingCount
		if edit != nil {
			change, err = edit(result)
		}
		if err != nil || change == nil && !isChanged {
			return none, err
		}
		change = cmp.Or(change, &none)
		change.Value = result.encode()
		return *change, nil
	})
	return result, err
}

// addFinishedResponses moves the items of each pending response that has ended into c, and drops those that have failed.
func (h handlers) addFinishedResponses(request *api.Request, c *conversation) *api.Error {
	var running []pendingResponse
	for _, pending := range c.Pending {
		query := responseQuery{owner: request.Tenant, pattern: responseIDPattern, id: pending.ID, isFromPath: true, isPoll: true}
		stored, call, err := h.openResponse(request.Context(), query)
		if err == nil && call.Reply.Turn.DoneID == 0 {
			call.Close()
			running = append(running, pending)
			continue
		}
		var output completion.Output
		if err == nil {
			output, err = completion.CollectOutput(request.Context(), call, stored.metadata.Options.Stop)
		}
		if err == nil && stored.metadata.StartsWithSummary {
			query.needsSource = true
			stored, err = h.findResponse(request.Context(), query)
		}
		if err != nil && err.Retryable {
			return err
		}
		if err == nil {
			c.addItems(pending.Input)
			items := append(stored.listLeadingItems(), stored.listOutputItems(&output)...)
			for index, formatted := range stored.formatFinished(output).Output {
				c.Items = append(c.Items, conversationItem{items[index], jsonbody.Append(nil, formatted)})
			}
		}
	}
	c.Pending = running
	return nil
}

// readConversation reads the field that names the request's conversation. It must follow readSavedOptions.
func (r *responseRequest) readConversation(field jsonbody.Value) {
	options := &r.saved.metadata.Options
	switch {
	case field.IsEmpty():
	case options.PreviousResponseID != nil:
		field.RecordRefusal("cannot be used together with %s", previousIDField)
	case !options.Store:
		field.RecordRefusal("needs store to be true, because the response's items are added to it")
	case field.IsObject():
		options.Conversation = &conversationReference{field.GetObject().GetField("id").Require().GetString()}
	default:
		options.Conversation = &conversationReference{field.GetString()}
	}
}

// prependConversation puts the items of the request's conversation, if it has one, before those of r.
func (h handlers) prependConversation(request *api.Request, r *responseRequest) *api.Error {
	reference := r.saved.metadata.Options.Conversation
	if reference == nil {
		return nil
	}
	c, err := h.editConversation(request, reference.ID, nil)
	if err != nil {
		return attributeError(err, conversationField)
	}
	r.ownItems, r.items = r.items, make([]completion.Item, 0, len(c.Items)+len(r.items))
	for index := range c.Items {
		r.items = append(r.items, c.Items[index].Item)
	}
	r.items = append(r.items, r.ownItems...)
	return nil
}

// joinConversation makes the response of turn a pending one of the request's conversation, if it has one.
func (h handlers) joinConversation(request *api.Request, r *responseRequest, turn completion.TurnID) *api.Error {
	reference, id := r.saved.metadata.Options.Conversation, formatResponseID(turn)
	if reference == nil || r.saved.metadata.IsPrewarm {
		return nil
	}
	_, err := h.editConversation(request, reference.ID, func(c *conversation) (*api.DocumentChange, *api.Error) {
		if slices.Contains(c.ResponseIDs, id) {
			return nil, nil
		}
		if r.ownItems == nil { // A retry has not needed them so far.
			if err := h.resolveReferences(request, r); err != nil {
				return nil, err
			}
			if err := h.newConversation(request, r).LoadImagesForModel(r.items); err != nil {
				return nil, err
			}
			r.ownItems = r.items
		}
		c.Pending, c.ResponseIDs = append(c.Pending, pendingResponse{id, r.ownItems}), append(c.ResponseIDs, id)
		return &api.DocumentChange{}, nil
	})
	if err != nil {
		return attributeError(err, conversationField)
	}
	return nil
}

// settleConversation precedes the deletion of a response, whose items stay in its conversation.
func (h handlers) settleConversation(request *api.Request, response *storedResponse) *api.Error {
	if response == nil || response.metadata.Options.Conversation == nil || !h.service.HasStore() {
		return nil
	}
	if _, err := h.editConversation(request, response.metadata.Options.Conversation.ID, nil); err != nil && err.Status != http.StatusNotFound {
		return err
	}
	return nil
}
