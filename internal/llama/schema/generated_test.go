package schema

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

var schemaCount = flag.Int("schemas", 600, "number of schemas that TestGeneratedSchemas generates")

// schemaGenerator draws from few names and values, so that keywords interact.
type schemaGenerator struct {
	*rand.Rand
	// isExplicit gives each schema a "type" and "additionalProperties", whose defaults a grammar narrows.
	isExplicit bool
}

func (g schemaGenerator) drawWord(words string) string {
	list := strings.Fields(words)
	return list[g.IntN(len(list))]
}

func (g schemaGenerator) drawJSON(values string) any { return json.RawMessage(g.drawWord(values)) }

func (g schemaGenerator) drawList(drawItem func() any) []any {
	items := make([]any, 1+g.IntN(3))
	for index := range items {
		items[index] = drawItem()
	}
	return items
}

func (g schemaGenerator) drawValue() any {
	return g.drawJSON(`null true 0 1 1.0 2 -3 2.5 1e1 "" "a" "b" "abc" "é" [] [1] [1,1] ["a",2] {} {"a":1} {"b":"a","a":2} {"c":{"a":[]}}`)
}

// drawSchema returns a schema of at most depth levels, in which each $ref is one of references.
func (g schemaGenerator) drawSchema(depth int, references string) any {
	if depth == 0 || g.IntN(12) == 0 {
		return g.drawJSON(`true false {} {"type":"integer"} {"type":"string"} {"const":1} {"const":"a"}`)
	}
	schema := map[string]any{}
	for range 1 + g.IntN(4) {
		keyword := g.drawWord(`type type type enum enum const $ref allOf anyOf oneOf oneOf
			properties properties required required additionalProperties propertyNames unevaluatedProperties
			items prefixItems minItems maxItems unevaluatedItems minLength maxLength pattern
			minimum maximum exclusiveMinimum exclusiveMaximum multipleOf`)
		if g.IntN(30) == 0 {
			keyword = g.drawWord(`not if then else contains minContains maxContains uniqueItems
				patternProperties minProperties maxProperties dependentRequired dependentSchemas`)
		}
		schema[keyword] = g.drawKeywordValue(keyword, depth-1, references)
	}
	if g.isExplicit {
		defaults := map[string]any{"type": g.drawJSON(`["object","array","string","number","boolean","null"]`), "additionalProperties": true}
		maps.Copy(defaults, schema)
		return defaults
	}
	return schema
}

// drawRoot returns an encoded schema with definitions.
func (g schemaGenerator) drawRoot(depth int) (source string, isObject bool) {
	root, isObject := g.drawSchema(depth, "#/$defs/first #/$defs/second").(map[string]any)
	if !isObject {
		return "", false
	}
	root["$defs"] = map[string]any{"any": true, "first": g.drawSchema(1, "#/$defs/any"), "second": g.drawSchema(2, "#/$defs/first")}
	return encodeValue(root), true
}

func (g schemaGenerator) drawKeywordValue(keyword string, depth int, references string) any {
	drawSchema := func() any { return g.drawSchema(depth, references) }
	// Inside a property or an item, a reference may be recursive.
	drawChild := func() any { return g.drawSchema(depth, "#/$defs/first #/$defs/second #") }
	switch keyword {
	case "type":
		return g.drawJSON(`"object" "object" "array" "string" "number" "integer" "boolean" "null" ["string","null"] ["integer","array"]`)
	case "const":
		return g.drawValue()
	case "enum":
		return g.drawList(g.drawValue)
	case "$ref":
		return g.drawWord(references)
	case "allOf", "anyOf", "oneOf":
		return g.drawList(drawSchema)
	case "not", "if", "then", "else":
		return drawSchema()
	case "dependentSchemas":
		return map[string]any{"a": drawSchema()}
	case "prefixItems":
		return g.drawList(drawChild)
	case "properties", "patternProperties":
		return map[string]any{g.drawWord("a b"): drawChild(), g.drawWord("a b c"): drawChild()}
	case "required":
		return g.drawJSON(`["a"] ["b"] ["a","b"] ["c"] []`)
	case "dependentRequired":
		return g.drawJSON(`{"a":["b"]}`)
	case "uniqueItems":
		return g.drawJSON("true false")
	case "pattern":
		return g.drawWord(`a ^a b$ ^[ab]+$ ^a|b$ ^(ab)*$ a?^b (^a)+$ a$b? (^|c)a ^.{2}$ ^\S\d?$`)
	case "minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum":
		return g.drawJSON("-3 0 1 1.5 2 10")
	case "multipleOf":
		return g.drawJSON("0.5 2 2.5 3")
	case "minItems", "maxItems", "minLength", "maxLength", "minContains", "maxContains", "minProperties", "maxProperties":
		return g.IntN(4)
	default:
		return drawChild()
	}
}

func TestGeneratedSchemas(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	acceptedCount := 0
	for seed := range *schemaCount {
		source, isObject := schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}.drawRoot(1 + seed%3)
		if !isObject {
			continue
		}
		rules := grammar.New()
		start, err := NewCompiler(rules).Compile([]byte(source), Options{IsStrict: true})
		if err != nil {
			continue
		}
		acceptedCount++
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkDocuments(t, source, rules, start, 10) })
	}
	t.Logf("%d of %d schemas were accepted", acceptedCount, *schemaCount)
	if acceptedCount < *schemaCount/3 {
		t.Error("expected at least a third of the schemas to be accepted")
	}
}
