package schema

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// maxPropertyCount limits one object, since matching optional properties is quadratic.
const maxPropertyCount = 1000

// getPropertySchema returns nil if schema does not restrict the property name.
func (c *compiler) getPropertySchema(schema object, name string) any {
	if properties := getKeyword[object](c, schema, "properties"); properties.Has(name) {
		return properties.Values[name]
	}
	return schema.Values["additionalProperties"]
}

// isMap reports whether the grammar lets the model choose the names of the properties.
func (c *compiler) isMap(schema object) bool {
	nameCount := len(getKeyword[object](c, schema, "properties").Keys) + len(getKeyword[[]any](c, schema, "required"))
	return nameCount == 0 && (schema.Values["additionalProperties"] != nil || !schema.Has("properties"))
}

func (c *compiler) compileObject(schema object) expression {
	additional := schema.Values["additionalProperties"]
	properties := getKeyword[object](c, schema, "properties").CopyWithout()
	isRequired := map[string]bool{}
	for _, value := range getKeyword[[]any](c, schema, "required") {
		name, isString := value.(string)
		if !isString {
			c.setError(`"required" lists %.80s, which is not a string`, encodeValue(value))
		}
		isRequired[name] = true
		if !properties.Has(name) {
			properties.Set(name, additional)
		}
	}
	if len(properties.Keys) > maxPropertyCount {
		c.setError("an object has %d properties, and the limit is %d", len(properties.Keys), maxPropertyCount)
		return grammar.Nothing
	}
	if c.isMap(schema) {
		name := c.compileSchema(c.mergeSchemas(newSchema("type", "string"), schema.Values["propertyNames"]))
		return c.enclosed("{", c.list(c.Sequence(name, c.colon, c.compileSchema(additional))), "}")
	}

	// Both match the properties from name on: one at the start, one after a property.
	atStart, afterProperty := grammar.Empty, grammar.Empty
	for _, name := range slices.Backward(properties.Keys) {
		fromName := c.Sequence(c.compileLiteral(name), c.colon, c.compileSchema(properties.Values[name]), afterProperty)
		if !c.isValid(name, schema.Values["propertyNames"]) {
			fromName = grammar.Nothing
		}
		if isRequired[name] {
			atStart, afterProperty = grammar.Nothing, grammar.Nothing
		}
		atStart = c.Choice(atStart, fromName)
		afterProperty = c.Choice(afterProperty, c.Sequence(c.comma, fromName))
	}
	return c.enclosed("{", atStart, "}")
}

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
