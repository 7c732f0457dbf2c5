package openai

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// parseItems reads field, whose elements have the notation of a response's input, and refuses the unread fields of body.
func parseItems(request *api.Request, body *jsonbody.Object, field jsonbody.Value) (*responseRequest, *api.Error) {
	r := &responseRequest{options: &completion.Options{BuiltInTools: clientTools}}
	r.readItems(field, "an array of items", true)
	if r.options.IsCompaction {
		field.RecordRefusal("must not have a compaction_trigger; send it as the input of a response")
	}
	body.GetField("include") // Items always have all their fields.
	r.options.CheckUnreadOptions(body)
	return r, cmp.Or(r.options.CheckBodySize(request.Content), body.GetError())
}

// addRequestItems adds the items of r to c, unless the change with changeID has done so, and returns them.
func (h handlers) addRequestItems(request *api.Request, r *responseRequest, c *conversation, changeID string) (*page, *api.Error) {
	if err := cmp.Or(h.resolveOwnItems(request, r, c, h.newConversation(request, r).LoadImages), r.options.CheckMedia(true)); err != nil {
		return nil, err
	}
	isNew, storedCount := c.recordChange(changeID), len(c.Items)
	added := newPage()
	for _, item := range c.addItemsOfChange(r.ownItems, changeID) {
		added.addElement(item.Item.ID, item.format())
	}
	if !isNew { // Another request may have deleted them since.
		c.Items = c.Items[:storedCount]
		return added, nil
	}
	c.hasAddedText = true
	return added, c.checkSize()
}

// reportIgnored names the parts of the items of r that no model will get.
func (r *responseRequest) reportIgnored(header http.Header) {
	r.options.IgnoreImages(r.items, true)
	r.options.ReportIgnored(header)
}

func readConversationMetadata(field jsonbody.Value) (map[string]string, *api.Error) {
	return readMetadata(field), cmp.Or(field.GetError(), completion.CheckMetadataSize(field.GetJSON()))
}

func (h handlers) createConversation(writer http.ResponseWriter, request *api.Request) *api.Error {
	if len(request.Content) == 0 {
		request.Content = []byte("{}")
	}
	body := jsonbody.Parse(request.Content)
	metadata, err := readConversationMetadata(body.GetField("metadata"))
	if err != nil {
		return err
	}
	r, err := parseItems(request, body, body.GetField("items"))
	if err != nil {
		return err
	}
	c := &conversation{ID: "conv_" + rand.Text(), Object: "conversation", CreatedAt: request.GetArrivalTime().Unix(), Metadata: metadata}
	if _, err := h.addRequestItems(request, r, c, newChangeID(request)); err != nil {
		return err
	}
	r.reportIgnored(writer.Header())
	return writeResult(writer, c, h.service.UpdateDocument(request, c.ID, func(value []byte) (api.DocumentChange, *api.Error) {
		if value != nil {
			return api.DocumentChange{}, nil
		}
		return c.newChange(), nil
	}))
}

// writeResult sends result unless there is an err, which it returns.
func writeResult(writer http.ResponseWriter, result any, err *api.Error) *api.Error {
	if err == nil {
		api.WriteJSON(writer, result)
	}
	return err
}

func (h handlers) getConversation(writer http.ResponseWriter, request *api.Request) *api.Error {
	c, err := h.editConversation(request, request.PathValue("id"), nil)
	return writeResult(writer, c, err)
}

func (h handlers) updateConversation(writer http.ResponseWriter, request *api.Request) *api.Error {
	body, options := jsonbody.Parse(request.Content), new(completion.Options)
	if !body.HasField("metadata") { // null removes it.
		body.GetField("metadata").Require()
	}
	options.CheckUnreadOptions(body)
	metadata, err := readConversationMetadata(body.GetField("metadata"))
	if err != nil {
		return err
	}
	changeID := newChangeID(request)
	c, err := h.editConversation(request, request.PathValue("id"), func(c *conversation) *api.Error {
		if c.recordChange(changeID) {
			c.Metadata, c.hasRemovedText = metadata, true
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.Metadata = metadata // A later change may have replaced it.
	options.ReportIgnored(writer.Header())
	return writeResult(writer, c, nil)
}

func (h handlers) deleteConversation(writer http.ResponseWriter, request *api.Request) *api.Error {
	id := request.PathValue("id")
	if !conversationIDPattern.MatchString(id) {
		return newAbsentConversationError(id)
	}
	wasFound, err := h.service.DeleteDocument(request, id)
	if err == nil && !wasFound {
		return newAbsentConversationError(id)
	}
	return writeResult(writer, map[string]any{"id": id, "object": "conversation.deleted", "deleted": true}, err)
}

func (h handlers) addConversationItems(writer http.ResponseWriter, request *api.Request) *api.Error {
	body := jsonbody.Parse(request.Content)
	r, err := parseItems(request, body, body.GetField("items").Require())
	if err != nil {
		return err
	}
	var added *page
	changeID := newChangeID(request)
	_, err = h.editConversation(request, request.PathValue("id"), func(c *conversation) (err *api.Error) {
		added, err = h.addRequestItems(request, r, c, changeID)
		return err
	})
	r.reportIgnored(writer.Header())
	return writeResult(writer, added, err)
}

func (h handlers) listConversationItems(writer http.ResponseWriter, request *api.Request) *api.Error {
	query, err := parsePageQuery(request)
	if err != nil {
		return err
	}
	c, err := h.editConversation(request, request.PathValue("id"), nil)
	if err != nil {
		return err
	}
	items := slices.DeleteFunc(c.Items, func(item conversationItem) bool { return item.IsHidden })
	result, err := selectPage(query, items, func(item conversationItem) string { return item.Item.ID }, func(item conversationItem) any { return item.format() })
	return writeResult(writer, result, err)
}

// findItem returns the index of the item in the path of request.
func (c *conversation) findItem(request *api.Request) (int, *api.Error) {
	id := request.PathValue("item")
	index := slices.IndexFunc(c.Items, func(item conversationItem) bool { return item.Item.ID == id && !item.IsHidden })
	if index < 0 {
		return 0, api.NewError(wire.CodeNotFound, fmt.Sprintf("Item with id '%.160s' not found in the conversation.", id))
	}
	return index, nil
}

func (h handlers) getConversationItem(writer http.ResponseWriter, request *api.Request) *api.Error {
	c, err := h.editConversation(request, request.PathValue("id"), nil)
	if err != nil {
		return err
	}
	index, err := c.findItem(request)
	if err != nil {
		return err
	}
	return writeResult(writer, c.Items[index].format(), nil)
}

func (h handlers) deleteConversationItem(writer http.ResponseWriter, request *api.Request) *api.Error {
	changeID := newChangeID(request)
	c, err := h.editConversation(request, request.PathValue("id"), func(c *conversation) *api.Error {
		if !c.recordChange(changeID) {
			return nil
		}
		index, err := c.findItem(request)
		if err == nil {
			c.deleteItem(index)
		}
		return err
	})
	return writeResult(writer, c, err)
}
