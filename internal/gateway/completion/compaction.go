package completion

import (
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

const (
	// DefaultSummaryPrompt follows the conversation, which therefore needs no prefill.
	DefaultSummaryPrompt = "Summarize this conversation. The summary will replace it, so it must hold all that you need to continue: " +
		"the user's requests and constraints, what has been done and found, with exact names and values, and what remains to be done. " +
		"Reply with the summary only."
	summaryHeading = "The earlier conversation was replaced by this summary. Continue from it.\n\n"
)

// RequestAutomaticSummary sets IsCompaction in a request whose token limit is meant for an answer.
func (o *Options) RequestAutomaticSummary() {
	o.IsCompaction, o.MaxTokens = true, 0
}

// NewSummaryItem returns the message that stands for a compacted conversation.
func NewSummaryItem(summary string, replacesUserMessages bool) Item {
	return Item{Kind: KindText, Role: engine.RoleUser, Texts: []string{summaryHeading, summary}, IsSummary: true, ReplacesUserMessages: replacesUserMessages}
}

// ReplaceWithSummary returns the instructions among items, and then summary.
func (o *Options) ReplaceWithSummary(items []Item, summary string) []Item {
	o.tools.compacted = listLastDefinitions(items, func(item *Item) []Tool { return item.Tools })
	return RemoveSummarizedItems(append(items, NewSummaryItem(summary, true)))
}

// RecordSummarizedTools makes a summary keep the tools that items, which end with it or precede it, have loaded or removed.
func (i *Item) RecordSummarizedTools(items []Item) {
	i.SummarizedTools = listLastDefinitions(items, func(item *Item) []Tool { return slices.Concat(item.SummarizedTools, item.Tools) })
	i.ToolChanges = newToolStates(items).listChanges()
}

// GetSummary returns the argument of NewSummaryItem.
func (i *Item) GetSummary() string { return i.Texts[len(i.Texts)-1] }

// ListRetainedItems returns the items that stay in front of their summary: the instructions,
// and the user's latest messages, as far as they fit into a quarter of the conversation's size.
// An empty summary replaces nothing.
func ListRetainedItems(items []Item, summary string) (retained []Item) {
	if summary == "" {
		return items
	}
	availableSize := EstimateSize(items) / 4
	for index, item := range slices.Backward(items) {
		if item.isReplacedBySummary() {
			continue
		}
		if item.Role == engine.RoleUser {
			availableSize -= EstimateSize(items[index : index+1])
		}
		if item.Role != engine.RoleUser || availableSize >= 0 {
			retained = append(retained, item)
		}
	}
	slices.Reverse(retained)
	return retained
}

// RemoveSummarizedItems returns items without the output, the tool results and the earlier
// summaries that precede the last summary; see also Item.ReplacesUserMessages. It also removes
// empty summaries, which replace nothing.
func RemoveSummarizedItems(items []Item) []Item {
	items = slices.DeleteFunc(items, func(item Item) bool { return item.IsSummary && item.GetSummary() == "" })
	for index := len(items) - 1; index > 0; index-- {
		if items[index].IsSummary {
			items[index].RecordSummarizedTools(items[:index+1])
			retained := slices.DeleteFunc(slices.Clone(items[:index]), func(item Item) bool {
				return item.isReplacedBySummary() || items[index].ReplacesUserMessages && !item.isInstruction()
			})
			return append(retained, items[index:]...)
		}
	}
	return items
}

func (i *Item) isReplacedBySummary() bool {
	return i.Kind != KindText || i.Role == engine.RoleAssistant || i.IsSummary
}
