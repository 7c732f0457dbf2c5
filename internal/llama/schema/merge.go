package schema

import (
	"fmt"
	"reflect"
	"slices"
)

var enforcedKeywords = []string{
	"$ref", "allOf", "anyOf", "oneOf", "const", "enum", "type",
	"properties", "required", "additionalProperties", "propertyNames",
	"items", "prefixItems", "minItems", "maxItems", "minLength", "maxLength", "pattern", "format",
	"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf",
}

// getConstraints returns a new object with the keywords of a schema that restrict values.
func (c *compiler) getConstraints(value any) object {
	if value == false {
		return newSchema("enum", []any{})
	}
	schema, isObject := value.(object)
	if !isObject && value != nil && value != true {
		c.setError("%.80s is not a schema", encodeValue(value))
	}
	var result object
	for _, keyword := range schema.Keys {
		if slices.Contains(enforcedKeywords, keyword) || slices.Contains(unenforceableKeywords, keyword) {
			result.Set(keyword, schema.Values[keyword])
		}
	}
	return result
}

// mergeSchemas returns a schema for the values that satisfy both first and other.
func (c *compiler) mergeSchemas(first object, other any) object {
	c.subschemaCount++
	if !c.isWithinLimits() {
		return first
	}
	second := c.getConstraints(other)
	if first.Has("items") && second.Has("prefixItems") || first.Has("prefixItems") && second.Has("items") {
		c.reportUnenforceable(`"items" and "prefixItems" of two schemas at once`)
	}
	result := first.CopyWithout()
	for _, keyword := range second.Keys {
		value := second.Values[keyword]
		switch {
		case keyword == "required" || keyword == "allOf":
			result.Set(keyword, slices.Concat(getKeyword[[]any](c, result, keyword), getKeyword[[]any](c, second, keyword)))
		case !first.Has(keyword) || reflect.DeepEqual(first.Values[keyword], value):
			result.Set(keyword, value)
		case keyword == "$ref":
			// compileSchema resolves the first $ref before it comes to allOf.
			result.Set("allOf", slices.Concat(getKeyword[[]any](c, result, "allOf"), []any{newSchema(keyword, value)}))
		case keyword == "properties":
			result.Set(keyword, mergeProperties(getKeyword[object](c, first, keyword), getKeyword[object](c, second, keyword)))
		case keyword == "type":
			result.Set(keyword, intersectTypes(c.getTypes(first), c.getTypes(second)))
		default:
			c.reportUnenforceable(fmt.Sprintf("two different values of %q at once", keyword))
		}
	}
	return result
}

func mergeProperties(first, second object) object {
	result := first.CopyWithout()
	for _, name := range second.Keys {
		result.Set(name, newSchema("allOf", []any{first.Values[name], second.Values[name]}))
	}
	return result
}

func intersectTypes(first, second []any) []any {
	includes := func(types []any, name any) bool {
		return slices.Contains(types, name) || name == "integer" && slices.Contains(types, "number")
	}
	names := []any{"object", "array", "string", "number", "integer", "boolean", "null"}
	return slices.DeleteFunc(names, func(name any) bool { return !includes(first, name) || !includes(second, name) })
}
