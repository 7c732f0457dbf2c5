// Package testimage makes image files for tests and checks.
package testimage

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
)

// NewPNG returns a square of gray noise with side pixels in each direction. Files with equal sides
// have equal sizes, a little over side * side bytes.
func NewPNG(side int, seed byte) []byte {
	noise := image.NewGray(image.Rect(0, 0, side, side))
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise.Pix) // It cannot fail.
	var file bytes.Buffer
	_ = (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&file, noise) // A buffer cannot fail.
	return file.Bytes()
}
