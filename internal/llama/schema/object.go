package schema

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// maxPropertyCount limits one object, since matching its properties is quadratic.
const maxPropertyCount = 1000

// getPropertySchema returns nil if schema does not restrict the property name.
func (c *compiler) getPropertySchema(schema object, name string) any {
	if properties := getKeyword[object](c, schema, "properties"); properties.Has(name) {
		return properties.Values[name]
	}
	return getAdditionalSchema(schema)
}

// getAdditionalSchema returns a schema for all properties that "properties" does not list, or nil.
func getAdditionalSchema(schema object) any {
	if schema.Has("patternProperties") {
		return nil
	}
	return schema.Values["additionalProperties"]
}

// isOpen reports whether the model may choose names of properties. It may not if the schema
// lists properties and mentions no others, because a response's schema is not in the prompt.
func isOpen(schema object) bool {
	return !schema.Has("properties") || schema.Values["additionalProperties"] != nil ||
		slices.ContainsFunc([]string{"patternProperties", "if", "dependencies", "dependentSchemas", "dependentRequired"}, schema.Has)
}

// listProperties returns the schema of each property that schema names, and those that it requires.
func (c *compiler) listProperties(schema object) (properties object, isRequired map[string]bool) {
	properties, isRequired = getKeyword[object](c, schema, "properties").CopyWithout(), map[string]bool{}
	addProperties := func(names []any, subschema any) {
		for _, value := range names {
			if name, isString := value.(string); isString && !properties.Has(name) {
				properties.Set(name, subschema)
			}
		}
	}
	required := getKeyword[[]any](c, schema, "required")
	for _, value := range required {
		name, isString := value.(string)
		if !isString {
			c.setError(`"required" lists %.80s, which is not a string`, encodeValue(value))
		}
		isRequired[name] = true
	}
	addProperties(required, getAdditionalSchema(schema))
	addProperties(getKeyword[[]any](c, schema, excludedNames), false)
	if len(properties.Keys) > 0 && isOpen(schema) {
		if names := c.inlineSchemas(c.getConstraints(schema.Values["propertyNames"])); hasValues(names) {
			addProperties(c.listValues(names), getAdditionalSchema(schema))
		}
	}
	return properties, isRequired
}

func (c *compiler) compileObject(schema object) expression {
	properties, isRequired := c.listProperties(schema)
	if len(properties.Keys) > maxPropertyCount {
		c.setError("an object has %d properties, and the limit is %d", len(properties.Keys), maxPropertyCount)
		return grammar.Nothing
	}
	if len(properties.Keys) == 0 && isOpen(schema) {
		return c.enclosed("{", c.list(c.Sequence(c.compileNames(schema), c.colon, c.compileSchema(getAdditionalSchema(schema)))), "}")
	}
	var members []member
	for _, name := range properties.Keys {
		value := c.compileSchema(properties.Values[name])
		if !c.isValid(name, schema.Values["propertyNames"]) {
			value = grammar.Nothing
		}
		members = append(members, c.newMember(name, value, isRequired[name]))
	}
	return c.compileMembers(members, c.compileOtherMember(schema, properties.Keys), c.isStrict)
}

func (c *compiler) compileNames(schema object) expression {
	return c.compileSchema(c.mergeSchemas(newSchema("type", "string"), schema.Values["propertyNames"]))
}

// compileOtherMember matches a member whose name is not among names, after its opening quote.
func (c *compiler) compileOtherMember(schema object, names []string) expression {
	if !isOpen(schema) || hasValues(c.inlineSchemas(c.getConstraints(schema.Values["propertyNames"]))) {
		return grammar.Nothing
	}
	value := c.compileSchema(getAdditionalSchema(schema))
	if value == grammar.Nothing || !c.isWithinLimits() {
		return grammar.Nothing
	}
	if c.compileNames(schema) != c.Sequence(c.Literal(`"`), c.stringRest) {
		c.reportUnenforceable(`"propertyNames" for an object with both named and other properties`)
	}
	return c.Sequence(c.compileOtherName(slices.Sorted(slices.Values(names))), c.colon, value)
}

// compileOtherName matches any text but the sorted suffixes, which it modifies, and a closing quote.
func (c *compiler) compileOtherName(suffixes []string) expression {
	var options []expression
	if suffixes[0] == "" {
		suffixes = suffixes[1:]
	} else {
		options = append(options, c.Literal(`"`))
	}
	var otherRanges []rune
	low := rune(0)
	for len(suffixes) > 0 && c.isWithinLimits() {
		character, size := utf8.DecodeRuneInString(suffixes[0])
		prefix, count := suffixes[0][:size], 0
		for ; count < len(suffixes) && strings.HasPrefix(suffixes[count], prefix); count++ {
			suffixes[count] = suffixes[count][size:]
		}
		options = append(options, c.Sequence(c.compileClass(character, character), c.compileOtherName(suffixes[:count])))
		if low < character {
			otherRanges = append(otherRanges, low, character-1)
		}
		suffixes, low = suffixes[count:], character+1
	}
	if low <= utf8.MaxRune {
		otherRanges = append(otherRanges, low, utf8.MaxRune)
	}
	return c.Choice(append(options, c.Sequence(c.compileClass(otherRanges...), c.stringRest))...)
}
