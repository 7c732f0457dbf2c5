package jsonsample

import (
	"bytes"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

func (g *generator) buildArray(schemas constraints) []byte {
	count, maxCount := 1+g.random.IntN(2), maxTextSize
	isUnique := false
	for _, s := range schemas {
		count, maxCount = narrowRange(count, maxCount, s.MinItems, s.MaxItems)
		count = max(count, countContained(s), len(listPrefixItems(s)))
		isUnique = isUnique || s.UniqueItems
	}
	var items [][]byte
	isPresent := map[string]bool{}
	for duplicateCount := 0; len(items) < min(count, maxCount) && duplicateCount <= maxAttempts*len(items); {
		item := g.generateItem(schemas, len(items))
		if item == nil {
			break
		}
		if isUnique && isPresent[string(item)] {
			duplicateCount++
			continue
		}
		isPresent[string(item)] = true
		items = append(items, item)
	}
	return joinElements('[', items, ']')
}

func (g *generator) generateItem(schemas constraints, index int) []byte {
	var itemSchemas constraints
	for _, s := range schemas {
		itemSchemas = append(itemSchemas, findItemSchemas(s, index)...)
		if index < countContained(s) {
			itemSchemas = append(itemSchemas, s.Contains)
		}
	}
	return g.generateValue(itemSchemas)
}

// countContained returns the number of items that must satisfy s.Contains.
func countContained(s *jsonschema.Schema) int {
	switch {
	case s.Contains == nil:
		return 0
	case s.MinContains == nil:
		return 1
	default:
		return *s.MinContains
	}
}

func listPrefixItems(s *jsonschema.Schema) []*jsonschema.Schema {
	if items, isTuple := s.Items.([]*jsonschema.Schema); isTuple {
		return items
	}
	return s.PrefixItems
}

func findItemSchemas(s *jsonschema.Schema, index int) constraints {
	prefix := listPrefixItems(s)
	switch {
	case index < len(prefix):
		return constraints{prefix[index]}
	case len(prefix) > 0:
		return constraints{}.addSchemas(s.Items2020, s.AdditionalItems)
	default:
		return constraints{}.addSchemas(s.Items2020, s.Items)
	}
}

func joinElements(opening byte, elements [][]byte, closing byte) []byte {
	return slices.Concat([]byte{opening}, bytes.Join(elements, []byte(",")), []byte{closing})
}
