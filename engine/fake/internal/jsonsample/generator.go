package jsonsample

import (
	"encoding/json"
	"math/rand/v2"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

const (
	maxTextSize = 1 << 15
	// maxAttempts is the number of candidates for one value.
	maxAttempts = 16
	// maxRecursion is the number of times that a schema may be nested in itself.
	maxRecursion = 2
)

// constraints are the schemas that apply to one value.
type constraints []*jsonschema.Schema

// addSchemas appends those of candidates that are schemas. The library's optional
// keywords hold nil, a schema, a list of schemas or a boolean.
func (c constraints) addSchemas(candidates ...any) constraints {
	for _, candidate := range candidates {
		switch value := candidate.(type) {
		case []*jsonschema.Schema:
			c = append(c, value...)
		case *jsonschema.Schema:
			if value != nil {
				c = append(c, value)
			}
		case *jsonschema.DynamicRef:
			if value != nil {
				c = append(c, value.Ref)
			}
		}
	}
	return c
}

// narrowRange returns the intersection of low to high with the optional bounds.
func narrowRange(low, high int, minimum, maximum *int) (int, int) {
	if minimum != nil {
		low = max(low, *minimum)
	}
	if maximum != nil {
		high = min(high, *maximum)
	}
	return low, high
}

// generator builds one value. Its methods return JSON text, or nil if they fail.
type generator struct {
	random    *rand.Rand
	validator validator
	// enclosing holds the schemas of the values that contain the current one.
	enclosing []constraints
}

func (g *generator) generateValue(schemas constraints) []byte {
	for attempt := range maxAttempts {
		resolved, isResolved := g.resolveSchemas(nil, schemas)
		if !isResolved || !g.validator.consumeSteps(1) {
			return nil
		}
		g.enclosing = append(g.enclosing, resolved)
		text := g.buildValue(resolved, attempt)
		g.enclosing = g.enclosing[:len(g.enclosing)-1]
		if text != nil && len(text) <= maxTextSize && g.validator.isValid(text, schemas) {
			return text
		}
	}
	return nil
}

// resolveSchemas appends to resolved the schemas, all that they reference, and one
// random branch of each alternative.
func (g *generator) resolveSchemas(resolved, schemas constraints) (constraints, bool) {
	for _, s := range schemas {
		if slices.Contains(resolved, s) {
			continue
		}
		if !g.validator.consumeSteps(1) || g.countEnclosing(s) > maxRecursion || s.Bool != nil && !*s.Bool {
			return nil, false
		}
		var isResolved bool
		resolved, isResolved = g.resolveSchemas(append(resolved, s), constraints{}.addSchemas(s.Ref, s.RecursiveRef, s.DynamicRef, s.AllOf))
		for _, branches := range listAlternatives(s) {
			if isResolved && len(branches) > 0 {
				resolved, isResolved = g.resolveBranch(resolved, branches)
			}
		}
		if !isResolved {
			return nil, false
		}
	}
	return resolved, true
}

func listAlternatives(s *jsonschema.Schema) [][]constraints {
	alternatives := [][]constraints{
		slices.Collect(slices.Chunk(constraints(s.AnyOf), 1)),
		slices.Collect(slices.Chunk(constraints(s.OneOf), 1)),
	}
	if s.If != nil {
		alternatives = append(alternatives, []constraints{constraints{s.If}.addSchemas(s.Then), constraints{}.addSchemas(s.Else)})
	}
	return alternatives
}

func (g *generator) resolveBranch(resolved constraints, branches []constraints) (constraints, bool) {
	for _, index := range g.random.Perm(len(branches)) {
		extended, isResolved := g.resolveSchemas(resolved, branches[index])
		if isResolved {
			return extended, true
		}
	}
	return nil, false
}

func (g *generator) countEnclosing(s *jsonschema.Schema) (count int) {
	for _, schemas := range g.enclosing {
		if slices.Contains(schemas, s) {
			count++
		}
	}
	return count
}

// buildValue returns a candidate. Those after attempt 0 vary more.
func (g *generator) buildValue(schemas constraints, attempt int) []byte {
	if literals := findLiterals(schemas); len(literals) > 0 {
		return encodeJSON(pickElement(g.random, literals))
	}
	switch g.pickType(schemas, attempt) {
	case "object":
		return g.buildObject(schemas, attempt)
	case "array":
		return g.buildArray(schemas)
	case "string":
		return buildString(g.random, schemas, attempt)
	case "integer", "number":
		return buildNumber(g.random, schemas)
	case "boolean":
		return encodeJSON(g.random.IntN(2) == 0)
	default:
		return encodeJSON(nil)
	}
}

// findLiterals returns the shortest list of permitted values, or nil.
func findLiterals(schemas constraints) (literals []any) {
	for _, s := range schemas {
		if s.Const != nil {
			return []any{*s.Const}
		}
		if s.Enum != nil && (literals == nil || len(s.Enum.Values) < len(literals)) {
			literals = s.Enum.Values
		}
	}
	return literals
}

func (g *generator) pickType(schemas constraints, attempt int) string {
	types := []string{"object", "array", "string", "integer", "number", "boolean", "null"}
	isDeclared := false
	for _, s := range schemas {
		if s.Types == nil {
			continue
		}
		isDeclared = true
		declared := s.Types.ToStrings()
		if slices.Contains(declared, "number") {
			declared = append(declared, "integer")
		}
		types = slices.DeleteFunc(types, func(name string) bool { return !slices.Contains(declared, name) })
	}
	switch {
	case len(types) == 0:
		return "null"
	case isDeclared || attempt%2 == 1:
		return pickElement(g.random, types)
	case len(g.enclosing) == 1 || slices.ContainsFunc(schemas, func(s *jsonschema.Schema) bool { return s.Properties != nil }):
		return "object"
	default:
		return "string"
	}
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func encodeJSON(value any) []byte {
	text, _ := json.Marshal(value) // Strings and decoded JSON cannot fail.
	return text
}
