package completion

import (
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// customToolSchema is that of the function as which a model sees a custom tool.
const customToolSchema = `{"type":"object","properties":{"input":{"type":"string"}},"required":["input"],"additionalProperties":false}`

var (
	inputStartPattern = regexp.MustCompile(`^\s*\{\s*"input"\s*:\s*"`)
	// wholeCharactersPattern matches the content of a JSON string up to its end, to an
	// incomplete escape, or to the first half of a surrogate pair.
	wholeCharactersPattern = regexp.MustCompile(`^(?:(?:\\u[dD][89abAB]..)*(?:[^"\\]|\\[^u]|\\u(?:[^dD].|[dD][^89abAB])..))*`)
)

// EncodeCustomInput returns the arguments of a call of a custom tool.
func EncodeCustomInput(input string) string {
	return string(jsonbody.Append(nil, map[string]string{"input": input}))
}

// DecodeCustomInput is the inverse of EncodeCustomInput. arguments may be cut off.
func DecodeCustomInput(arguments string) string {
	var decoder CustomInputDecoder
	return string(decoder.DecodeFragment([]byte(arguments)))
}

// CustomInputDecoder extracts the input of a custom tool from the arguments as they are generated.
type CustomInputDecoder struct {
	pending    []byte
	isInString bool
}

// DecodeFragment returns the input that the next fragment of the arguments completes.
func (d *CustomInputDecoder) DecodeFragment(fragment []byte) []byte {
	d.pending = append(d.pending, fragment...)
	if !d.isInString {
		d.isInString = d.takePrefix(inputStartPattern) != nil
	}
	if !d.isInString {
		return nil
	}
	quoted := slices.Concat([]byte(`"`), d.takePrefix(wholeCharactersPattern), []byte(`"`))
	input, _ := jsontext.AppendUnquote(nil, quoted) // An unpaired surrogate becomes U+FFFD.
	return input
}

func (d *CustomInputDecoder) takePrefix(pattern *regexp.Regexp) []byte {
	prefix := pattern.Find(d.pending)
	d.pending = d.pending[len(prefix):]
	return prefix
}
