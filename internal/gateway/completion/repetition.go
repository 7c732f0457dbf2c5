package completion

import (
	"encoding/json"
	"maps"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// maxComparedArgumentsSize limits the JSON that is decoded from a string. Its values do not
// count towards api.MaxValueCount.
const maxComparedArgumentsSize = 64 << 10

// scalarSet holds the strings, numbers and booleans of JSON values. Notations of one
// message differ in their keys and nesting, but not in these.
type scalarSet map[any]bool

func collectReadScalars(object *jsonbody.Object) scalarSet {
	scalars := scalarSet{}
	for name, field := range object.ListReadFields() {
		scalars.addJSON(name, field.GetJSON())
	}
	return scalars
}

// isRepeatedBy reports whether field has scalars, and s has all of them.
func (s scalarSet) isRepeatedBy(field jsonbody.Value) bool {
	scalars := scalarSet{}
	if !scalars.addJSON("", field.GetJSON()) || len(scalars) == 0 {
		return false
	}
	maps.DeleteFunc(scalars, func(scalar any, _ bool) bool { return s[scalar] })
	return len(scalars) == 0
}

func (s scalarSet) addJSON(name string, text []byte) (isValid bool) {
	var value any
	if json.Unmarshal(text, &value) != nil {
		return false
	}
	s.addValue(name, value)
	return true
}

// addValue adds the decoded value of the field called name.
func (s scalarSet) addValue(name string, value any) {
	switch value := value.(type) {
	case map[string]any:
		for key, element := range value {
			s.addValue(key, element)
		}
	case []any:
		for _, element := range value {
			s.addValue(name, element)
		}
	case string:
		hasJSON := name == "arguments" && strings.HasPrefix(value, "{") && len(value) <= maxComparedArgumentsSize
		if hasJSON && s.addJSON("", []byte(value)) {
			return
		}
		isLabel := name == "type" || name == "role" || name == "state"
		if !isLabel && value != "" {
			s[value] = true
		}
	case bool, float64:
		s[value] = true
	}
}
