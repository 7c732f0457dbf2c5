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

// FormatImageKey returns the key of an image in vLLM's caches, which cache_salt does not divide.
func FormatImageKey(cacheScope string, digest engine.ImageDigest) string {
	return cacheScope + ":" + digest.String()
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
func AddImages(request Object, messages []engine.Message, urls ImageURLs, cacheScope string) {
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
				digest := message.Images[index].Digest
				parts = append(parts, Object{"type": "image_url", "image_url": Object{"url": urls[digest]}, "uuid": FormatImageKey(cacheScope, digest)})
			}
		}
		request["messages"].([]Object)[messageIndex]["content"] = parts
	}
}
