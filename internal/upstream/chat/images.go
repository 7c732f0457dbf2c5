package chat

import (
	"encoding/base64"
	"net/http"

	"github.com/caldera-inference/tandem/engine"
)

// ImageURLs has the data URL of each image.
type ImageURLs map[engine.ImageDigest]string

// EncodeImages returns the URLs of images.
func EncodeImages(images []engine.Image) ImageURLs {
	urls := ImageURLs{}
	for _, image := range images {
		urls[image.Digest] = "data:" + http.DetectContentType(image.Data) + ";base64," + base64.StdEncoding.EncodeToString(image.Data)
	}
	return urls
}

// splitText returns the parts of the text of message before, between and after its images.
func splitText(message engine.Message) (texts []string) {
	start := 0
	for _, image := range message.Images {
		texts, start = append(texts, message.Text[start:image.Offset]), image.Offset
	}
	return append(texts, message.Text[start:])
}

// AddImages adds the images of messages to request, which NewRequest has made of them.
func AddImages(request Object, messages []engine.Message, urls ImageURLs) {
	for messageIndex, message := range messages {
		if len(message.Images) == 0 {
			continue
		}
		var parts []Object
		for index, text := range splitText(message) {
			if text != "" {
				parts = append(parts, Object{"type": "text", "text": text})
			}
			if index < len(message.Images) {
				parts = append(parts, Object{"type": "image_url", "image_url": Object{"url": urls[message.Images[index].Digest]}})
			}
		}
		request["messages"].([]Object)[messageIndex]["content"] = parts
	}
}
