package prompt

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/ardanlabs/jinja"
	"github.com/go-json-experiment/json/jsontext"
)

// integerPrefix marks a string as an integer beyond 64 bits. No escaped text has it, and the prompt omits it.
const integerPrefix = separator + separator

func convertNumber(number json.Number) jinja.Value {
	if _, err := number.Int64(); err != nil && !strings.ContainsAny(number.String(), ".eE") {
		return jinja.NewString(integerPrefix + number.String())
	}
	return jinja.FromGoValue(number)
}

// jsonWriter writes what Python's json.dumps does without ensure_ascii.
type jsonWriter struct {
	text                        []byte
	itemSeparator, keySeparator string
	// indent is nil for a single line.
	indent    *string
	sortsKeys bool
}

// formatJSON is transformers' filter tojson.
func formatJSON(arguments []jinja.Value, options map[string]jinja.Value) (jinja.Value, error) {
	w := jsonWriter{itemSeparator: ", ", keySeparator: ": ", sortsKeys: options["sort_keys"].IsTruthy()}
	if indent := options["indent"]; indent.IsInt() {
		w.indent, w.itemSeparator = new(strings.Repeat(" ", int(indent.AsInt()))), ","
	} else if indent.IsString() {
		w.indent, w.itemSeparator = new(indent.AsString()), ","
	}
	if separators := options["separators"]; separators.IsList() {
		w.itemSeparator, w.keySeparator = separators.AsList().Items[0].AsString(), separators.AsList().Items[1].AsString()
	}
	w.writeValue(arguments[0], 0)
	return jinja.NewString(string(w.text)), nil
}

func (w *jsonWriter) writeValue(value jinja.Value, depth int) {
	switch {
	case value.IsBool():
		w.text = strconv.AppendBool(w.text, value.AsBool())
	case value.IsInt():
		w.text = strconv.AppendInt(w.text, value.AsInt(), 10)
	case value.IsFloat():
		w.text = append(w.text, formatFloat(value.AsFloat())...)
	case value.IsString() && strings.HasPrefix(value.AsString(), integerPrefix):
		w.text = append(w.text, value.AsString()...)
	case value.IsString():
		w.text, _ = jsontext.AppendQuote(w.text, value.AsString()) // It replaces invalid UTF-8.
	case value.IsList():
		items := value.AsList().Items
		w.writeItems("[]", len(items), depth, func(index int) { w.writeValue(items[index], depth+1) })
	case value.IsDict():
		keys := value.AsDict().Keys
		if w.sortsKeys {
			keys = slices.Sorted(slices.Values(keys))
		}
		w.writeItems("{}", len(keys), depth, func(index int) {
			w.writeValue(jinja.NewString(keys[index]), depth)
			w.text = append(w.text, w.keySeparator...)
			w.writeValue(value.AsDict().Data[keys[index]], depth+1)
		})
	default:
		w.text = append(w.text, "null"...)
	}
}

func (w *jsonWriter) writeItems(brackets string, count, depth int, writeItem func(index int)) {
	startLine := func(depth int) {
		if w.indent != nil && count > 0 {
			w.text = append(append(w.text, '\n'), strings.Repeat(*w.indent, min(depth, maxMacroDepth))...)
		}
	}
	w.text = append(w.text, brackets[0])
	for index := range count {
		if index > 0 {
			w.text = append(w.text, w.itemSeparator...)
		}
		startLine(depth + 1)
		writeItem(index)
	}
	startLine(depth)
	w.text = append(w.text, brackets[1])
}

// formatFloat is Python's repr.
func formatFloat(value float64) string {
	if size := math.Abs(value); size != 0 && (size < 1e-4 || size >= 1e16) {
		return strconv.FormatFloat(value, 'e', -1, 64)
	}
	text := strconv.FormatFloat(value, 'f', -1, 64)
	if !strings.Contains(text, ".") {
		text += ".0"
	}
	return text
}
