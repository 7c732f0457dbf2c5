// Package schema compiles a JSON schema to a grammar of valid documents.
//
// The grammar need not contain every valid document: properties come in the
// schema's order, and an object that lists properties gets no others.
package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
	"github.com/caldera-inference/tandem/internal/llama/orderedjson"
)

// Limits on the work that a request can cause.
const (
	maxDepth           = 128
	maxSubschemaCount  = 20_000
	maxExpressionCount = 500_000
)

var unenforceableKeywords = []string{
	"not", "if", "contains", "uniqueItems", "patternProperties", "minProperties", "maxProperties",
	"dependencies", "dependentRequired", "dependentSchemas", "$dynamicRef",
}

type (
	expression = grammar.Expression
	object     = orderedjson.Object
)

// Options modify Compile.
type Options struct {
	// IsStrict makes a keyword that a grammar cannot enforce an error. Otherwise it is ignored.
	IsStrict bool
	// RequiresObject restricts the document to an object.
	RequiresObject bool
}

type compiler struct {
	*syntax
	isStrict bool
	root     any
	// references holds the compiled target of each $ref.
	references map[string]expression
	// openReferences holds the valueDepth of each $ref whose target is being compiled.
	openReferences map[string]int
	// depth counts the enclosing subschemas, and valueDepth the objects and arrays.
	depth, valueDepth int
	subschemaCount    int
	err               error
}

// Compile adds the documents of the encoded schema to rules.
func Compile(rules *grammar.Grammar, encoded []byte, options Options) (grammar.Expression, error) {
	root, err := orderedjson.Decode(encoded)
	if err != nil {
		return grammar.Nothing, err
	}
	c := compiler{syntax: newSyntax(rules), isStrict: options.IsStrict, root: root, references: map[string]expression{}, openReferences: map[string]int{}}
	if options.RequiresObject {
		root = c.mergeSchemas(newSchema("type", "object"), root)
	}
	result := c.compileSchema(root)
	if result == grammar.Nothing {
		c.setError("no value satisfies the schema")
	}
	return result, c.err
}

func newSchema(keyword string, value any) object {
	var result object
	result.Set(keyword, value)
	return result
}

