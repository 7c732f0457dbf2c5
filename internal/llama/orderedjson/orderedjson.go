// Package orderedjson decodes JSON and keeps the order of object keys, which
// matters to a model both in a prompt and in its answer.
package orderedjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
)

// Object is a JSON object. The zero value is empty.
type Object struct {
	Keys   []string
	Values map[string]any
}

// Decode returns an Object, []any, string, json.Number, bool or nil.
func Decode(encoded []byte) (any, error) {
	// This also limits the depth.
	if !json.Valid(encoded) {
		return nil, errors.New("invalid JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	return decodeValid(decoder), nil
}

// decodeValid ignores the decoder's errors, since its input is valid.
func decodeValid(decoder *json.Decoder) any {
	token, _ := decoder.Token()
	switch token {
	case json.Delim('{'):
		var object Object
		for decoder.More() {
			key, _ := decoder.Token()
			object.Set(key.(string), decodeValid(decoder))
		}
		_, _ = decoder.Token()
		return object
	case json.Delim('['):
		items := []any{}
		for decoder.More() {
			items = append(items, decodeValid(decoder))
		}
		_, _ = decoder.Token()
		return items
	default:
		return token
	}
}

// Has reports whether key is present.
func (o Object) Has(key string) bool {
	_, isPresent := o.Values[key]
	return isPresent
}

// Set replaces the value of key, or appends it.
func (o *Object) Set(key string, value any) {
	if o.Values == nil {
		o.Values = map[string]any{}
	}
	if !o.Has(key) {
		o.Keys = append(o.Keys, key)
	}
	o.Values[key] = value
}

// CopyWithout returns a shallow copy that lacks keys.
func (o Object) CopyWithout(keys ...string) Object {
	result := Object{Keys: slices.Clone(o.Keys), Values: maps.Clone(o.Values)}
	for _, key := range keys {
		delete(result.Values, key)
	}
	result.Keys = slices.DeleteFunc(result.Keys, func(key string) bool { return !result.Has(key) })
	return result
}

// MarshalJSON encodes the object with sorted keys.
func (o Object) MarshalJSON() ([]byte, error) {
	if len(o.Keys) == 0 {
		return []byte("{}"), nil
	}
	return json.Marshal(o.Values)
}
