package completion

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// imageMarker stands for an image while texts are being joined. It is not UTF-8, so no other text has it.
const imageMarker = "\xff"

// Image is an image in an Item.
type Image struct {
	// TextIndex is that of the element of Item.Texts that ends with the image's note, which a model without vision gets instead.
	TextIndex int `cbor:"1,keyasint"`
	// Data is nil unless Conversation.LoadImages has obtained the file.
	Data   []byte             `cbor:"2,keyasint,omitempty"`
	Digest engine.ImageDigest `cbor:"3,keyasint"`

	// part is nil if the image comes from a stored item.
	part *imagePart
}

// imagePart is what a request states about an image. Nothing in it is checked, because the model may have no vision.
type imagePart struct {
	path, note string
	// The file is in base64 or at url. Without either, the part names an uploaded file.
	base64, url string
	// refusal applies if the model does not see the image, and is nil after Options.AllowMedia.
	refusal *api.Error
	// isBound reports that the part is a user's or a tool's, and so belongs to an Image.
	isBound bool
	// isAnswered reports that an assistant's item follows the part, and isLoaded that Conversation.LoadImages has tried it.
	isAnswered, isLoaded bool
}

// ReadImage returns the text that stands for the image in part until BindImages. field is the one to report
// if the model does not see it, and subject starts its note.
func (o *Options) ReadImage(field jsonbody.Value, part *jsonbody.Object, subject string) string {
	image := &imagePart{path: field.GetPath(), note: formatOmissionNote(subject)}
	readString := func(value jsonbody.Value) string {
		if !value.IsString() {
			return ""
		}
		return value.AliasString()
	}
	source := part
	for _, name := range []string{"image_url", "source"} {
		if nested := part.GetField(name); nested.IsObject() {
			source = nested.GetObject()
		}
	}
	image.base64 = readString(source.GetField("data"))
	image.url = cmp.Or(readString(source.GetField("url")), readString(source.GetField("image_url")))
	if detail := source.GetField("detail"); detail.Equals(`"low"`) {
		o.ignoreUnknownField("detail", detail)
	}
	for _, name := range []string{"detail", "file_id", "media_type", "mimeType"} {
		part.GetField(name) // The file's header has its type.
	}
	o.ignoreCacheLifetime("cache_control", part.GetField("cache_control"))
	o.IgnoreUnreadFields(part)
	if !o.allowsMedia {
		image.refusal = newMediaRefusal(part.GetField("type"))
	}
	o.images = append(o.images, image)
	return imageMarker + strconv.Itoa(len(o.images)-1)
}

// BindImages must follow the parsing of items, and precede RemoveSummarizedItems. It replaces each result of ReadImage by its
// note, and adds those of users and tools to Item.Images.
func (o *Options) BindImages(items []Item) {
	if slices.ContainsFunc(items, func(item Item) bool { return item.IsSummary }) {
		o.AllowMediaAfter(items...)
	}
	if len(o.images) == 0 {
		return
	}
	isAnswered := false
	for index := range slices.Backward(items) {
		item := &items[index]
		isAnswered = isAnswered || item.getRole() == engine.RoleAssistant
		for textIndex, text := range item.Texts {
			prefix, number, isImage := strings.Cut(text, imageMarker)
			if !isImage {
				continue
			}
			partIndex, _ := strconv.Atoi(number) // ReadImage has written it.
			part := o.images[partIndex]
			item.Texts[textIndex] = prefix + part.note
			if role := item.getRole(); role == engine.RoleUser || role == engine.RoleTool {
				part.isBound, part.isAnswered = true, isAnswered
				item.Images = append(item.Images, &Image{TextIndex: textIndex, part: part})
			}
		}
	}
}

// CheckBodySize must follow the parsing of content, the body of an api.Service.NewImageHandler.
func (o *Options) CheckBodySize(content []byte) *api.Error {
	imageSize := 0
	for _, part := range o.images {
		imageSize += len(part.base64) + len(part.url)
	}
	return api.CheckImageBodySize(content, imageSize)
}

// HasImages reports whether the request itself has an image.
func (o *Options) HasImages() bool { return len(o.images) > 0 }

// AllowMediaAfter withdraws the refusals of media if history has a tool's result, or a summary
// that may have replaced one; see AllowMedia.
func (o *Options) AllowMediaAfter(history ...Item) {
	if !slices.ContainsFunc(history, func(item Item) bool { return item.Kind == KindToolResult || item.IsSummary }) {
		return
	}
	o.mediaRefusal = nil
	for _, part := range o.images {
		part.refusal = nil
	}
}

// CheckMedia refuses the request's media before its first tool result, other than
// those that Conversation.LoadImages checks if hasVision is set.
func (o *Options) CheckMedia(hasVision bool) *api.Error {
	for _, part := range o.images {
		if part.refusal != nil && (!hasVision || !part.isBound) {
			return part.refusal
		}
	}
	return o.mediaRefusal
}

// CutImageNote returns the text that precedes an image in its element of Item.Texts.
func CutImageNote(text string) string { return text[:max(strings.LastIndexByte(text, '['), 0)] }
