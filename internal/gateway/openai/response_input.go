package openai

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

const maxPageSize = 100

// listInputItems sends one page of a response's input, which includes the input and
// the output of its previous responses.
func (h handlers) listInputItems(writer http.ResponseWriter, request *api.Request) *api.Error {
	query := request.URL.Query()
	pageSize, parseErr := strconv.Atoi(cmp.Or(query.Get("limit"), "20"))
	if parseErr != nil || pageSize < 1 || pageSize > maxPageSize {
		return api.NewFieldError("limit", "must be from 1 to %d, got %.64q", maxPageSize, query.Get("limit"))
	}
	order := cmp.Or(query.Get("order"), "desc")
	if order != "asc" && order != "desc" {
		return api.NewFieldError("order", "must be asc or desc, got %.64q", order)
	}
	stored, err := h.findResponse(request.Context(), newPathQuery(request, true))
	if err != nil {
		return err
	}
	items := stored.items
	assignUniqueIDs(stored.turn, items)
	if order == "desc" {
		slices.Reverse(items)
	}
	if cursor := query.Get("after"); cursor != "" {
		index := slices.IndexFunc(items, func(item completion.Item) bool { return item.ID == cursor })
		if index < 0 {
			return api.NewFieldError("after", "must be the ID of an input item, got %.160q", cursor)
		}
		items = items[index+1:]
	}
	result := newPage()
	result.HasMore = len(items) > pageSize
	for _, item := range items[:min(pageSize, len(items))] {
		result.addElement(item.ID, stored.formatItem(item, statusCompleted))
	}
	api.WriteJSON(writer, result)
	return nil
}

// assignUniqueIDs replaces each missing or repeated ID, which could not be a cursor, and returns those items.
func assignUniqueIDs(turn completion.TurnID, items []completion.Item) (changed []completion.Item) {
	isUsed := map[string]bool{"": true}
	for index := range items {
		item := &items[index]
		if isUsed[item.ID] {
			item.ID = fmt.Sprintf("%s_%s_input%d", itemPrefixes[item.Kind], turn, index)
			changed = append(changed, *item)
		}
		isUsed[item.ID] = true
	}
	return changed
}
