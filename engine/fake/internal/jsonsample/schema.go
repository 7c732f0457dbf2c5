// Package jsonsample generates small random JSON values that satisfy a JSON schema.
//
// It builds each value from the keywords that can be satisfied directly, and tries
// again if a validator rejects the result. That covers the others, such as "not".
package jsonsample

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// Wildcard is a byte in a generated text that the caller replaces with any lowercase
// letter. It occurs in no valid JSON.
const Wildcard = 0

// maxSchemaTokens bounds the time of a compilation, which is quadratic.
const maxSchemaTokens = 50000

// maxLocationsSize limits the result of sumLocationSizes. The compiler stores the location of each
// subschema, and repeats it in each error.
const maxLocationsSize = 8 << 20

// drafts lists the dialects in which a schema without "$schema" is tried.
var drafts = []*jsonschema.Draft{jsonschema.Draft2020, jsonschema.Draft7, jsonschema.Draft4}

// oversizedNumber matches numbers whose exact arithmetic is slow.
var oversizedNumber = regexp.MustCompile(`[eE][+-]?\d{4}|.{400}`)

// Schema is a compiled schema with at least one known value. It is safe for concurrent use.
type Schema struct {
	root     *jsonschema.Schema
	fallback []byte
}

// Compile returns an error if text is not a schema, or if it finds no value for it.
// It never loads a reference to another document.
func Compile(text []byte) (*Schema, error) {
	if err := checkLimits(text); err != nil {
		return nil, err
	}
	root, err := compileAnyDraft(text)
	if err != nil {
		return nil, err
	}
	fallback := generateText(root, 0)
	if fallback == nil {
		return nil, fmt.Errorf("found no value of at most %d bytes that satisfies the schema", maxTextSize)
	}
	return &Schema{root: root, fallback: fallback}, nil
}

func checkLimits(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	for range maxSchemaTokens {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if number, isNumber := token.(json.Number); isNumber && oversizedNumber.MatchString(string(number)) {
			return fmt.Errorf("the number %.32s is out of range", number)
		}
	}
	return fmt.Errorf("the schema has more than %d JSON tokens", maxSchemaTokens)
}

// sumLocationSizes sums the sizes of the JSON pointers to value, which has locationSize, and to its descendants.
func sumLocationSizes(value any, locationSize int) int {
	totalSize := locationSize
	object, _ := value.(map[string]any)
	for name, field := range object {
		totalSize += sumLocationSizes(field, locationSize+len("/")+len(name))
	}
	array, _ := value.([]any)
	for _, item := range array {
		totalSize += sumLocationSizes(item, locationSize+len("/0"))
	}
	return totalSize
}

func compileAnyDraft(text []byte) (*jsonschema.Schema, error) {
	document, err := jsonschema.UnmarshalJSON(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	if sumLocationSizes(document, 0) > maxLocationsSize {
		return nil, fmt.Errorf("the JSON pointers to the schema's values total more than %d bytes", maxLocationsSize)
	}
	var firstError error
	for _, draft := range drafts {
		const location = "request:///schema"
		compiler := jsonschema.NewCompiler()
		compiler.UseLoader(jsonschema.SchemeURLLoader{})
		compiler.UseRegexpEngine(compilePattern)
		compiler.DefaultDraft(draft)
		compiler.AssertFormat()
		if err := compiler.AddResource(location, document); err != nil {
			return nil, err
		}
		root, err := compiler.Compile(location)
		if err == nil {
			return root, nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, firstError
}

// GenerateText returns a value that depends only on the schema and seed. It may
// contain Wildcard. The caller must not modify it.
func (s *Schema) GenerateText(seed uint64) []byte {
	if text := generateText(s.root, seed); text != nil {
		return text
	}
	return s.fallback
}

func generateText(root *jsonschema.Schema, seed uint64) []byte {
	g := generator{random: rand.New(rand.NewPCG(seed, 0)), validator: validator{remainingSteps: maxSteps}}
	return g.generateValue(constraints{root})
}
