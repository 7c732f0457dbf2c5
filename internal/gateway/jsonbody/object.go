package jsonbody

import (
	"iter"

	"github.com/go-json-experiment/json/jsontext"
)

// Object is a JSON object that records which of its fields have been read.
type Object struct {
	Value
	fields []field
}

type field struct {
	name   string
	raw    jsontext.Value
	isRead bool
}

func newObject(value Value, children []jsontext.Value) *Object {
	object := &Object{Value: value, fields: make([]field, len(children)/2)}
	for index := range object.fields {
		object.fields[index] = field{name: value.body.unquoteString(children[2*index]), raw: children[2*index+1]}
	}
	return object
}

// GetField returns the field called name, and marks it as read.
func (o *Object) GetField(name string) Value {
	value := Value{body: o.body, parent: &o.Value, name: name}
	for index := range o.fields {
		if o.fields[index].name == name {
			o.fields[index].isRead = true
			value.raw = o.fields[index].raw
		}
	}
	return value
}

// ListUnreadFields iterates over the fields that GetField has not returned, until a
// refusal is recorded.
func (o *Object) ListUnreadFields() iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for _, field := range o.fields {
			if field.isRead {
				continue
			}
			if o.GetError() != nil || !yield(field.name, Value{body: o.body, raw: field.raw, parent: &o.Value, name: field.name}) {
				return
			}
		}
	}
}
