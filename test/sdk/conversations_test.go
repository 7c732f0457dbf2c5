package sdk

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/conversations"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/responses"
)

func newUserItems(texts ...string) (items []responses.ResponseInputItemUnionParam) {
	for _, text := range texts {
		items = append(items, responses.ResponseInputItemParamOfMessage(text, responses.EasyInputMessageRoleUser))
	}
	return items
}

// listConversation returns the IDs and the texts of all items, in pages of two.
func (c *testCluster) listConversation(id string) (ids, texts []string) {
	pager := c.client.Conversations.Items.ListAutoPaging(c.t.Context(), id, conversations.ItemListParams{Order: "asc", Limit: openai.Int(2)})
	for pager.Next() {
		ids, texts = append(ids, pager.Current().ID), append(texts, pager.Current().AsMessage().Content[0].Text)
	}
	checkError(c.t, pager.Err())
	return ids, texts
}

func TestConversations(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), "--store="+t.TempDir()
	c := startCluster(t, store, "--token-rate=0")
	conversation, err := c.client.Conversations.New(ctx, conversations.ConversationNewParams{Items: newUserItems("One"), Metadata: map[string]string{"topic": "a"}})
	checkError(t, err)
	id := conversation.ID
	newParams := func(input string) responses.ResponseNewParams {
		return responses.ResponseNewParams{
			Model: "fake", MaxOutputTokens: openai.Int(16), Input: responses.ResponseNewParamsInputUnion{OfString: openai.String(input)},
			Conversation: responses.ResponseNewParamsConversationUnion{OfString: openai.String(id)},
		}
	}
	var first *responses.Response
	for range 2 { // The retry adds nothing.
		first, err = c.client.Responses.New(ctx, newParams("Two"), option.WithHeader("Idempotency-Key", "key"))
		checkError(t, err)
	}
	expectEqual(t, "conversation of the response", first.Conversation.ID, id)
	second, err := c.client.Responses.New(ctx, newParams("Three"))
	checkError(t, err)
	checkError(t, c.client.Responses.Delete(ctx, second.ID))

	resent := newParams("")
	resent.Conversation, resent.Input = responses.ResponseNewParamsConversationUnion{}, responses.ResponseNewParamsInputUnion{OfInputItemList: append(
		newUserItems("One", "Two"), responses.ResponseInputItemParamOfMessage(first.OutputText(), responses.EasyInputMessageRoleAssistant), newUserItems("Three")[0])}
	expected, err := c.client.Responses.New(ctx, resent)
	checkError(t, err)
	expectEqual(t, "output with a resent history", second.OutputText(), expected.OutputText())

	c = startCluster(t, store)
	ids, texts := c.listConversation(id)
	expectEqual(t, "items", strings.Join(texts, "|"), "One|Two|"+first.OutputText()+"|Three|"+second.OutputText())
	item, err := c.client.Conversations.Items.Get(ctx, id, first.Output[0].ID, conversations.ItemGetParams{})
	checkError(t, err)
	expectEqual(t, "ID of the output item", item.ID, ids[2])
	_, err = c.client.Conversations.Items.Delete(ctx, id, ids[0])
	checkError(t, err)
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			if _, err := c.client.Conversations.Items.New(ctx, id, conversations.ItemNewParams{Items: newUserItems("More")}); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	_, texts = c.listConversation(id)
	expectEqual(t, "first item and count", texts[0]+"/"+strings.Join(texts[4:], ""), "Two/"+strings.Repeat("More", 8))

	_, err = c.client.Conversations.Update(ctx, id, conversations.ConversationUpdateParams{Metadata: map[string]string{"topic": "b"}})
	checkError(t, err)
	conversation, err = c.client.Conversations.Get(ctx, id)
	checkError(t, err)
	expectEqual(t, "metadata", conversation.JSON.Metadata.Raw(), `{"topic":"b"}`)
	_, err = c.client.Conversations.Delete(ctx, id)
	checkError(t, err)
	_, err = c.client.Responses.New(ctx, newParams("Four"))
	if refusal, isRefusal := errors.AsType[*openai.Error](err); !isRefusal || refusal.StatusCode != http.StatusNotFound || refusal.Param != "conversation" {
		t.Errorf("a response in the deleted conversation gives %v, expected 404", err)
	}
}
