package fake

import (
	"encoding/json"
	"strings"
	"testing"
)

func FuzzJSONString(f *testing.F) {
	for character := range 256 {
		f.Add(strings.Repeat("a", character%11) + string([]byte{byte(character)}) + " é\u2028\u2029\ufffd<🙂> and more")
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected strings.Builder
		encoder := json.NewEncoder(&expected)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(text); err != nil {
			t.Fatal(err)
		}
		if actual := string(appendJSONString(nil, text)) + "\n"; actual != expected.String() {
			t.Fatalf("the encoding is %q, expected %q", actual, expected.String())
		}
	})
}
