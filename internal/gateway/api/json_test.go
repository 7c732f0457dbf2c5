package api

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

func FuzzAppendJSONString(f *testing.F) {
	for _, seed := range []string{"", " mika", "\r\n", ` "q"\`, " é 漢字 🙂", "\n\ndata: [DONE]\n\n", "<&>\x00\x1f\x7f\b\f\t", "\u2028\u2029\ufffd", "\xff\xe6\xbc"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var expected bytes.Buffer
		encoder := json.NewEncoder(&expected)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(string(text)); err != nil {
			t.Fatal(err)
		}
		if actual := string(AppendJSONString(nil, text)) + "\n"; actual != expected.String() {
			t.Fatalf("encoding of %q is %s, expected %s", text, actual, &expected)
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
		if err := DecodeJSON([]byte(body), new(any), IgnoreUnknownFields); err == nil || !strings.Contains(err.Message, expected) {
			t.Errorf("error for %s is %v, expected %s", body, err, expected)
		}
	}
}
