package openai

import (
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
)

// formatContent returns the content parts of an item, whose texts have partType.
func formatContent(partType string, item completion.Item) []contentPart {
	parts := make([]contentPart, 0, len(item.Texts))
	images := item.Images
	for index, text := range item.Texts {
		var file []byte
		if len(images) > 0 && images[0].TextIndex == index {
			file, images = images[0].Data, images[1:]
		}
		if file == nil {
			parts = append(parts, newContentPart(partType, text))
			continue
		}
		if prefix := completion.CutImageNote(text); prefix != "" {
			parts = append(parts, newContentPart(partType, prefix))
		}
		parts = append(parts, contentPart{Type: "input_image", ImageURL: imagefile.FormatDataURL(file), Detail: "auto"})
	}
	return parts
}

// formatToolOutput returns a string, or content parts if the result has an image.
func formatToolOutput(item completion.Item) any {
	if completion.CountImageBytes(item) > 0 {
		return formatContent("input_text", item)
	}
	return completion.JoinParts(item.Texts, "\n")
}
