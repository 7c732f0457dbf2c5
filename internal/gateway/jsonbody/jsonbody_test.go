package jsonbody

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

func parseValue(text string) Value { return Parse([]byte(`{"a":` + text + `}`)).GetField("a") }

func TestWholeNumbers(t *testing.T) {
	for text, expected := range map[string]int64{
		"4": 4, "4.0": 4, "4.00": 4, "4e0": 4, "1E3": 1000, "0.4e1": 4, "-1.0": -1, "null": 0, "9223372036854775807.0": math.MaxInt64,
	} {
		value := parseValue(text)
		if actual := value.GetInt(); actual != expected || value.GetError() != nil {
			t.Errorf("%s: got %d and error %v, expected %d", text, actual, value.GetError(), expected)
		}
	}
	for _, text := range []string{"4.5", "1e-1", "1e30", "1e999", "9223372036854775808", `"4"`, `"4.0"`, "true", "[4]"} {
		value := parseValue(text)
		if actual := value.GetInt(); value.GetError() == nil {
			t.Errorf("%s: got %d, expected a refusal", text, actual)
		}
	}
}

func TestIsEmpty(t *testing.T) {
	for text, expected := range map[string]bool{
		"null": true, "false": true, `""`: true, "[ \n]": true, "{}": true, "0": false, "true": false, `" "`: false, "[[]]": false, `{"b":null}`: false,
	} {
		if parseValue(text).IsEmpty() != expected {
			t.Errorf("IsEmpty of %s is not %v", text, expected)
		}
	}
}

func TestFirstRefusalNamesItsPath(t *testing.T) {
	value := parseValue(`[{"b":{"c":"x"}}, {"b":{}}, {"b":7}]`)
	for element := range value.ListElements("an array") {
		element.GetObject().GetField("b").GetObject().GetField("c").Require()
	}
	if err := value.GetError(); err == nil || err.Param != "a[1].b.c" || err.Message != "a[1].b.c is required" {
		t.Errorf("error is %#v", err)
	}
}

func TestUnreadValuesAreNotDecoded(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector, which runs with -short, adds allocations")
	}
	content := []byte(`{"metadata":[` + strings.Repeat(`{"a":{}},`, 50_000) + `0]}`)
	if allocationCount := testing.AllocsPerRun(3, func() { Parse(content) }); allocationCount > 20 {
		t.Errorf("%v allocations, expected at most 20", allocationCount)
	}
}

func convertValue(value Value) any {
	switch {
	case value.IsString():
		return value.GetString()
	case value.IsArray():
		elements := []any{}
		for element := range value.ListElements("an array") {
			elements = append(elements, convertValue(element))
		}
		return elements
	case value.IsObject():
		fields := map[string]any{}
		for name, field := range value.GetObject().ListUnreadFields() {
			fields[name] = convertValue(field)
		}
		return fields
	case value.IsNull():
		return nil
	case value.Equals("true") || value.Equals("false"):
		return value.GetBool()
	default:
		return json.Number(value.GetJSON())
	}
}

// FuzzParse compares the package with encoding/json.
func FuzzParse(f *testing.F) {
	for _, content := range []string{
		"\ufeff {\"a\" : [1e999, \"\\ud800x\\u00e9\\n\", {\"\\u0061\":true}] , \"b\":1, \"b\":false}\r\n",
		`{"a":1}}`, `{"a":1,}`, `{"a"}`, `{"a":1]`, `{"a":[}`, `{1:2}`, `[]`, ``, "{\"a\":\"\xff\"}", `{"a":"\ud800\ud800\udc00\\\"/\/"}`,
	} {
		f.Add([]byte(content))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		var expected any
		expectedErr := api.DecodeJSON(content, &expected, api.IgnoreUnknownFields)
		original := bytes.Clone(content)
		body := Parse(content)
		actual := convertValue(body.Value)
		if (body.GetError() == nil) != (expectedErr == nil) || !bytes.Equal(content, original) {
			t.Fatalf("error is %v, expected %v; the body is now %q", body.GetError(), expectedErr, content)
		}
		if difference := cmp.Diff(expected, actual); expectedErr == nil && difference != "" {
			t.Fatal(difference)
		}
	})
}
