package schema

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// getItemSchema returns nil if schema does not restrict the item at index.
func (c *compiler) getItemSchema(schema object, index int) any {
	if prefix := getKeyword[[]any](c, schema, "prefixItems"); index < len(prefix) {
		return prefix[index]
	}
	return schema.Values["items"]
}

func (c *compiler) compileArray(schema object) expression {
	minCount := c.getCount(schema, "minItems", 0)
	maxCount := c.getCount(schema, "maxItems", grammar.Unbounded)
	item := c.compileSchema(schema.Values["items"])
	var prefix []expression
	for _, prefixSchema := range getKeyword[[]any](c, schema, "prefixItems") {
		prefix = append(prefix, c.compileSchema(prefixSchema))
	}
	prefix = append(prefix, item)
	prefix = prefix[:min(len(prefix), maxCount)]

	rest := c.Repeat(c.Sequence(c.comma, item), minCount-len(prefix), grammar.SubtractCount(maxCount, len(prefix)))
	for index, prefixItem := range slices.Backward(prefix) {
		rest = c.Sequence(prefixItem, rest)
		if index > 0 {
			rest = c.Sequence(c.comma, rest)
		}
		if index >= minCount {
			rest = c.Optional(rest)
		}
	}
	return c.enclosed("[", rest, "]")
}
