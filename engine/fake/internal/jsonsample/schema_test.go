package jsonsample

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

func readSchemas(t testing.TB) [][]byte {
	t.Helper()
	content, err := os.ReadFile("testdata/schemas.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Split(bytes.TrimSpace(content), []byte("\n"))
}

func checkText(t *testing.T, schema *Schema, text []byte) {
	t.Helper()
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(bytes.ReplaceAll(text, []byte{Wildcard}, []byte("q"))))
	if err == nil {
		err = schema.root.Validate(value)
	}
	if err != nil {
		t.Fatalf("value %q: %v", text, err)
	}
}

func TestEverySeedGivesValidValue(t *testing.T) {
	for index, text := range readSchemas(t) {
		t.Run(fmt.Sprint("line ", index+1), func(t *testing.T) {
			schema, err := Compile(text)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%q", schema.GenerateText(1))
			for seed := range uint64(200) {
				value := generateText(schema.root, seed)
				checkText(t, schema, value)
				if repeated := schema.GenerateText(seed); !bytes.Equal(repeated, value) {
					t.Fatalf("seed %d gave %q and %q", seed, value, repeated)
				}
			}
		})
	}
}

func TestCompileRefusesUnusableSchemas(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schema.json")
	if err := os.WriteFile(path, []byte(`{"type":"string"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	var exponential strings.Builder
	for index := range 60 {
		fmt.Fprintf(&exponential, `"%d":{"allOf":[{"$ref":"#/$defs/%d"},{"$ref":"#/$defs/%[2]d"}]},`, index, index+1)
	}
	for name, text := range map[string]string{
		"not JSON":           `{"type":`,
		"unknown type":       `{"type":"text"}`,
		"empty range":        `{"type":"integer","minimum":2,"maximum":1}`,
		"endless recursion":  `{"type":"object","properties":{"a":{"$ref":"#"}},"required":["a"]}`,
		"reference cycle":    `{"$ref":"#"}`,
		"file reference":     `{"$ref":"file://` + path + `"}`,
		"oversized value":    `{"type":"array","minItems":1000000000}`,
		"oversized exponent": `{"minimum":1e999999999}`,
		"exponential":        `{"$ref":"#/$defs/0","$defs":{` + exponential.String() + `"60":{}}}`,
	} {
		if _, err := Compile([]byte(text)); err == nil {
			t.Errorf("%s: Compile returned no error", name)
		}
	}
}

func TestPatternKeepsWhatGoSupports(t *testing.T) {
	pattern, err := compilePattern(`^(?!\.)(?=.*[)(])[\u0041-\u{5A}]+$`)
	if expected := `^[\x{0041}-\x{5A}]+$`; err != nil || pattern.String() != expected {
		t.Errorf("pattern is %v with error %v, expected %s", pattern, err, expected)
	}
}

func FuzzCompile(f *testing.F) {
	for _, text := range readSchemas(f) {
		f.Add(text, uint64(1))
	}
	f.Fuzz(func(t *testing.T, text []byte, seed uint64) {
		schema, err := Compile(text)
		if err == nil {
			checkText(t, schema, schema.GenerateText(seed))
		}
	})
}
