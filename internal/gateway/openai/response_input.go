package openai

import (
	"fmt"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

// listInputItems sends one page of a response's input, which includes the input and
// the output of its previous responses.
func (h handlers) listInputItems(writer http.ResponseWriter, request *api.Request) *api.Error {
	query, err := parsePageQuery(request)
	if err != nil {
		return err
	}
	stored, err := h.findResponse(request.Context(), newPathQuery(request, true))
	if err != nil {
		return err
	}
	assignUniqueIDs(stored.turn, stored.items)
	result, err := selectPage(query, stored.items, func(item completion.Item) string { return item.ID },
		func(item completion.Item) any { return stored.formatItem(item, statusCompleted) })
	return writeResult(writer, result, err)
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
