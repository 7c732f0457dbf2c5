// Package schema compiles a JSON schema to a grammar of valid documents.
//
// A grammar that forbids a token inside a value makes the model write another value. So it has
// every valid value in all usual spellings, with the exceptions that docs/models.md lists.
package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
	"github.com/caldera-inference/tandem/internal/llama/orderedjson"
)

// Limits on the work that a request can cause.
const (
	maxDepth           = 128
	maxSubschemaCount  = 20_000
	maxExpressionCount = 500_000
	maxComparisonCount = 500_000
)

type (
	expression = grammar.Expression
	object     = orderedjson.Object
)

// Options modify Compile.
type Options struct {
	// IsStrict makes a keyword that a grammar cannot enforce an error. Otherwise it is
	// ignored, and so are "format", the order of "properties" and a schema that no value satisfies.
	IsStrict bool
	// RequiresObject restricts the document to an object.
	RequiresObject bool
}

type compiler struct {
	*syntax
	isStrict bool
	root     any
	// references holds the compiled target of each $ref for each distinct set of sibling keywords.
	references map[string]expression
	// placeholders holds the expression that stood for each $ref inside its own target.
	placeholders map[string]expression
	// requirements holds the required members of each lazy object, which decide whether it has a value.
	requirements map[expression]expression
	// alternatives holds the result of listAlternatives for each $ref.
	alternatives map[string][]object
	// openReferences holds the valueDepth of each $ref whose target is being compiled.
	openReferences map[string]int
	// depth counts the enclosing subschemas, and valueDepth the objects and arrays.
	depth, valueDepth int
	// unionDepth counts the enclosing unions, and the targets of references, which a union may share.
	unionDepth     int
	subschemaCount int
	// comparisonCount counts the calls of isValid and excludesAlternative.
	comparisonCount int
	err             error
}

// Compiler adds schemas to one grammar, in which they share what they have in common.
type Compiler struct{ syntax *syntax }

// NewCompiler returns a compiler for rules.
func NewCompiler(rules *grammar.Grammar) Compiler { return Compiler{newSyntax(rules)} }

// Compile returns the documents of the encoded schema.
func (shared Compiler) Compile(encoded []byte, options Options) (grammar.Expression, error) {
	root, err := orderedjson.Decode(encoded)
	if err != nil {
		return grammar.Nothing, err
	}
	c := compiler{
		syntax: shared.syntax, isStrict: options.IsStrict, root: root, placeholders: map[string]expression{},
		references: map[string]expression{}, alternatives: map[string][]object{}, openReferences: map[string]int{},
		requirements: map[expression]expression{},
	}
	if hasRebasedReference(root, true, false) {
		c.reportUnenforceable(`a "$ref" in a subschema with its own "$id"`)
	}
	var anyDocument object
	if options.RequiresObject {
		anyDocument = newSchema("type", "object")
	}
	document := c.mergeSchemas(anyDocument, root)
	result := c.compileSchema(document)
	if unsatisfiable := c.findUnsatisfiableReferences(); len(unsatisfiable) > 0 {
		// Otherwise the grammar would allow the start of a document that cannot end.
		c.references = unsatisfiable
		result = c.compileSchema(document)
	}
	if result == grammar.Nothing && !c.isStrict {
		result = c.compileSchema(anyDocument)
	}
	if c.isWithinLimits() && result == grammar.Nothing {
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
	if !c.ConsumeSteps(1) {
		c.setError("the schema is too complex: %w", c.GetError())
	}
	if c.depth > maxDepth || c.subschemaCount > maxSubschemaCount || c.Len() > maxExpressionCount {
		c.setError("the schema is too large: the limits are %d levels, %d subschemas and %d grammar nodes", maxDepth, maxSubschemaCount, maxExpressionCount)
	}
	if c.comparisonCount > maxComparisonCount {
		c.setError(`the schema is too large: its "oneOf" and "enum" need more than %d comparisons`, maxComparisonCount)
	}
	return c.err == nil
}

// getKeyword returns the value of keyword, or the zero value if it is absent or null.
func getKeyword[T any](c *compiler, schema object, keyword string) T {
	value, hasType := schema.Values[keyword].(T)
	if !hasType && schema.Values[keyword] != nil && c.err == nil {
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
		return c.compileSchema(c.mergeAllOf(schema))
	case schema.Has("anyOf"):
		return c.compileUnion(c.listOptions(schema, "anyOf"))
	case hasValues(schema):
		return c.compileValues(schema)
	case schema.Has("oneOf"):
		return c.compileUnion(c.makeExclusive(c.listOptions(schema, "oneOf")))
	}
	var options []expression
	for _, name := range c.getGeneratedTypes(schema) {
		c.checkEnforceable(schema, name)
		options = append(options, c.compileType(schema, name))
	}
	return c.Choice(options...)
}

func (c *compiler) compileUnion(schemas []object) expression {
	c.unionDepth++
	defer func() { c.unionDepth-- }()
	var options []expression
	for _, schema := range schemas {
		options = append(options, c.compileSchema(schema))
	}
	return c.Choice(options...)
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

// getTypes returns the types that schema permits.
func (c *compiler) getTypes(schema object) []any {
	name, isSingle := schema.Values["type"].(string)
	switch {
	case isSingle:
		return []any{name}
	case schema.Has("type"):
		return getKeyword[[]any](c, schema, "type")
	default:
		return []any{"object", "array", "string", "number", "boolean", "null"}
	}
}

// getGeneratedTypes returns the declared types, or else those that the keywords suggest.
func (c *compiler) getGeneratedTypes(schema object) []any {
	switch {
	case schema.Has("type"):
	case slices.ContainsFunc([]string{"properties", "required", "additionalProperties"}, schema.Has):
		return []any{"object"}
	case schema.Has("items") || schema.Has("prefixItems"):
		return []any{"array"}
	}
	return c.getTypes(schema)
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
