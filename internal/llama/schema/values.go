package schema

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

func hasValues(schema object) bool { return schema.Has("const") || schema.Has("enum") }

// listValues returns the values of const or enum that satisfy the other keywords of schema.
func (c *compiler) listValues(schema object) []any {
	keyword, values := "const", []any{schema.Values["const"]}
	if !schema.Has(keyword) {
		keyword, values = "enum", slices.Clone(getKeyword[[]any](c, schema, "enum"))
	}
	siblings := schema.CopyWithout(keyword)
	return slices.DeleteFunc(values, func(value any) bool { return !c.isValid(value, siblings) })
}

// isValid reports whether value, which is part of the schema's text, satisfies subschema.
func (c *compiler) isValid(value, subschema any) bool {
	c.depth++
	defer func() { c.depth-- }()
	schema := c.getConstraints(subschema)
	values := getKeyword[[]any](c, schema, "enum")
	c.comparisonCount += 1 + len(values)
	switch {
	case !c.isWithinLimits(),
		!includesType(c.getTypes(schema), getTypeName(value)),
		schema.Has("const") && !areEqual(value, schema.Values["const"]),
		schema.Has("enum") && !slices.ContainsFunc(values, func(other any) bool { return areEqual(value, other) }),
		schema.Has("$ref") && !c.isValid(value, c.resolveReference(getKeyword[string](c, schema, "$ref"))),
		c.countValid(value, schema, "allOf") != len(getKeyword[[]any](c, schema, "allOf")),
		schema.Has("anyOf") && c.countValid(value, schema, "anyOf") == 0,
		schema.Has("oneOf") && c.countValid(value, schema, "oneOf") != 1:
		return false
	}
	c.checkEnforceable(schema, getTypeName(value))
	switch value := value.(type) {
	case object:
		return c.isValidObject(value, schema)
	case []any:
		return c.isValidArray(value, schema)
	case string:
		return c.isValidString(value, schema)
	case json.Number:
		return isValidNumber(parseNumber(value), schema)
	default:
		return true
	}
}

// countValid counts the subschemas in the list keyword that value satisfies.
func (c *compiler) countValid(value any, schema object, keyword string) (count int) {
	for _, subschema := range getKeyword[[]any](c, schema, keyword) {
		if c.isValid(value, subschema) {
			count++
		}
	}
	return count
}

func areEqual(first, second any) bool {
	switch first := first.(type) {
	case object:
		other, isObject := second.(object)
		return isObject && maps.EqualFunc(first.Values, other.Values, areEqual)
	case []any:
		other, isArray := second.([]any)
		return isArray && slices.EqualFunc(first, other, areEqual)
	case json.Number:
		other, isNumber := second.(json.Number)
		return isNumber && parseNumber(first).Cmp(parseNumber(other)) == 0
	default:
		return first == second
	}
}

func (c *compiler) isValidObject(value, schema object) bool {
	for _, required := range getKeyword[[]any](c, schema, "required") {
		if name, _ := required.(string); !value.Has(name) {
			return false
		}
	}
	for _, name := range value.Keys {
		if !c.isValid(name, schema.Values["propertyNames"]) || !c.isValid(value.Values[name], c.getPropertySchema(schema, name)) {
			return false
		}
	}
	return true
}

func (c *compiler) isValidArray(items []any, schema object) bool {
	for index, item := range items {
		if !c.isValid(item, c.getItemSchema(schema, index)) {
			return false
		}
	}
	return c.isValidCount(len(items), schema, "minItems", "maxItems")
}

func (c *compiler) isValidCount(count int, schema object, minKeyword, maxKeyword string) bool {
	return c.getCount(schema, minKeyword, 0) <= count && count <= c.getCount(schema, maxKeyword, grammar.Unbounded)
}

func (c *compiler) isValidString(text string, schema object) bool {
	if source := getKeyword[string](c, schema, "pattern"); source != "" && c.consumeParseSteps(source) {
		// A match takes time in proportion to both sizes.
		c.comparisonCount += len(source) * (1 + len(text)/100)
		compiled, err := regexp.Compile(translatePattern(source))
		if err != nil {
			c.reportUnenforceable(fmt.Sprintf("the pattern %.80q: %v", source, err))
		} else if !c.isWithinLimits() || !compiled.MatchString(text) {
			return false
		}
	}
	return c.isValidCount(utf8.RuneCountInString(text), schema, "minLength", "maxLength")
}

func isValidNumber(value *big.Rat, schema object) bool {
	for keyword, operand := range schema.Values {
		number, isNumber := operand.(json.Number)
		if !isNumber {
			continue
		}
		bound := parseNumber(number)
		// In draft 4, the exclusive keyword is a flag on the inclusive one.
		switch order := value.Cmp(bound); {
		case keyword == "minimum" && (order < 0 || order == 0 && schema.Values["exclusiveMinimum"] == true),
			keyword == "maximum" && (order > 0 || order == 0 && schema.Values["exclusiveMaximum"] == true),
			keyword == "exclusiveMinimum" && order <= 0,
			keyword == "exclusiveMaximum" && order >= 0,
			keyword == "multipleOf" && bound.Sign() > 0 && !new(big.Rat).Quo(value, bound).IsInt():
			return false
		}
	}
	return true
}
