package schema

import (
	"fmt"
	"reflect"
	"slices"
)

// mergeSchemas returns a schema for the values that satisfy both first and other.
func (c *compiler) mergeSchemas(first object, other any) object {
	c.subschemaCount++
	if !c.isWithinLimits() {
		return first
	}
	second := c.getConstraints(other)
	mixesItems := first.Has("items") && second.Has("prefixItems") || first.Has("prefixItems") && second.Has("items")
	if mixesItems && !reflect.DeepEqual(first.Values["prefixItems"], second.Values["prefixItems"]) {
		c.reportUnenforceable(`"items" and "prefixItems" of two schemas at once`)
	}
	result := first.CopyWithout()
	for _, keyword := range second.Keys {
		value := second.Values[keyword]
		switch {
		case keyword == "required" || keyword == "allOf" || keyword == excludedNames:
			result.Set(keyword, slices.Concat(getKeyword[[]any](c, result, keyword), getKeyword[[]any](c, second, keyword)))
		case !first.Has(keyword) || reflect.DeepEqual(first.Values[keyword], value):
			result.Set(keyword, value)
		case keyword == "$ref":
			// compileSchema resolves the first $ref before it comes to allOf.
			result.Set("allOf", slices.Concat(getKeyword[[]any](c, result, "allOf"), []any{newSchema(keyword, value)}))
		case keyword == "properties":
			// These are merged below, since they also depend on additionalProperties.
		case keyword == "additionalProperties" || keyword == "propertyNames" || keyword == "items":
			result.Set(keyword, intersectSchemas(first.Values[keyword], value))
		case keyword == "enum":
			isExcluded := func(value any) bool { return !c.isValid(value, newSchema(keyword, first.Values[keyword])) }
			result.Set(keyword, slices.DeleteFunc(slices.Clone(getKeyword[[]any](c, second, keyword)), isExcluded))
		case keyword == "type":
			result.Set(keyword, intersectTypes(c.getTypes(first), c.getTypes(second)))
		default:
			c.reportUnenforceable(fmt.Sprintf("two different values of %q at once", keyword))
		}
	}
	if result.Has("properties") {
		result.Set("properties", c.mergeProperties(first, second))
	}
	return result
}

func (c *compiler) mergeProperties(first, second object) object {
	var result object
	for _, schema := range []object{first, second} {
		for _, name := range getKeyword[object](c, schema, "properties").Keys {
			result.Set(name, intersectSchemas(c.getPropertySchema(first, name), c.getPropertySchema(second, name)))
		}
	}
	return result
}

// intersectSchemas accepts nil for an absent subschema.
func intersectSchemas(first, second any) any {
	switch {
	case first == nil:
		return second
	case second == nil:
		return first
	default:
		return newSchema("allOf", []any{first, second})
	}
}

func (c *compiler) mergeAllOf(schema object) object {
	merged := schema.CopyWithout("allOf")
	for _, part := range getKeyword[[]any](c, schema, "allOf") {
		merged = c.mergeSchemas(merged, part)
	}
	return merged
}

// inlineSchemas returns an equivalent of schema without $ref and allOf.
func (c *compiler) inlineSchemas(schema object) object {
	c.depth++
	defer func() { c.depth-- }()
	switch {
	case !c.isWithinLimits():
		return object{}
	case schema.Has("$ref"):
		return c.inlineSchemas(c.mergeSchemas(schema.CopyWithout("$ref"), c.resolveReference(getKeyword[string](c, schema, "$ref"))))
	case schema.Has("allOf"):
		return c.inlineSchemas(c.mergeAllOf(schema))
	default:
		return schema
	}
}

// listOptions returns each option of the union keyword, merged with the other keywords.
func (c *compiler) listOptions(schema object, keyword string) []object {
	var options []object
	for _, option := range getKeyword[[]any](c, schema, keyword) {
		options = append(options, c.mergeSchemas(schema.CopyWithout(keyword), option))
	}
	return options
}

func includesType(types []any, name any) bool {
	return slices.Contains(types, name) || name == "integer" && slices.Contains(types, "number")
}

func intersectTypes(first, second []any) []any {
	names := []any{"object", "array", "string", "number", "integer", "boolean", "null"}
	return slices.DeleteFunc(names, func(name any) bool { return !includesType(first, name) || !includesType(second, name) })
}
