package jsonbody

import (
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// maxExactFloat is the magnitude up to which a float64 holds every integer.
const maxExactFloat = 1 << 53

// Value is a part of a request body. Its accessors return the zero value for null
// and for an absent field, and record a refusal for any other unexpected type. Their
// strings and bytes do not refer to the body's memory, except for AliasString.
type Value struct {
	body *body
	// parent is nil for the whole body. index applies if it is an array, and name otherwise.
	parent *Value
	name   string
	index  int32
	// spanIndex is absentIndex for an absent field.
	spanIndex int32
}

const absentIndex = -1

// GetPath returns the position of the value, such as "messages[2].content".
func (v Value) GetPath() string {
	switch {
	case v.parent == nil || v.parent.parent == nil:
		return v.name
	case v.parent.IsArray():
		return v.parent.GetPath() + "[" + strconv.Itoa(int(v.index)) + "]"
	default:
		return v.parent.GetPath() + "." + v.name
	}
}

// GetError returns the first refusal recorded for any value of the body.
func (v Value) GetError() *api.Error { return v.body.firstError }

// RecordRefusal records an error whose message starts with the value's path.
func (v Value) RecordRefusal(format string, arguments ...any) {
	if v.GetError() == nil {
		v.body.firstError = api.NewFieldError(fmt.Sprintf("%.128s", v.GetPath()), format, arguments...)
	}
}

// IsNull reports whether the value is null or absent.
func (v Value) IsNull() bool { return v.body.getKind(v.spanIndex) == 'n' }

// IsString reports whether the value is a string.
func (v Value) IsString() bool { return v.body.getKind(v.spanIndex) == '"' }

// IsArray reports whether the value is an array.
func (v Value) IsArray() bool { return v.body.getKind(v.spanIndex) == '[' }

// IsObject reports whether the value is an object.
func (v Value) IsObject() bool { return v.body.getKind(v.spanIndex) == '{' }

// IsEmpty reports whether the value is absent, null, false, "", [] or {}.
func (v Value) IsEmpty() bool {
	if v.IsArray() || v.IsObject() {
		return v.getRaw()[1:len(v.getRaw())-1].Kind() == 0
	}
	return v.IsNull() || v.body.getKind(v.spanIndex) == 'f' || string(v.getRaw()) == `""`
}

// Equals reports whether the value is the compact JSON text expected. Numbers are
// compared by value.
func (v Value) Equals(expected string) bool {
	expectedNumber, err := strconv.ParseFloat(expected, 64)
	if err != nil {
		return string(v.GetJSON()) == expected
	}
	number, err := strconv.ParseFloat(string(v.getRaw()), 64)
	return err == nil && number == expectedNumber
}

// String returns the start of the value's JSON text, for error messages.
func (v Value) String() string { return fmt.Sprintf("%.64s", []byte(v.getRaw())) }

// Require refuses a value that is null or absent, and returns v.
func (v Value) Require() Value {
	if v.IsNull() {
		v.RecordRefusal("is required")
	}
	return v
}

// checkKind reports whether the value has kind, and refuses any other except null.
func (v Value) checkKind(kind jsontext.Kind, expectedType string) bool {
	actual := v.body.getKind(v.spanIndex)
	if actual != kind && actual != 'n' {
		v.RecordRefusal("must be %s, got %s", expectedType, v)
	}
	return actual == kind
}

// GetString returns a string.
func (v Value) GetString() string { return strings.Clone(v.AliasString()) }

// AliasString is GetString without a copy. The result keeps as much memory alive as the body
// has, so it must not outlive the request's handler.
func (v Value) AliasString() string {
	if !v.checkKind('"', "a string") {
		return ""
	}
	return v.body.aliasText(v.spanIndex)
}

// GetBool returns a boolean.
func (v Value) GetBool() bool {
	return v.body.getKind(v.spanIndex) != 'f' && v.checkKind('t', "true or false")
}

// GetBoolOrTrue returns a boolean whose default is true.
func (v Value) GetBoolOrTrue() bool { return v.IsNull() || v.GetBool() }

// GetNumber returns a number from minimum to maximum.
func (v Value) GetNumber(minimum, maximum float64) float64 {
	if !v.checkKind('0', "a number") {
		return 0
	}
	number, err := strconv.ParseFloat(string(v.getRaw()), 64)
	if err != nil || number < minimum || number > maximum {
		v.RecordRefusal("must be from %v to %v, got %s", minimum, maximum, v)
		return 0
	}
	return number
}

// GetInt returns a signed integer, which may be written like 4.0 or 1e3.
func (v Value) GetInt() int64 {
	integer, err := strconv.ParseInt(v.getDigits(), 10, 64)
	if err != nil {
		v.RecordRefusal("must be a 64-bit integer, got %s", v)
	}
	return integer
}

// GetUint is GetInt for an unsigned integer.
func (v Value) GetUint() uint64 {
	integer, err := strconv.ParseUint(v.getDigits(), 10, 64)
	if err != nil {
		v.RecordRefusal("must be an integer from 0 to 2^64-1, got %s", v)
	}
	return integer
}

// IsNegative reports whether the value is a number with a minus sign.
func (v Value) IsNegative() bool { return len(v.getRaw()) > 0 && v.getRaw()[0] == '-' }

// getDigits returns a whole number in decimal digits, and any other value's JSON text.
func (v Value) getDigits() string {
	if v.IsNull() {
		return "0"
	}
	text := string(v.getRaw())
	whole, fraction, hasFraction := strings.Cut(text, ".")
	if hasFraction && strings.Trim(fraction, "0") == "" {
		return whole
	}
	number, err := strconv.ParseFloat(text, 64)
	if err == nil && math.Abs(number) < maxExactFloat {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return text
}

// GetJSON returns the value's JSON text without white space, in the client's order of keys.
func (v Value) GetJSON() json.RawMessage {
	if v.IsNull() {
		return nil
	}
	compact := v.getRaw().Clone()
	if v.body.hasWhiteSpace {
		_ = compact.Compact(syntaxOptions...) // Parse has validated the text.
	}
	return json.RawMessage(compact)
}

// GetObjectJSON is GetJSON for a value that must be an object.
func (v Value) GetObjectJSON() json.RawMessage {
	if !v.checkKind('{', "an object") {
		return nil
	}
	return v.GetJSON()
}

// ListElements iterates over an array until a refusal is recorded. expectedType
// describes the valid types in the refusal of another one.
func (v Value) ListElements(expectedType string) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for index, child := range v.appendChildren(nil, '[', expectedType) {
			if v.GetError() != nil || !yield(Value{body: v.body, spanIndex: child, parent: &v, index: int32(index)}) {
				return
			}
		}
	}
}

// CountElements returns the length of an array, or 0 for any other value.
func (v Value) CountElements() int {
	if !v.IsArray() {
		return 0
	}
	return len(v.appendChildren(nil, '[', ""))
}

// appendChildren appends the span indexes of an array's elements, or of the alternating names
// and values of an object.
func (v Value) appendChildren(children []int32, kind jsontext.Kind, expectedType string) []int32 {
	if v.checkKind(kind, expectedType) {
		spans := v.body.spans
		for child := v.spanIndex + 1; child < spans[v.spanIndex].nextIndex; child = spans[child].nextIndex {
			children = append(children, child)
		}
	}
	return children
}

func (v Value) getRaw() jsontext.Value { return v.body.getRaw(v.spanIndex) }
