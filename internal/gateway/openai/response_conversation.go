package openai

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const conversationField = "conversation"

// conversationReference is the JSON representation of a response's conversation.
type conversationReference struct {
	ID string `json:"id"`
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

// resolveOwnItems sets r.ownItems to the input of r, which follows the items of c. loadImages is a method of
// completion.Conversation.
func (h handlers) resolveOwnItems(request *api.Request, r *responseRequest, c *conversation, loadImages func([]completion.Item) *api.Error) *api.Error {
	if r.ownItems != nil {
		return nil
	}
	isStored := make(map[string]bool, len(c.Items))
	for index := range c.Items {
		isStored[c.Items[index].Item.ID] = true
	}
	r.options.AllowMediaAfter(c.listPromptItems()...)
	r.references = slices.DeleteFunc(r.references, func(reference itemReference) bool {
		if isStored[reference.id] {
			r.items[reference.itemIndex] = newEmptyItem(reference.id)
		}
		return isStored[reference.id]
	})
	if err := h.resolveReferences(request, r); err != nil {
		return err
	}
	if err := loadImages(r.items); err != nil {
		return err
	}
	r.ownItems, r.elements = r.listOwnItems(), nil
	return nil
}

// prependConversation replaces the items of r by those of its conversation, and its own that the conversation lacks.
func (h handlers) prependConversation(request *api.Request, r *responseRequest, id string) *api.Error {
	c, err := h.editConversation(request, id, nil)
	if err != nil {
		return attributeError(err, conversationField)
	}
	if err := h.resolveOwnItems(request, r, c, h.newConversation(request, r).LoadImagesForModel); err != nil {
		return err
	}
	storedCount := len(c.Items)
	r.saved.metadata.ConversationPrefix = new(c.describePrefix(storedCount))
	c.addItems(r.ownItems)
	r.sizeRefusal = c.checkSize()
	isOwnID := make(map[string]bool, len(r.ownItems))
	for index := range r.ownItems {
		isOwnID[r.ownItems[index].Item.ID] = true
	}
	for index := storedCount; index < len(c.Items); index++ {
		if item := &c.Items[index].Item; !isOwnID[item.ID] {
			item.ID = "" // The response derives one that a reference can name.
		}
	}
	r.items = c.listPromptItems()
	return nil
}

// joinConversation makes the response of turn a pending one of the request's conversation, if it has one.
func (h handlers) joinConversation(request *api.Request, r *responseRequest, turn completion.TurnID) *api.Error {
	reference, id := r.saved.metadata.Options.Conversation, formatResponseID(turn)
	if reference == nil || r.saved.metadata.IsPrewarm {
		return nil
	}
	defer request.LimitChargedSize(request.GetChargedSize())
	_, err := h.editStoredConversation(request, reference.ID, func(c *conversation) *api.Error {
		if !c.recordChange(id) {
			return nil
		}
		// A retry has not needed its items so far.
		if err := h.resolveOwnItems(request, r, c, h.newConversation(request, r).LoadImagesForModel); err != nil {
			return err
		}
		c.Pending = append(c.Pending, newPendingResponse(id, r.ownItems))
		return c.checkSize()
	})
	if err != nil {
		return attributeError(err, conversationField)
	}
	return nil
}

// rejoinConversation is joinConversation for a retry, whose first request may have failed before that. The response
// outlives its conversation.
func (h handlers) rejoinConversation(request *api.Request, r *responseRequest, turn completion.TurnID) *api.Error {
	err := h.joinConversation(request, r, turn)
	if err != nil && *err == *attributeError(newAbsentConversationError(r.saved.metadata.Options.Conversation.ID), conversationField) {
		return nil
	}
	return err
}

// SettleConversations precedes the deletion of a session. The items of its finished responses stay in their conversations.
func SettleConversations(service *api.Service, request *api.Request, sessionID string) *api.Error {
	if !responseIDPattern.MatchString(formatResponseID(completion.TurnID{SessionID: sessionID})) {
		return nil
	}
	err := handlers{service}.settleStoredTurns(request, sessionID, func(uint64) bool { return true })
	if err != nil && err.Code != wire.CodeStoreCorrupt {
		return err
	}
	return nil
}

// settleStoredTurns calls settleConversation for the conversations of the session's stored turns whose After is selected.
func (h handlers) settleStoredTurns(request *api.Request, sessionID string, isSelected func(after uint64) bool) *api.Error {
	turns, err := h.service.LoadTurnMetadata(request, request.Tenant.MakeKey(sessionID))
	isVisited := map[conversationReference]bool{}
	for after, encoded := range turns {
		var metadata responseMetadata
		_ = json.Unmarshal(encoded, &metadata) // Any other turn has no conversation.
		if reference := metadata.Options.Conversation; err == nil && reference != nil && isSelected(after) && !isVisited[*reference] {
			isVisited[*reference] = true
			err = h.settleConversation(request, reference.ID, "")
		}
	}
	return err
}

// leaveConversation precedes the deletion of the response with id. response is nil if that is lost.
func (h handlers) leaveConversation(request *api.Request, id string, response *storedResponse) *api.Error {
	if response == nil {
		turn, _ := parseID(request.Tenant, responseIDPattern, id) // findResponse has checked the ID.
		return h.settleStoredTurns(request, turn.SessionID, func(after uint64) bool { return after == turn.After })
	}
	if reference := response.metadata.Options.Conversation; reference != nil && h.service.HasStore() {
		return h.settleConversation(request, reference.ID, id)
	}
	return nil
}

// settleConversation settles the readable responses of the conversation with id, unless that is absent or damaged. It
// then drops the response with deletedID, which may be empty, if that still runs.
func (h handlers) settleConversation(request *api.Request, id, deletedID string) *api.Error {
	defer request.LimitChargedSize(request.GetChargedSize())
	_, err := h.editStoredConversation(request, id, func(c *conversation) *api.Error {
		for _, pending := range slices.Clone(c.Pending) {
			if err := h.settleResponse(request, c, pending.ID); err != nil && err.Retryable {
				return err
			}
		}
		if deletedID != "" {
			c.recordChange(deletedID) // Its request may not have added it yet.
			c.dropPending(deletedID)
		}
		return nil
	})
	if err != nil && err.Status != http.StatusNotFound && err.Code != wire.CodeStoreCorrupt {
		return err
	}
	return nil
}
