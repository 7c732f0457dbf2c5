package openai

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

const (
	// minPackedSize is the size from which a string is stored only in the completion.Item.
	minPackedSize = 1024
	// packMarker surrounds the index in listLongStrings of what a JSON string ends with. No JSON text has this byte.
	packMarker = "\xff"
)

// itemForm is a conversation's item as it was added, because a completion.Item has only what the model gets.
// Both texts start with the field id. With neither, the item's JSON follows from the completion.Item.
type itemForm struct {
	JSON json.RawMessage `cbor:"2,keyasint,omitempty"`
	// PackedJSON replaces JSON if the item has long strings.
	PackedJSON []byte `cbor:"3,keyasint,omitempty"`
	// IsHidden reports that the previous item's JSON includes this item, which is the result of a hosted tool.
	IsHidden bool `cbor:"-"`
}

// inputElement is an element of a request's input, from which the items from firstIndex to endIndex were read.
type inputElement struct {
	value                jsonbody.Value
	firstIndex, endIndex int
}

func formatIDPrefix(id string) []byte { return jsonbody.Append([]byte(`{"id":`), id) }

func (i *conversationItem) setID(id string) {
	for _, text := range []*[]byte{(*[]byte)(&i.JSON), &i.PackedJSON} {
		if fields, hasID := bytes.CutPrefix(*text, formatIDPrefix(i.Item.ID)); hasID {
			*text = append(formatIDPrefix(id), fields...)
		}
	}
	i.Item.ID = id
}

// listOwnItems returns the elements of the input of r as a conversation keeps them. Their references must have been
// resolved, and their images loaded.
func (r *responseRequest) listOwnItems() []conversationItem {
	items := make([]conversationItem, 0, len(r.items))
	if len(r.elements) == 0 { // The input is a string.
		for _, item := range r.items {
			items = append(items, conversationItem{Item: item})
		}
	}
	for _, element := range r.elements {
		object := element.value.GetObject()
		itemType := getItemType(object)
		if itemType == "compaction_trigger" {
			continue
		}
		item := conversationItem{Item: newEmptyItem(object.GetField("id").GetString())}
		if element.endIndex > element.firstIndex {
			item.Item = r.items[element.firstIndex]
		}
		if itemType != "item_reference" {
			item.itemForm = packJSON(completeItemJSON(object, &item.Item), &item.Item)
		}
		items = append(items, item)
		for index := element.firstIndex + 1; index < element.endIndex; index++ {
			items = append(items, conversationItem{Item: r.items[index], itemForm: itemForm{IsHidden: true}})
		}
	}
	return items
}

// completeItemJSON returns object, from which item was read, with the fields that a client may omit, but expects in a list.
func completeItemJSON(object *jsonbody.Object, item *completion.Item) []byte {
	itemType := getItemType(object)
	object.GetField("id")
	text := appendField(formatIDPrefix(item.ID), "type", itemType)
	text = appendFieldOrDefault(text, object, "status", statusCompleted)
	switch itemType {
	case "message":
		object.GetField("role")
		text = appendField(text, "role", item.Role)
		text = appendField(text, "content", completeContentJSON(object.GetField("content"), item.Role))
	case "reasoning":
		text = appendFieldOrDefault(text, object, "summary", []any{})
	}
	return appendUnreadFields(text, object)
}

// completeContentJSON returns the parts of the content of a message by role.
func completeContentJSON(content jsonbody.Value, role engine.Role) []any {
	textType := "input_text"
	if role == engine.RoleAssistant {
		textType = "output_text"
	}
	if content.IsString() {
		return []any{newContentPart(textType, content.AliasString())}
	}
	parts := []any{}
	for element := range content.ListElements("an array") {
		part := element.GetObject()
		partType := part.GetField("type").GetString()
		if partType == "text" || partType == "input_text" || partType == "output_text" {
			partType = textType
		}
		text := jsonbody.Append([]byte(`{"type":`), partType)
		switch partType {
		case "output_text":
			text = appendFieldOrDefault(appendFieldOrDefault(text, part, "annotations", []any{}), part, "logprobs", []any{})
		case "input_image":
			text = appendFieldOrDefault(text, part, "detail", "auto")
		}
		parts = append(parts, json.RawMessage(appendUnreadFields(text, part)))
	}
	return parts
}

// appendField appends a field to text, which is an object with at least one field and without its closing brace.
func appendField(text []byte, name string, value any) []byte {
	return jsonbody.Append(append(jsonbody.Append(append(text, ','), name), ':'), value)
}

