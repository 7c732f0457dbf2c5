package api

import (
	"bytes"
	"encoding/json"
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
