package completion

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
)

// storedImagesPath stands for the images of stored items in IgnoredOptionsHeader.
const storedImagesPath = "history.images"

// IgnoreImages adds to IgnoredOptionsHeader the images of the request and of items in whose place the model gets a note.
func (o *Options) IgnoreImages(items []Item, hasVision bool) {
	for _, part := range o.images {
		if !part.isBound {
			o.IgnorePath(part.path)
		}
	}
	for _, image := range listImages(items) {
		switch {
		case hasVision && image.Data != nil:
		case image.part != nil:
			o.IgnorePath(image.part.path)
		case image.Data != nil && !slices.Contains(o.ignoredPaths, storedImagesPath):
			o.IgnorePath(storedImagesPath)
		}
	}
}

func (p *Plan) showsImage(image *Image) bool { return p.hasVision && image.Data != nil }

// markImages returns items with imageMarker and a digest in place of the note of each image that the model
// sees, and the distinct files of those.
func (p *Plan) markImages(items []Item) (marked []Item, files []engine.Image) {
	if !slices.ContainsFunc(listImages(items), p.showsImage) {
		return items, nil
	}
	marked, isListed := slices.Clone(items), map[engine.ImageDigest]bool{}
	for index := range marked {
		item := &marked[index]
		item.Texts = slices.Clone(item.Texts)
		for _, image := range item.Images {
			if !p.showsImage(image) {
				continue
			}
			item.Texts[image.TextIndex] = CutImageNote(item.Texts[image.TextIndex]) + imageMarker + image.Digest.String() + imageMarker
			if !isListed[image.Digest] {
				isListed[image.Digest] = true
				files = append(files, engine.Image{Digest: image.Digest, Data: image.Data})
			}
		}
	}
	return marked, files
}

// extractImages moves the marks of markImages from the Text of each message to its Images.
func extractImages(messages []engine.Message) {
	for index := range messages {
		message := &messages[index]
		var text strings.Builder
		for partIndex, part := range strings.Split(message.Text, imageMarker) {
			if partIndex%2 == 0 {
				text.WriteString(part)
				continue
			}
			position := engine.ImagePosition{Offset: text.Len()}
			_ = position.Digest.UnmarshalText([]byte(part)) // markImages has written it.
			message.Images = append(message.Images, position)
		}
		message.Text = text.String()
	}
}