func appendFieldOrDefault(text []byte, object *jsonbody.Object, name string, defaultValue any) []byte {
	if field := object.GetField(name); !field.IsNull() {
		return appendField(text, name, field.GetJSON())
	}
	return appendField(text, name, defaultValue)
}

// appendUnreadFields completes text with the fields of object that have not been read.
func appendUnreadFields(text []byte, object *jsonbody.Object) []byte {
	for name, field := range object.ListUnreadFields() {
		text = appendField(text, name, field.GetJSON())
	}
	return append(text, '}')
}

// listLongStrings returns the long texts of item and its image files in base64. Their order is part of the stored format.
func listLongStrings(item *completion.Item) []string {
	texts := slices.DeleteFunc(slices.Clone(item.Texts), func(text string) bool { return len(text) < minPackedSize })
	for _, image := range item.Images {
		if image.Data != nil {
			texts = append(texts, base64.StdEncoding.EncodeToString(image.Data))
		}
	}
	return texts
}

// packJSON returns the form of text, the JSON of item.
func packJSON(text []byte, item *completion.Item) itemForm {
	indexes := map[string]int{}
	for index, long := range listLongStrings(item) {
		indexes[long] = index
	}
	var packed []byte
	copiedSize := 0
	for start := bytes.IndexByte(text, '"'); start >= 0 && len(indexes) > 0; {
		end := start + 1
		for ; text[end] != '"'; end++ {
			if text[end] == '\\' {
				end++
			}
		}
		end++
		var decoded string
		if end-start >= minPackedSize && start >= len(formatIDPrefix(item.ID)) && json.Unmarshal(text[start:end], &decoded) == nil {
			omittedStart := start + 1
			index, isLong := indexes[decoded]
			if !isLong && len(item.Images) > 0 { // A data URL keeps its header, which need not name the file's type.
				file, _ := imagefile.DecodeBase64(decoded[strings.IndexByte(decoded, ',')+1:]) // No image is empty.
				index, isLong = indexes[base64.StdEncoding.EncodeToString(file)]
				omittedStart += bytes.IndexByte(text[omittedStart:end], ',') + 1
			}
			if isLong {
				packed = append(append(packed, text[copiedSize:omittedStart]...), packMarker+strconv.Itoa(index)+packMarker...)
				copiedSize = end - 1
			}
		}
		if start = bytes.IndexByte(text[end:], '"'); start >= 0 {
			start += end
		}
	}
	if packed == nil {
		return itemForm{JSON: text}
	}
	return itemForm{PackedJSON: append(packed, text[copiedSize:]...)}
}

// unpackJSON is the inverse of packJSON.
func unpackJSON(packed []byte, item *completion.Item) (text []byte) {
	longStrings := listLongStrings(item)
	for partIndex, part := range strings.Split(string(packed), packMarker) {
		if partIndex%2 == 0 {
			text = append(text, part...)
		} else {
			index, _ := strconv.Atoi(part) // packJSON has written it.
			quoted := jsonbody.Append(nil, longStrings[index])
			text = append(text, quoted[1:len(quoted)-1]...)
		}
	}
	return text
}

// Release 5be62f35 rewrites a conversation with only the completion.Item of a pending response's input, and with only
// that and the JSON of any other item. The following functions keep it from changing which items a conversation lists.

// moveFormIntoItem stores the JSON of an empty item, without its ID, as its otherwise unused Name.
func (i *conversationItem) moveFormIntoItem() {
	if isEmptyItem(&i.Item) {
		i.Item.Name, i.JSON = string(bytes.TrimPrefix(i.JSON, formatIDPrefix(i.Item.ID))), nil
	}
}

// restoreForms reverses moveFormIntoItem, and sets IsHidden.
func restoreForms(items []conversationItem) {
	for index := range items {
		current := &items[index]
		if isEmptyItem(&current.Item) && current.Item.Name != "" {
			current.JSON, current.Item.Name = append(formatIDPrefix(current.Item.ID), current.Item.Name...), ""
		}
		if index > 0 && current.Item.Kind == completion.KindToolResult && current.JSON == nil && current.PackedJSON == nil {
			previous := &items[index-1]
			current.IsHidden = previous.Item.CallID == current.Item.CallID && previous.includesResult()
		}
	}
}

// includesResult reports whether the item's form is that of a hosted tool's call.
func (i *conversationItem) includesResult() bool {
	text := i.PackedJSON
	if text == nil {
		text = i.JSON
	}
	fields := bytes.TrimPrefix(text, append(formatIDPrefix(i.Item.ID), `,"type":"`...))
	itemType, _, _ := bytes.Cut(fields, []byte(`"`))
	return builtInCalls[string(itemType)].hasResult
}
