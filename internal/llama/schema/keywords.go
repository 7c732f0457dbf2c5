package schema

import (
	"fmt"
	"slices"
	"strconv"
)

var enforcedKeywords = []string{
	"$ref", "allOf", "anyOf", "oneOf", "const", "enum", "type",
	"properties", "required", "additionalProperties", "propertyNames",
	"items", "prefixItems", "minItems", "maxItems", "minLength", "maxLength", "pattern", "format",
	"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf", excludedNames,
}

// unenforceableKeywords holds the type that each restricts, or "" for all types.
var unenforceableKeywords = map[string]string{
	"not": "", "if": "", "$dynamicRef": "", "$recursiveRef": "", "contains": "array", "uniqueItems": "array",
	"patternProperties": "object", "minProperties": "object", "maxProperties": "object",
	"dependencies": "object", "dependentRequired": "object", "dependentSchemas": "object",
}

func (c *compiler) checkEnforceable(schema object, typeName any) {
	for _, keyword := range schema.Keys {
		restrictedType, isListed := unenforceableKeywords[keyword]
		isDisabled := (keyword == "uniqueItems" || keyword == "not") && schema.Values[keyword] == false
		if isListed && !isDisabled && (restrictedType == "" || restrictedType == typeName) {
			c.reportUnenforceable(strconv.Quote(keyword))
		}
	}
}

// getConstraints returns a new object with the keywords of a schema that restrict values.
// It replaces those whose meaning would change in a merge with another schema.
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
		if !c.ConsumeSteps(1 + countChildren(schema.Values[keyword])) {
			return object{}
		}
		if _, isUnenforceable := unenforceableKeywords[keyword]; isUnenforceable || slices.Contains(enforcedKeywords, keyword) {
			result.Set(keyword, schema.Values[keyword])
		}
	}
	if tuple, isTuple := schema.Values["items"].([]any); isTuple {
		// This is the spelling of drafts before 2020.
		result = result.CopyWithout("items")
		result.Set("prefixItems", tuple)
		if schema.Has("additionalItems") {
			result.Set("items", schema.Values["additionalItems"])
		}
	}
	result = c.replaceUnevaluated(result, schema, "unevaluatedProperties", "additionalProperties")
	return c.replaceUnevaluated(result, schema, "unevaluatedItems", "items")
}

func countChildren(value any) int {
	items, _ := value.([]any)
	members, _ := value.(object)
	return len(items) + len(members.Keys)
}

// replaceUnevaluated adds keyword of source to constraints, under the name replacement. The two
// mean the same once constraints lists the properties and items that its $ref and allOf evaluate.
// The $ref remains, since compileOnce ends a recursion only there.
func (c *compiler) replaceUnevaluated(constraints, source object, keyword, replacement string) object {
	if source.Values[keyword] == nil || source.Values[keyword] == true {
		return constraints
	}
	merged := c.inlineSchemas(constraints)
	// These keywords evaluate further properties or items, and are themselves unenforceable.
	if merged.Has(replacement) || merged.Has("if") || merged.Has(map[string]string{"items": "contains", "additionalProperties": "dependentSchemas"}[replacement]) {
		return constraints
	}
	if merged.Has("anyOf") || merged.Has("oneOf") {
		c.reportUnenforceable(fmt.Sprintf(`%q together with "anyOf" or "oneOf"`, keyword))
		return constraints
	}
	if replacement == "items" && merged.Has("prefixItems") {
		constraints.Set("prefixItems", merged.Values["prefixItems"])
	}
	if replacement == "additionalProperties" && merged.Has("properties") {
		properties := getKeyword[object](c, constraints, "properties").CopyWithout()
		for _, name := range getKeyword[object](c, merged, "properties").Keys {
			if !properties.Has(name) {
				properties.Set(name, true)
			}
		}
		constraints.Set("properties", properties)
	}
	constraints.Set(replacement, source.Values[keyword])
	return constraints
}
