package jsonsample

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// maxOptionalDepth is the deepest object that gets a property only to be not empty.
const maxOptionalDepth = 3

// buildObject starts with the required properties. An agent executes the call, and an
// optional argument with a random value is more likely to make that fail.
func (g *generator) buildObject(schemas constraints, attempt int) []byte {
	minCount, maxCount := 0, maxTextSize
	var required, optional []string
	for _, s := range schemas {
		minCount, maxCount = narrowRange(minCount, maxCount, s.MinProperties, s.MaxProperties)
		required = append(required, s.Required...)
		optional = append(optional, slices.Sorted(maps.Keys(s.Properties))...)
	}
	if len(g.enclosing) <= maxOptionalDepth && attempt%2 == 0 {
		minCount = min(max(minCount, 1), maxCount)
	}
	fields := objectFields{names: map[string]bool{}}
	for _, name := range required {
		if !g.addField(&fields, schemas, name) {
			return nil
		}
	}
	for _, index := range g.random.Perm(len(optional)) {
		if len(fields.names) < minCount {
			g.addField(&fields, schemas, optional[index])
		}
	}
	for range min(minCount, maxTextSize) - len(fields.names) {
		if !g.validator.consumeSteps(1) {
			return nil
		}
		name, isAllowed := g.generateName(schemas)
		if isAllowed {
			g.addField(&fields, schemas, name)
		}
	}
	return joinElements('{', fields.texts, '}')
}

type objectFields struct {
	names map[string]bool
	texts [][]byte
}

// addField adds a property and those that it requires, and reports whether it succeeded.
func (g *generator) addField(fields *objectFields, schemas constraints, name string) bool {
	if fields.names[name] {
		return true
	}
	var valueSchemas constraints
	var dependents []string
	for _, s := range schemas {
		valueSchemas = append(valueSchemas, g.validator.findPropertySchemas(s, name)...)
		legacyDependents, _ := s.Dependencies[name].([]string)
		dependents = slices.Concat(dependents, s.DependentRequired[name], legacyDependents)
	}
	value := g.generateValue(valueSchemas)
	if value == nil {
		return false
	}
	fields.names[name] = true
	fields.texts = append(fields.texts, slices.Concat(encodeJSON(name), []byte(":"), value))
	for _, dependent := range dependents {
		g.addField(fields, schemas, dependent)
	}
	return true
}

// generateName returns the name of an undeclared property. It returns false if the
// object should have none, as the arguments of a function without parameters.
func (g *generator) generateName(schemas constraints) (name string, isAllowed bool) {
	var stringType jsonschema.Types
	stringType.Add("string")
	nameSchemas := constraints{{Types: &stringType}}
	for _, s := range schemas {
		if patterns := g.validator.listPropertyPatterns(s); len(patterns) > 0 {
			nameSchemas[0].Pattern = pickElement(g.random, patterns)
		} else if s.AdditionalProperties == false || s.Properties != nil && s.MinProperties == nil {
			return "", false
		}
		nameSchemas = nameSchemas.addSchemas(s.PropertyNames)
	}
	text := bytes.ReplaceAll(g.generateValue(nameSchemas), []byte{Wildcard}, []byte("a"))
	err := json.Unmarshal(text, &name)
	return name, err == nil
}

// listPropertyPatterns returns nil if the budget ends.
func (v *validator) listPropertyPatterns(s *jsonschema.Schema) []jsonschema.Regexp {
	if !v.consumeSteps(len(s.PatternProperties)) {
		return nil
	}
	return slices.SortedFunc(maps.Keys(s.PatternProperties), func(a, b jsonschema.Regexp) int {
		return strings.Compare(a.String(), b.String())
	})
}

func (v *validator) findPropertySchemas(s *jsonschema.Schema, name string) constraints {
	schemas := constraints{}.addSchemas(s.Properties[name])
	for _, pattern := range v.listPropertyPatterns(s) {
		if pattern.MatchString(name) {
			schemas = append(schemas, s.PatternProperties[pattern])
		}
	}
	if len(schemas) == 0 {
		return schemas.addSchemas(s.AdditionalProperties)
	}
	return schemas
}
