package schema

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// maxDiscriminatorDepth is the number of levels of properties and items in which
// checkExclusive looks for a difference.
const maxDiscriminatorDepth = 3

// checkExclusive refuses a oneOf unless it equals an anyOf: no document in one option's
// grammar is valid for another option.
func (c *compiler) checkExclusive(options []object) {
	if !c.isStrict {
		return
	}
	alternatives := make([][]object, len(options))
	for index, option := range options {
		alternatives[index] = c.listAlternatives(option)
	}
	for index, generated := range alternatives {
		for otherIndex, others := range alternatives {
			// A shallow difference is found before any recursive property is entered.
			isExcluded := index == otherIndex
			for depth := 1; depth <= maxDiscriminatorDepth && !isExcluded; depth++ {
				isExcluded = c.excludesAll(generated, others, depth)
			}
			if !isExcluded {
				c.reportUnenforceable(fmt.Sprintf(`a "oneOf" whose options %d and %d may overlap; use "anyOf", `+
					`or give each option a required property with its own "const"`, index, otherIndex))
				return
			}
		}
	}
}

// listAlternatives returns schemas without $ref, allOf, anyOf and oneOf. Each value that
// satisfies subschema satisfies one of them.
func (c *compiler) listAlternatives(subschema any) []object {
	schema := c.getConstraints(subschema)
	reference, isReference := schema.Values["$ref"].(string)
	if !isReference || len(schema.Keys) > 1 {
		return c.expandUnions(schema)
	}
	if _, isKnown := c.alternatives[reference]; !isKnown {
		c.alternatives[reference] = c.expandUnions(schema)
	}
	return c.alternatives[reference]
}

func (c *compiler) expandUnions(schema object) (alternatives []object) {
	c.depth++
	defer func() { c.depth-- }()
	schema = c.inlineSchemas(schema)
	for _, keyword := range []string{"anyOf", "oneOf"} {
		if schema.Has(keyword) {
			for _, option := range c.listOptions(schema, keyword) {
				alternatives = append(alternatives, c.expandUnions(option)...)
			}
			return alternatives
		}
	}
	return []object{schema}
}

func (c *compiler) excludesAll(generated, others []object, depth int) bool {
	for _, alternative := range generated {
		for _, other := range others {
			if !c.excludesAlternative(alternative, other, depth) {
				return false
			}
		}
	}
	return true
}

// excludesAlternative reports that no document in the grammar of generated is valid for
// other. It returns false if it finds no proof within depth levels.
func (c *compiler) excludesAlternative(generated, other object, depth int) bool {
	c.comparisonCount++
	switch {
	case !c.isWithinLimits():
		return false
	case hasValues(generated):
		return !slices.ContainsFunc(c.listValues(generated), func(value any) bool { return c.isValid(value, other) })
	case hasValues(other):
		return !slices.ContainsFunc(c.listValues(other), func(value any) bool { return c.isValid(value, generated) })
	}
	for _, name := range intersectTypes(c.getGeneratedTypes(generated), c.getTypes(other)) {
		if !c.excludesType(generated, other, name, depth) {
			return false
		}
	}
	return true
}

func (c *compiler) excludesType(generated, other object, name any, depth int) bool {
	switch name {
	case "object":
		return depth > 0 && c.excludesObjects(generated, other, depth-1)
	case "array":
		if c.hasDisjointCounts(generated, other, "minItems", "maxItems") {
			return true
		}
		return depth > 0 && max(c.getCount(generated, "minItems", 0), c.getCount(other, "minItems", 0)) > 0 &&
			c.excludesAll(c.listAlternatives(c.getItemSchema(generated, 0)), c.listAlternatives(c.getItemSchema(other, 0)), depth-1)
	case "string":
		return c.hasDisjointCounts(generated, other, "minLength", "maxLength")
	case "number", "integer":
		return isBelow(generated, other) || isBelow(other, generated)
	default:
		return false
	}
}

func (c *compiler) excludesObjects(generated, other object, depth int) bool {
	generatedNames := getKeyword[[]any](c, generated, "required")
	for _, required := range slices.Concat(generatedNames, getKeyword[[]any](c, other, "required")) {
		name, _ := required.(string)
		isGenerated := getKeyword[object](c, generated, "properties").Has(name) || slices.Contains(generatedNames, any(name)) || c.isMap(generated)
		if !isGenerated || c.excludesAll(c.listAlternatives(c.getPropertySchema(generated, name)), c.listAlternatives(c.getPropertySchema(other, name)), depth) {
			return true
		}
	}
	return false
}

func (c *compiler) hasDisjointCounts(first, second object, minKeyword, maxKeyword string) bool {
	minCount := max(c.getCount(first, minKeyword, 0), c.getCount(second, minKeyword, 0))
	return minCount > min(c.getCount(first, maxKeyword, grammar.Unbounded), c.getCount(second, maxKeyword, grammar.Unbounded))
}

// isBelow reports whether the largest number of first is below the smallest of second.
func isBelow(first, second object) bool {
	high := getBound(first, "maximum", "exclusiveMaximum", 1)
	negatedLow := getBound(second, "minimum", "exclusiveMinimum", -1)
	return new(big.Int).Add(high, negatedLow).Sign() < 0
}
