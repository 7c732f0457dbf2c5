package openai

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

const maxPageSize = 100

// page is one page of a list.
type page struct {
	Object  string  `json:"object"`
	Data    []any   `json:"data"`
	FirstID *string `json:"first_id"`
	LastID  *string `json:"last_id"`
	HasMore bool    `json:"has_more"`
}

func newPage() *page { return &page{Object: "list", Data: []any{}} }

func (p *page) addElement(id string, element any) {
	if p.FirstID == nil {
		p.FirstID = &id
	}
	p.LastID = &id
	p.Data = append(p.Data, element)
}

// pageQuery selects a page of items.
type pageQuery struct {
	size         int
	isDescending bool
	// cursor, unless it is empty, is the ID of the item before the page.
	cursor string
}

func parsePageQuery(request *api.Request) (pageQuery, *api.Error) {
	query := request.URL.Query()
	size, err := strconv.Atoi(cmp.Or(query.Get("limit"), "20"))
	if err != nil || size < 1 || size > maxPageSize {
		return pageQuery{}, api.NewFieldError("limit", "must be from 1 to %d, got %.64q", maxPageSize, query.Get("limit"))
	}
	order := cmp.Or(query.Get("order"), "desc")
	if order != "asc" && order != "desc" {
		return pageQuery{}, api.NewFieldError("order", "must be asc or desc, got %.64q", order)
	}
	return pageQuery{size, order == "desc", query.Get("after")}, nil
}

// selectPage may reverse items.
func selectPage[Item any](query pageQuery, items []Item, getID func(Item) string, format func(Item) any) (*page, *api.Error) {
	if query.isDescending {
		slices.Reverse(items)
	}
	if query.cursor != "" {
		index := slices.IndexFunc(items, func(item Item) bool { return getID(item) == query.cursor })
		if index < 0 {
			return nil, api.NewFieldError("after", "must be the ID of an item of this list, got %.160q", query.cursor)
		}
		items = items[index+1:]
	}
	result := newPage()
	result.HasMore = len(items) > query.size
	for _, item := range items[:min(query.size, len(items))] {
		result.addElement(getID(item), format(item))
	}
	return result, nil
}
