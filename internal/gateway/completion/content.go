package completion

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// mediaNames maps the types of content parts that no model can read to what they hold.
var mediaNames = map[string]string{
	"file": "A file", "input_file": "A file", "container_upload": "A file",
	"audio": "A recording", "audio_url": "A recording", "input_audio": "A recording",
	"video": "A video", "video_url": "A video", "input_video": "A video", "input_video_reference": "A video",
	"browser_state": "The browser's state",
}

// ciphertextPrefix starts what OpenAI's servers have encrypted, which is a Fernet token.
const ciphertextPrefix = "gAAAA"

// ReadTexts returns a string, or the texts in an array of content parts.
func (o *Options) ReadTexts(content jsonbody.Value) (texts []string) {
	if content.IsString() {
		return []string{content.AliasString()}
	}
	for element := range content.ListElements("a string or an array of content parts") {
		texts = append(texts, o.ReadTextPart(element.GetObject()))
	}
	return texts
}

// ReadTextPart returns the text of a content part. For other media, see ReadImage and OmitMedia.
func (o *Options) ReadTextPart(part *jsonbody.Object) (text string) {
	partType := part.GetField("type").Require()
	switch partType.AliasString() {
	case "text", "input_text", "output_text", "reasoning_text", "summary_text":
		text = part.GetField("text").Require().AliasString()
	case "refusal":
		text = part.GetField("refusal").Require().GetString()
	case "image", "image_url", "input_image":
		return o.ReadImage(part.Value, part, "An image")
	case "computer_screenshot":
		return o.ReadImage(part.Value, part, "A screenshot")
	case "encrypted_content":
		// Codex expects the server to encrypt the messages of its agents, and returns the model's own text here.
		if text = part.GetField("encrypted_content").Require().AliasString(); strings.HasPrefix(text, ciphertextPrefix) {
			return o.OmitMedia(part.Value, partType, "Encrypted content")
		}
	default:
		mediaName, isMedia := mediaNames[partType.AliasString()]
		if isMedia {
			return o.OmitMedia(part.Value, partType, mediaName)
		}
		partType.RecordRefusal("supports only text, got %s", partType)
	}
	o.CheckUnreadContent(part, true)
	return text
}

// statusPrefixes start the result of a call that has not succeeded, because templates have no field for that.
var statusPrefixes = map[string]string{
	"error": "Error: ", "failed": "Error: ", "incomplete": "Incomplete: ", "in_progress": "Still running: ", "running": "Still running: ",
}

// AddStatus tells the model the status of a tool's result, unless that is a success.
func (i *Item) AddStatus(status string) {
	if prefix := statusPrefixes[status]; prefix != "" {
		if len(i.Texts) == 0 {
			i.Texts = []string{""}
		}
		i.Texts[0] = prefix + i.Texts[0]
	}
}

// AllowMedia must be called at each tool result. From the first one on, a program adds the
// media to the conversation, in results or in messages after them. It cannot take them
// back, so a refusal would fail all of its later requests.
func (o *Options) AllowMedia() { o.allowsMedia = true }

// OmitMedia is OmitContent after AllowMedia. Before, it also makes CheckMedia refuse typeField.
func (o *Options) OmitMedia(part, typeField jsonbody.Value, subject string) string {
	if !o.allowsMedia && o.mediaRefusal == nil {
		o.mediaRefusal = newMediaRefusal(typeField)
	}
	return o.OmitContent(part, subject)
}

func newMediaRefusal(typeField jsonbody.Value) *api.Error {
	return api.NewFieldError(typeField.GetPath(), "supports only text, got %s", typeField)
}

// OmitContent reports field to the client as ignored, and returns the note that tells the
// model. subject is the start of a sentence, such as "An image".
func (o *Options) OmitContent(field jsonbody.Value, subject string) string {
	o.IgnoreField(field)
	return formatOmissionNote(subject)
}

func formatOmissionNote(subject string) string {
	return "[" + subject + " was omitted here, because this model cannot read it.]\n"
}

// contentFields are the names under which some API keeps a part of a conversation; see foldName.
var contentFields = []string{
	"args", "arguments", "attachments", "audio", "content", "contents", "description", "files", "functioncall",
	"functioncalls", "image", "images", "imageurl", "input", "inputschema", "message", "name", "output", "parameters",
	"parts", "prefix", "reasoning", "reasoningcontent", "refusal", "result", "text", "thinking", "toolcall",
	"toolcallid", "toolcalls", "toolinvocations", "tooluse",
}

// annotationFields are the fields that SDKs add to a message, even to one without content.
var annotationFields = []string{
	"annotations", "cache_control", "caller", "execution", "id", "index", "metadata", "phase", "provider_specific_fields",
	"reasoning_details", "signature", "status", "type",
}

// routingFields are the fields of the APIs that never hold content, and are reported as ignored.
var routingFields = []string{"agent", "async", "server_name", "toolset_name"}

// CheckUnreadContent refuses an unread field of a message, a part or a tool that the
// model would have to see, unless it only repeats the fields that were read. Other unknown
// fields are reported as ignored, because clients send earlier output back as their SDK has annotated
// it. hasContent reports whether the caller found any; if not, an unknown field is presumed
// to hold it.
func (o *Options) CheckUnreadContent(object *jsonbody.Object, hasContent bool) {
	var readScalars scalarSet
	for name, field := range object.ListUnreadFields() {
		o.ignoreCacheLifetime(name, field)
		if field.IsEmpty() || slices.Contains(annotationFields, name) {
			continue
		}
		if hasContent && !slices.Contains(contentFields, foldName(name)) || slices.Contains(routingFields, name) {
			o.ignoreUnknownField(name, field)
			continue
		}
		if readScalars == nil {
			readScalars = collectReadScalars(object)
		}
		if readScalars.isRepeatedBy(field) {
			o.IgnoreField(field)
		} else {
			field.RecordRefusal("is not a supported field here, so the model would not see its content")
		}
	}
}

// IgnoreUnreadFields reports the unread fields of objects, except for annotations.
func (o *Options) IgnoreUnreadFields(objects ...*jsonbody.Object) {
	for _, object := range objects {
		for name, field := range object.ListUnreadFields() {
			if !field.IsEmpty() && !slices.Contains(annotationFields, name) {
				o.ignoreUnknownField(name, field)
			}
		}
	}
}

// ignoreUnknownField reports only the first field with each name, so that a field on every message
// leaves space in the header for other omissions.
func (o *Options) ignoreUnknownField(name string, field jsonbody.Value) {
	if len(o.unknownNames) < maxIgnoredCount && !slices.Contains(o.unknownNames, name) {
		o.unknownNames = append(o.unknownNames, strings.Clone(name))
		o.IgnoreField(field)
	}
}
