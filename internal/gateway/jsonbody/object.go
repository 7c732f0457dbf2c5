package jsonbody

import (
	"iter"
	"strings"
)

// Object is a JSON object that records which of its fields have been read.
type Object struct {
	Value
	fields []field
}

type field struct {
	name      string
	spanIndex int32
	isRead    bool
}

// GetObject returns an object. Each call starts with all fields unread.
func (v Value) GetObject() *Object {
	children := v.appendChildren(make([]int32, 0, 32), '{', "an object")
	object := &Object{Value: v, fields: make([]field, len(children)/2)}
	for index := range object.fields {
		object.fields[index] = field{name: v.body.aliasText(children[2*index]), spanIndex: children[2*index+1]}
	}
	return object
}

// GetField returns the field called name, and marks it as read.
func (o *Object) GetField(name string) Value {
	spanIndex := int32(absentIndex)
	for index := range o.fields {
		if o.fields[index].name == name {
			o.fields[index].isRead = true
			spanIndex = o.fields[index].spanIndex
		}
	}
	return Value{body: o.body, parent: &o.Value, name: name, spanIndex: spanIndex}
}

// HasField reports whether the object has a field called name, even if that is null.
func (o *Object) HasField(name string) bool { return o.GetField(name).spanIndex != absentIndex }

// SkipUnreadFields marks all fields as read.
func (o *Object) SkipUnreadFields() {
	for index := range o.fields {
		o.fields[index].isRead = true
	}
}

// ListUnreadFields iterates over the fields that GetField has not returned, until a
// refusal is recorded.
func (o *Object) ListUnreadFields() iter.Seq2[string, Value] { return o.listFields(false) }

// ListReadFields is ListUnreadFields for the other fields.
func (o *Object) ListReadFields() iter.Seq2[string, Value] { return o.listFields(true) }

func (o *Object) listFields(isRead bool) iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for _, field := range o.fields {
			if field.isRead != isRead {
				continue
			}
			name := strings.Clone(field.name) // the caller may keep it, or the value's path
			if o.GetError() != nil || !yield(name, Value{body: o.body, parent: &o.Value, name: name, spanIndex: field.spanIndex}) {
				return
			}
		}
	}
}
