package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/engine"
)

// A turn's image files are ranges of its Source, which the log stores once for all turns that share them. Its
// Parameters list the ranges after the JSON text, so a node that knows no images refuses them as malformed.
const (
	// imageListStart occurs in no JSON text.
	imageListStart = 0
	// imageRecordKey is that of the CBOR map that holds a file which Source has nowhere else.
	imageRecordKey = 750
)

// Limits on the images of one context. MaxSourceSize and MaxLogSize leave space for text.
const (
	MaxImageCount = 2000
	MaxImagesSize = 48 << 20
)

// imageRange locates an image's file in a turn's Source.
type imageRange struct {
	Digest       engine.ImageDigest
	Offset, Size uint32
}

// AttachImages moves Images into Source and Parameters, which must otherwise be complete. SourceKeep must be 0.
// It reuses the files that Source has in the same order, and overwrites no memory.
func (r *Request) AttachImages() {
	if len(r.Images) == 0 {
		return
	}
	const maxRecordOverhead = 9
	ranges, missingIndexes, searchStart, size := make([]imageRange, len(r.Images)), []int(nil), 0, len(r.Source)
	for index, image := range r.Images {
		ranges[index] = imageRange{Digest: image.Digest, Size: uint32(len(image.Data))}
		if distance := bytes.Index(r.Source[searchStart:], image.Data); distance >= 0 {
			ranges[index].Offset = uint32(searchStart + distance)
			searchStart += distance + len(image.Data)
		} else {
			missingIndexes, size = append(missingIndexes, index), size+maxRecordOverhead+len(image.Data)
		}
	}
	source := bytes.NewBuffer(slices.Grow(slices.Clip(r.Source), size-len(r.Source)))
	for _, index := range missingIndexes {
		_ = cbor.MarshalToBuffer(map[int][]byte{imageRecordKey: r.Images[index].Data}, source) // Bytes cannot fail.
		ranges[index].Offset = uint32(source.Len()) - ranges[index].Size
	}
	r.Parameters, _ = binary.Append(append(slices.Clip(r.Parameters), imageListStart), binary.LittleEndian, ranges) // Their size is fixed.
	r.Source, r.Images = source.Bytes(), nil
}

// HasImages reports whether parameters is the result of AttachImages with at least one image.
func HasImages(parameters []byte) bool { return bytes.IndexByte(parameters, imageListStart) >= 0 }

// SplitParameters returns the JSON text in a turn's Parameters, and its images. readSource returns the
// bytes that the turn's Source has in [from, to).
func SplitParameters(parameters []byte, readSource func(from, to int) []byte) (text []byte, images []engine.Image) {
	text, list, _ := bytes.Cut(parameters, []byte{imageListStart})
	for len(list) > 0 {
		var location imageRange
		size, err := binary.Decode(list, binary.LittleEndian, &location)
		if err != nil {
			break // The engine refuses a context whose image is missing.
		}
		from := int(location.Offset)
		list, images = list[size:], append(images, engine.Image{Digest: location.Digest, Data: readSource(from, from+int(location.Size))})
	}
	return text, images
}

// SplitParameters is the function of that name for the request's own Parameters and Source.
func (r *Request) SplitParameters() (text []byte, images []engine.Image) {
	return SplitParameters(r.Parameters, func(from, to int) []byte { return r.Source[min(from, len(r.Source)):min(to, len(r.Source))] })
}
