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

// readItems returns the elements of field, which have the notation of a response's input.
func (h handlers) readItems(request *api.Request, field jsonbody.Value) ([]completion.Item, *api.Error) {
	r := &responseRequest{options: &completion.Options{BuiltInTools: clientTools}}
	for element := range field.ListElements("an array of items") {
		r.readItem(element.GetObject())
	}
	r.options.BindImages(r.items)
	if err := cmp.Or(r.options.CheckBodySize(request.Content), field.GetError()); err != nil {
		return nil, err
	}
	if err := cmp.Or(h.newConversation(request, r).LoadImages(r.items), r.options.CheckMedia(true)); err != nil {
		return nil, err
	}
	return r.items, h.resolveReferences(request, r)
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
	items, err := h.readItems(request, body.GetField("items"))
	if err != nil {
		return err
	}
	c := &conversation{ID: "conv_" + rand.Text(), Object: "conversation", CreatedAt: request.GetArrivalTime().Unix(), Metadata: metadata}
	c.addItems(items)
	return writeResult(writer, c, h.service.UpdateDocument(request, c.ID, func([]byte) (api.DocumentChange, *api.Error) {
		return api.DocumentChange{Value: c.encode(), AddsText: true}, nil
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
	metadata, err := readConversationMetadata(jsonbody.Parse(request.Content).GetField("metadata"))
	if err != nil {
		return err
	}
	c, err := h.editConversation(request, request.PathValue("id"), func(c *conversation) (*api.DocumentChange, *api.Error) {
		c.Metadata = metadata
		return &api.DocumentChange{RemovesText: true}, nil
	})
	return writeResult(writer, c, err)
}

func (h handlers) deleteConversation(writer http.ResponseWriter, request *api.Request) *api.Error {
	id := request.PathValue("id")
	_, err := h.editConversation(request, id, func(*conversation) (*api.DocumentChange, *api.Error) {
		return &api.DocumentChange{IsDelete: true}, nil
	})
	return writeResult(writer, map[string]any{"id": id, "object": "conversation.deleted", "deleted": true}, err)
}

func (h handlers) addConversationItems(writer http.ResponseWriter, request *api.Request) *api.Error {
	items, err := h.readItems(request, jsonbody.Parse(request.Content).GetField("items").Require())
	if err != nil {
		return err
	}
	var added *page
	_, err = h.editConversation(request, request.PathValue("id"), func(c *conversation) (*api.DocumentChange, *api.Error) {
		added = newPage()
		for _, item := range c.addItems(items) {
			added.addElement(item.Item.ID, item.format())
		}
		return &api.DocumentChange{AddsText: true}, nil
	})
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
	result, err := selectPage(query, c.Items, func(item conversationItem) string { return item.Item.ID }, func(item conversationItem) any { return item.format() })
	return writeResult(writer, result, err)
}

// findItem returns the index of the item in the path of request.
func (c *conversation) findItem(request *api.Request) (int, *api.Error) {
	id := request.PathValue("item")
	index := slices.IndexFunc(c.Items, func(item conversationItem) bool { return item.Item.ID == id })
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
	c, err := h.editConversation(request, request.PathValue("id"), func(c *conversation) (*api.DocumentChange, *api.Error) {
		index, err := c.findItem(request)
		if err != nil {
			return nil, err
		}
		c.Items = slices.Delete(c.Items, index, index+1)
		return &api.DocumentChange{RemovesText: true}, nil
	})
	return writeResult(writer, c, err)
}
