package fake

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/caldera-inference/tandem/engine"
)

// ImageTokenCount is the length of an image's placeholder.
const ImageTokenCount = 256

// imageMarker directly precedes a placeholder, and starts at a token's first byte.
const imageMarker = markerStart + "image" + markerEnd + "\xff"

// appendImages adds two segments for each image of the message that follows: its offset and its placeholder.
func (p *prompt) appendImages(positions []engine.ImagePosition) {
	for _, position := range positions {
		p.appendSegment("image_offset", strconv.Itoa(position.Offset))
		p.alignToToken()
		p.text = append(p.text, imageMarker...)
		for index := range ImageTokenCount {
			p.text = binary.LittleEndian.AppendUint32(p.text, engine.ImageToken(position.Digest, index))
		}
	}
}

// checkImages requires an intact file for each placeholder in promptTokens, as a model that reads the files would.
func checkImages(promptTokens []uint32, images []engine.Image) error {
	type placeholderStart [8]uint32
	isPresent := map[placeholderStart]bool{}
	for _, image := range images {
		var start placeholderStart
		digest := engine.NewImage(image.Data).Digest
		for index := range start {
			start[index] = engine.ImageToken(digest, index)
		}
		isPresent[start] = true
	}
	marker := tokenizeText([]byte(imageMarker))
	for index := range len(promptTokens) - len(marker) - ImageTokenCount + 1 {
		rest := promptTokens[index:]
		if rest[0] == marker[0] && slices.Equal(rest[:len(marker)], marker) && !isPresent[placeholderStart(rest[len(marker):])] {
			return fmt.Errorf("%w: the file of the image at token %d is missing or damaged", engine.ErrInvalidInput, index)
		}
	}
	return nil
}
