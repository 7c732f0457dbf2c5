package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// MaxImageSize is the largest Image.Data.
const MaxImageSize = 20 << 20

// ImageDigest is the SHA-256 of an image's file. Its text form is hexadecimal.
type ImageDigest [sha256.Size]byte

// String returns the text form.
func (d ImageDigest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d ImageDigest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *ImageDigest) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(d)) {
		return fmt.Errorf("an image digest has %d characters, expected %d", len(text), hex.EncodedLen(len(d)))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Image is a PNG, JPEG, GIF or WebP file, of which the gateway has checked only the header.
type Image struct {
	Digest ImageDigest
	Data   []byte
}

// NewImage returns the Image that retains data.
func NewImage(data []byte) Image { return Image{Digest: sha256.Sum256(data), Data: data} }

// ImagePosition places one of Input.Images in a Message.
type ImagePosition struct {
	// Offset is the number of bytes of Message.Text that precede the image.
	Offset int         `json:"offset"`
	Digest ImageDigest `json:"digest"`
}

// ImageToken returns a token for position index of an image's placeholder, outside every real vocabulary.
//
// A node identifies blocks by tokens alone. Engine.Render must therefore replace a placeholder by as many tokens,
// which depend on the image's digest from the first one on. At a CommandStart, the engine finds the images by them.
func ImageToken(digest ImageDigest, index int) uint32 {
	return 1<<31 | binary.LittleEndian.Uint32(digest[4*index%len(digest):])
}
