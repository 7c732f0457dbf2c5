package schema

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

const (
	// maxDiscriminatorDepth is the number of levels of properties and items in which
	// findOverlap looks for a difference.
	maxDiscriminatorDepth = 3
	// excludedNames is an internal keyword. It lists properties that an object may have only if it declares them.
	excludedNames = "tandem:excludedNames"
)

// makeExclusive returns the options of an anyOf that equals the oneOf of options: no document in one
// option's grammar is valid for another option. It refuses the oneOf if it finds none.
func (c *compiler) makeExclusive(options []object) []object {
	if !c.isStrict || c.findOverlap(options) == nil {
		return options
	}
	var requiredNames []any
	for _, option := range options {
		for _, alternative := range c.listAlternatives(option) {
			requiredNames = append(requiredNames, getKeyword[[]any](c, alternative, "required")...)
		}
	}
	for index, option := range options {
		options[index] = c.mergeSchemas(option, newSchema(excludedNames, requiredNames))
	}
	if indexes := c.findOverlap(options); indexes != nil {
		c.reportUnenforceable(fmt.Sprintf(`a "oneOf" whose options %d and %d may overlap; use "anyOf", `+
			`or give each option a required property with its own "const"`, indexes[0], indexes[1]))
	}
	return options
}

// findOverlap returns nil, or the indexes of two options that may accept the same document.
func (c *compiler) findOverlap(options []object) []int {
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
				return []int{index, otherIndex}
			}
		}
	}
	return nil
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
		isGenerated := getKeyword[object](c, generated, "properties").Has(name) || slices.Contains(generatedNames, any(name)) ||
			isOpen(generated) && !slices.Contains(getKeyword[[]any](c, generated, excludedNames), any(name))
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
	high, isHighExcluded := getBound(first, "maximum", "exclusiveMaximum", 1)
	negatedLow, isLowExcluded := getBound(second, "minimum", "exclusiveMinimum", -1)
	order := new(big.Rat).Add(high, negatedLow).Sign()
	return order < 0 || order == 0 && (isHighExcluded || isLowExcluded)
}
