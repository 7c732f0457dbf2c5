package completion

import (
	"encoding/json"
	"testing"
	"unicode/utf8"
)

func FuzzCustomInputDecoder(f *testing.F) {
	for _, content := range []string{``, `a\n\"b\\`, `é\u00e9\ud83d\ude00 😀`, `\ud83dx`} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		// The period ends an unpaired surrogate, which the decoder would withhold.
		quoted := `"` + content + `."`
		var expected string
		if json.Unmarshal([]byte(quoted), &expected) != nil || !utf8.ValidString(content) {
			return
		}
		var decoder CustomInputDecoder
		var actual []byte
		for _, character := range `{ "input" : ` + quoted + ` }` {
			actual = append(actual, decoder.DecodeFragment([]byte(string(character)))...)
		}
		if string(actual) != expected || DecodeCustomInput(EncodeCustomInput(expected)) != expected {
			t.Fatalf("input is %q, expected %q", actual, expected)
		}
	})
}