// setError records the first error.
func (c *compiler) setError(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

func (c *compiler) reportUnenforceable(description string) {
	if c.isStrict {
		c.setError("this model's engine cannot enforce %s", description)
	}
}

// isWithinLimits reports whether compilation may go on.
func (c *compiler) isWithinLimits() bool {
	if c.depth > maxDepth || c.subschemaCount > maxSubschemaCount || c.Len() > maxExpressionCount {
		c.setError("the schema is too large: the limits are %d levels, %d subschemas and %d grammar nodes", maxDepth, maxSubschemaCount, maxExpressionCount)
	}
	return c.err == nil
}

// getKeyword returns the value of keyword, or the zero value if it is absent or null.
func getKeyword[T any](c *compiler, schema object, keyword string) T {
	value, hasType := schema.Values[keyword].(T)
	if !hasType && schema.Values[keyword] != nil {
		c.setError("%q has a value of the wrong type: %.80s", keyword, encodeValue(schema.Values[keyword]))
	}
	return value
}

func (c *compiler) getCount(schema object, keyword string, defaultCount int) int {
	count, err := getKeyword[json.Number](c, schema, keyword).Float64()
	if err != nil {
		return defaultCount
	}
	return int(min(max(count, 0), grammar.Unbounded))
}

func encodeValue(value any) string {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	// A decoded value always has an encoding.
	_ = encoder.Encode(value)
	return strings.TrimSuffix(buffer.String(), "\n")
}

// compileSchema accepts nil for an absent subschema.
func (c *compiler) compileSchema(value any) expression {
	c.subschemaCount++
	c.depth++
	defer func() { c.depth-- }()
	schema := c.getConstraints(value)
	switch {
	case !c.isWithinLimits():
		return grammar.Nothing
	case len(schema.Keys) == 0:
		return c.anyValue
	case schema.Has("$ref"):
		return c.compileReference(getKeyword[string](c, schema, "$ref"), schema.CopyWithout("$ref"))
	case schema.Has("allOf"):
		merged := schema.CopyWithout("allOf")
		for _, part := range getKeyword[[]any](c, schema, "allOf") {
			merged = c.mergeSchemas(merged, part)
		}
		return c.compileSchema(merged)
	case schema.Has("anyOf"):
		return c.compileUnion(schema, "anyOf")
	case schema.Has("oneOf"):
		return c.compileUnion(schema, "oneOf")
	case schema.Has("const"):
		return c.compileValues([]any{schema.Values["const"]}, c.getTypes(schema))
	case schema.Has("enum"):
		return c.compileValues(getKeyword[[]any](c, schema, "enum"), c.getTypes(schema))
	}
	for _, keyword := range unenforceableKeywords {
		if schema.Has(keyword) && schema.Values[keyword] != false {
			c.reportUnenforceable(strconv.Quote(keyword))
		}
	}
	var options []expression
	for _, name := range c.getTypes(schema) {
		options = append(options, c.compileType(schema, name))
	}
	return c.Choice(options...)
}

func (c *compiler) compileUnion(schema object, keyword string) expression {
	var options []expression
	for _, option := range getKeyword[[]any](c, schema, keyword) {
		options = append(options, c.compileSchema(c.mergeSchemas(schema.CopyWithout(keyword), option)))
	}
	return c.Choice(options...)
}

// compileValues matches those of values that have one of types.
func (c *compiler) compileValues(values, types []any) expression {
	var options []expression
	for _, value := range values {
		if len(intersectTypes([]any{getTypeName(value)}, types)) > 0 {
			options = append(options, c.compileLiteral(value))
		}
	}
	return c.Choice(options...)
}

func (c *compiler) compileLiteral(value any) expression {
	encoded := encodeValue(value)
	if c.Len()+len(encoded) > maxExpressionCount {
		c.setError("the schema is too large: its names and values need more than %d grammar nodes", maxExpressionCount)
		return grammar.Nothing
	}
	return c.Literal(encoded)
}

func getTypeName(value any) string {
	switch value := value.(type) {
	case object:
		return "object"
	case []any:
		return "array"
	case string:
		return "string"
	case bool:
		return "boolean"
	case json.Number:
		if parseNumber(value).IsInt() {
			return "integer"
		}
		return "number"
	default:
		return "null"
	}
}

// getTypes returns the declared types, or else those that the keywords suggest.
func (c *compiler) getTypes(schema object) []any {
	name, isSingle := schema.Values["type"].(string)
	switch {
	case isSingle:
		return []any{name}
	case schema.Has("type"):
		return getKeyword[[]any](c, schema, "type")
	case slices.ContainsFunc([]string{"properties", "required", "additionalProperties"}, schema.Has):
		return []any{"object"}
	case schema.Has("items") || schema.Has("prefixItems"):
		return []any{"array"}
	default:
		return []any{"object", "array", "string", "number", "boolean", "null"}
	}
}

func (c *compiler) compileType(schema object, name any) expression {
	c.valueDepth++
	defer func() { c.valueDepth-- }()
	switch name {
	case "object":
		return c.compileObject(schema)
	case "array":
		return c.compileArray(schema)
	case "string":
		return c.compileString(schema)
	case "number", "integer":
		return c.compileNumber(schema, name == "integer")
	case "boolean":
		return c.boolean
	case "null":
		return c.Literal("null")
	default:
		c.reportUnenforceable(fmt.Sprintf("the unknown type %.80s", encodeValue(name)))
		return c.anyValue
	}
}

func (c *compiler) compileReference(reference string, siblings object) expression {
	if len(siblings.Keys) > 0 {
		return c.compileSchema(c.mergeSchemas(siblings, c.resolveReference(reference)))
	}
	if _, isKnown := c.references[reference]; !isKnown {
		// Recursive uses get this placeholder.
		c.references[reference] = c.Lazy(func() expression { return c.references[reference] })
		c.openReferences[reference] = c.valueDepth
		c.references[reference] = c.compileSchema(c.resolveReference(reference))
		delete(c.openReferences, reference)
	}
	if depth, isOpen := c.openReferences[reference]; isOpen && depth == c.valueDepth {
		// A cycle that enters no object or array adds no value.
		return grammar.Nothing
	}
	return c.references[reference]
}

var pointerUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

func (c *compiler) resolveReference(reference string) any {
	pointer, err := url.PathUnescape(reference)
	segments := strings.Split(pointer, "/")
	target := c.root
	for _, segment := range segments[1:] {
		target = getChild(target, pointerUnescaper.Replace(segment))
	}
	if err != nil || segments[0] != "#" || target == nil {
		c.reportUnenforceable(fmt.Sprintf("the $ref %q, which names no part of the schema", reference))
		return true
	}
	return target
}

func getChild(parent any, name string) any {
	if items, isArray := parent.([]any); isArray {
		index, err := strconv.Atoi(name)
		if err != nil || index < 0 || index >= len(items) {
			return nil
		}
		return items[index]
	}
	members, _ := parent.(object)
	return members.Values[name]
}
