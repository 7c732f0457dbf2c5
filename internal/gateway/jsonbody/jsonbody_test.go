package jsonbody

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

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
		`{"a":[1 2]}`, `{"a":[,1]}`, `{"a":01}`, `{"a":tru}`, `{"a":1`, `{"a":[-0.1E+2,null,[],{}]}`, `{"a":1"b"}`, "{\"a\":1}\x00",
		`{"a":1}}`, `{"a":1,}`, `{"a"}`, `{"a":1]`, `{"a":[}`, `{1:2}`, `[]`, ``, "{\"a\":\"\xff\"}", `{"a":"\ud800\ud800\udc00\\\"/\/"}`,
	} {
		f.Add([]byte(content))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		var expected any
		text := bytes.TrimPrefix(content, []byte(byteOrderMark))
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		expectedErr := decoder.Decode(&expected)
		if _, isObject := expected.(map[string]any); !isObject || !utf8.Valid(text) || !json.Valid(text) {
			expectedErr = errors.New("the body is not one JSON object in UTF-8")
		}
		original := bytes.Clone(content)
		body := Parse(content)
		_, exceedsLimit := errors.AsType[*api.Error](new(scanner).scanContent(bytes.TrimPrefix(content, []byte(byteOrderMark))))
		if exceedsLimit {
			t.Skip("package json has other limits")
		}
		actual := convertValue(body.Value)
		if (body.GetError() == nil) != (expectedErr == nil) || !bytes.Equal(content, original) {
			t.Fatalf("error is %v, expected %v; the body is now %q", body.GetError(), expectedErr, content)
		}
		if difference := cmp.Diff(expected, actual); expectedErr == nil && difference != "" {
			t.Fatal(difference)
		}
	})
}

func TestSyntaxErrorNamesWholeCharacter(t *testing.T) {
	for body, expected := range map[string]string{
		`{"model": “fake”}`:    `byte offset 10: invalid character '“' (U+201C) looking for beginning of value`,
		"{\"a\":1,\u00a0\"b\"": "byte offset 7: invalid character '\u00a0' (U+00A0)",
		`{"a"：1}`:              `'：' (U+FF1A) after object key`,
		`{"a":🙂}`:              `'🙂' (U+1F642)`,
		`{'a':1}`:              `invalid character '\''`,
	} {
		if err := Parse([]byte(body)).GetError(); err == nil || !strings.Contains(err.Message, expected) {
			t.Errorf("error for %s is %v, expected %s", body, err, expected)
		}
	}
}

func TestStructureLimits(t *testing.T) {
	nestValue := func(value string) string {
		return strings.Repeat(`{"a":[`, maxNestingDepth/2) + value + strings.Repeat("]}", maxNestingDepth/2)
	}
	for index, test := range []struct {
		content         string
		expectedStatus  int
		expectedMessage string
	}{
		{nestValue(""), 0, ""},
		{nestValue("[]"), 400, "more than 128 levels deep"},
		{`{"\\":` + strings.Repeat("[", maxNestingDepth), 400, "levels deep"},
		{`{"a":"\"` + strings.Repeat("[{,", api.MaxValueCount) + `"}`, 0, ""},
		{`{"a":[` + strings.Repeat("0,", api.MaxValueCount-2) + "0]}", 0, ""},
		{`{"a":[` + strings.Repeat("0,", api.MaxValueCount-1) + "0]}", 413, "JSON values"},
	} {
		var actual api.Error
		if err := Parse([]byte(test.content)).GetError(); err != nil {
			actual = *err
		}
		if actual.Status != test.expectedStatus || !strings.Contains(actual.Message, test.expectedMessage) {
			t.Errorf("body %d: error is %d %q, expected %d %q", index, actual.Status, actual.Message, test.expectedStatus, test.expectedMessage)
		}
	}
}

func TestUnquotingMatchesStandardLibrary(t *testing.T) {
	parts := []string{`\u00e9`, `\ud83d\ude42`, `\uD83D`, `\ude42\ud83d`, `\ud83d\u0041`, `\ud83d\ude4`, `\u00g0`, `\u+123`, "é", "\u0080"}
	for character := range rune(utf8.RuneSelf) {
		parts = append(parts, string(character), `\`+string(character))
	}
	for _, part := range parts {
		for _, suffix := range []string{``, `"`, `é"`, strings.Repeat(`long\n`, 30) + `"`} {
			source := `"` + part + suffix
			var expected string
			isValid := json.Unmarshal([]byte(source), &expected) == nil
			value := parseValue(source)
			if actual := value.GetString(); isValid != (value.GetError() == nil) || actual != expected {
				t.Fatalf("source %q is %q with error %v, expected %q and validity %t", source, actual, value.GetError(), expected, isValid)
			}
		}
	}
}

func TestPathDoesNotVisitOtherElements(t *testing.T) {
	countAllocations := func(elementCount int) float64 {
		elements := slices.Collect(parseValue("[" + strings.Repeat("0,", elementCount) + "0]").ListElements("an array"))
		return testing.AllocsPerRun(3, func() { elements[0].GetPath() })
	}
	if actual, expected := countAllocations(10_000), countAllocations(1); actual != expected {
		t.Errorf("GetPath has %v allocations in a long array, expected %v", actual, expected)
	}
}

func TestPathDoesNotAliasBody(t *testing.T) {
	content := []byte(`{"option":1}`)
	path := maps.Collect(Parse(content).ListUnreadFields())["option"].GetPath()
	clear(content)
	if path != "option" {
		t.Errorf("path is %q after the body was cleared", path)
	}
}
