package openai

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/gateway/completion"
)

// conversationItem is an item as the model gets it, and as clients get it.
type conversationItem struct {
	Item completion.Item `cbor:"1,keyasint"`
	itemForm
	// ConcurrentIDs names the earlier items that a summary does not cover, because they were added while its response ran.
	ConcurrentIDs []string `cbor:"5,keyasint,omitempty"`
}

// newEmptyItem stands for an item of which the model gets nothing. Release 5be62f35 lists it as reasoning without text,
// and adds that to the previous message of a prompt.
func newEmptyItem(id string) completion.Item {
	return completion.Item{ID: id, Kind: completion.KindReasoning, IsContinuation: true}
}

func isEmptyItem(item *completion.Item) bool {
	return item.Kind == completion.KindReasoning && len(item.Texts) == 0
}

// isReference reports whether the item stands for one that its conversation had when it was read.
func (i *conversationItem) isReference() bool { return isEmptyItem(&i.Item) && i.JSON == nil }

// isRepeatedBy reports whether a client that sends other, which has the item's ID, resends the item. It may omit the
// text of reasoning, and a generated call's arguments may have passed through its JSON encoder.
func (i *conversationItem) isRepeatedBy(other *conversationItem) bool {
	stored, sent := &i.Item, &other.Item
	switch {
	case other.isReference(), isEmptyItem(sent) && !isEmptyItem(stored) && stored.Kind == completion.KindReasoning:
		return true
	case stored.Kind != sent.Kind || stored.Role != sent.Role || stored.CallID != sent.CallID:
		return false
	case stored.Kind == completion.KindToolCall && itemIDPattern.MatchString(stored.ID):
		return true
	case stored.Update != nil || sent.Update != nil || isEmptyItem(stored):
		return bytes.Equal(i.JSON, other.JSON)
	}
	isSameImage := func(a, b *completion.Image) bool { return a.Data == nil || b.Data == nil || a.Digest == b.Digest }
	return stored.Name == sent.Name && strings.Join(stored.Texts, "") == strings.Join(sent.Texts, "") &&
		slices.EqualFunc(stored.Images, sent.Images, isSameImage) && bytes.Equal(stored.ToolsJSON, sent.ToolsJSON)
}

// addItems appends the items that c lacks.
func (c *conversation) addItems(items []conversationItem) { c.addItemsOfChange(items, rand.Text()) }

// addItemsOfChange is addItems, and returns the element of c.Items for each of items that is not hidden. An item without
// an ID, or with that of another item, gets one that depends only on changeID and on its index.
func (c *conversation) addItemsOfChange(items []conversationItem, changeID string) (listed []conversationItem) {
	indexesByID := make(map[string]int, len(c.Items))
	for index := range c.Items {
		indexesByID[c.Items[index].Item.ID] = index
	}
	isRepeated := false // A hidden item follows the previous one.
	for index, item := range items {
		storedIndex, isUsed := indexesByID[item.Item.ID]
		if item.isReference() && !isUsed {
			continue
		}
		if item.Item.ID == "" || isUsed && !c.Items[storedIndex].isRepeatedBy(&item) {
			digest := sha256.Sum256(fmt.Appendf(nil, "%s/%s/%d", c.ID, changeID, index))
			item.setID(itemPrefixes[item.Item.Kind] + "_" + base32.StdEncoding.EncodeToString(digest[:])[:26])
			storedIndex, isUsed = indexesByID[item.Item.ID]
		}
		if isRepeated = isUsed || item.IsHidden && isRepeated; !isRepeated {
			storedIndex, indexesByID[item.Item.ID] = len(c.Items), len(c.Items)
			c.Items, c.isChanged = append(c.Items, item), true
		}
		if !item.IsHidden {
			listed = append(listed, c.Items[storedIndex])
		}
	}
	return listed
}

// deleteItem removes the item at index, and the hidden ones that belong to it.
func (c *conversation) deleteItem(index int) {
	end := index + 1
	for end < len(c.Items) && c.Items[end].IsHidden {
		end++
	}
	c.Items, c.hasRemovedText = slices.Delete(c.Items, index, end), true
}

// conversationPrefix identifies the items that a conversation had when a response read it.
type conversationPrefix struct {
	Count int    `json:"count"`
	Hash  uint64 `json:"hash"`
}

func (c *conversation) describePrefix(count int) conversationPrefix {
	hash := uint64(0)
	for index := range c.Items[:count] {
		item := &c.Items[index].Item
		hash = xxh3.HashStringSeed(item.ID, hash)
		for _, text := range item.Texts {
			hash = xxh3.HashStringSeed(text, hash)
		}
	}
	return conversationPrefix{count, hash}
}

// limitSummaries makes the summaries among a response's items, which follow the first earlierCount, cover only prefix.
// If an item of that has been deleted, they cover nothing. prefix is nil for a response that has not recorded it.
func (c *conversation) limitSummaries(earlierCount int, prefix *conversationPrefix) {
	for index := earlierCount; index < len(c.Items) && prefix != nil; index++ {
		summary := &c.Items[index]
		if !summary.Item.IsSummary || summary.Item.GetSummary() == "" {
			continue
		}
		if prefix.Count > earlierCount || c.describePrefix(prefix.Count) != *prefix {
			summary.Item.IsSummary = false
			continue
		}
		for _, concurrent := range c.Items[prefix.Count:earlierCount] {
			summary.ConcurrentIDs = append(summary.ConcurrentIDs, concurrent.Item.ID)
		}
	}
}

// listPromptItems returns the items that the model gets. Each summary replaces those that it covers, and precedes the others.
func (c *conversation) listPromptItems() []completion.Item {
	items := make([]completion.Item, 0, len(c.Items))
	for index := range c.Items {
		stored := &c.Items[index]
		item := stored.Item
		switch {
		case isEmptyItem(&item), item.IsSummary && item.GetSummary() == "":
		case item.IsSummary:
			isConcurrent := make(map[string]bool, len(stored.ConcurrentIDs))
			for _, id := range stored.ConcurrentIDs {
				isConcurrent[id] = true
			}
			var covered, concurrent []completion.Item
			for _, earlier := range items {
				if isConcurrent[earlier.ID] {
					earlier.IsSummary = false // It may cover what this one does not.
					concurrent = append(concurrent, earlier)
				} else {
					covered = append(covered, earlier)
				}
			}
			items = append(c.applySummary(covered, item), concurrent...)
		default:
			items = append(items, item)
		}
	}
	return items
}

// applySummary returns what remains of covered, and then summary. A client that sends a summary has itself selected the
// user's messages in front of it.
func (c *conversation) applySummary(covered []completion.Item, summary completion.Item) []completion.Item {
	turn, hasPrefix := strings.CutPrefix(summary.ID, summaryIDPrefix)
	if summary.ReplacesUserMessages || !hasPrefix || !slices.Contains(c.ChangeIDs, "resp_"+turn) {
		return completion.RemoveSummarizedItems(append(covered, summary))
	}
	summary.RecordSummarizedTools(covered)
	return append(completion.ListRetainedItems(covered, summary.GetSummary()), summary)
}

// format returns the item's JSON representation.
func (i *conversationItem) format() any {
	switch {
	case i.JSON != nil:
		return i.JSON
	case i.PackedJSON != nil:
		return json.RawMessage(unpackJSON(i.PackedJSON, &i.Item))
	}
	return new(savedResponse).formatItem(i.Item, statusCompleted)
}
