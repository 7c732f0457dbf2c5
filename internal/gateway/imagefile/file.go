// Package imagefile obtains the files of the images in a request, and checks their headers.
// The text of each error completes a sentence whose subject is the image.
package imagefile

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"image"
	_ "image/gif" // These register their formats.
	_ "image/jpeg"
	_ "image/png"
	"strings"
	"unsafe"

	_ "golang.org/x/image/webp" // So does this.

	"github.com/caldera-inference/tandem/engine"
)

// MaxPixelCount bounds the memory that an engine needs to decode a file.
const MaxPixelCount = 8192 * 8192

// ErrTooLarge is the error for a file beyond engine.MaxImageSize.
var ErrTooLarge = fmt.Errorf("exceeds the limit of %d bytes for one image", engine.MaxImageSize)

// IsDataURL reports whether address has the scheme data.
func IsDataURL(address string) bool {
	const scheme = "data:"
	return len(address) >= len(scheme) && strings.EqualFold(address[:len(scheme)], scheme)
}

// DecodeDataURL returns the file in a data URL. It ignores the media type, which clients often guess.
func DecodeDataURL(address string) ([]byte, error) {
	header, content, _ := strings.Cut(address, ",")
	if !strings.HasSuffix(strings.ToLower(header), ";base64") {
		return nil, errors.New("must have a data URL of the form data:image/png;base64,DATA")
	}
	return DecodeBase64(content)
}

// DecodeBase64 accepts both alphabets, with or without padding and line breaks.
func DecodeBase64(text string) ([]byte, error) {
	text = strings.TrimRight(strings.TrimSpace(text), "=\r\n")
	encoding := base64.RawStdEncoding
	if strings.Contains(text, "-") || strings.Contains(text, "_") {
		encoding = base64.RawURLEncoding
	}
	data, err := encoding.AppendDecode(nil, unsafe.Slice(unsafe.StringData(text), len(text)))
	if err != nil {
		return nil, fmt.Errorf("has %w", err)
	}
	return data, nil
}

// CheckFile refuses a file that is too large or has no valid header.
func CheckFile(data []byte) error {
	if len(data) > engine.MaxImageSize {
		return ErrTooLarge
	}
	header, format, err := image.DecodeConfig(bytes.NewReader(data))
	switch pixelCount := int64(header.Width) * int64(header.Height); {
	case errors.Is(err, image.ErrFormat):
		return fmt.Errorf("must be a PNG, JPEG, GIF or WebP image, but its %d bytes start with %q", len(data), data[:min(len(data), 12)])
	case err != nil:
		return fmt.Errorf("has an unreadable %s header: %w", strings.ToUpper(format), err)
	case pixelCount == 0 || pixelCount > MaxPixelCount:
		return fmt.Errorf("must have 1 to %d pixels, got %d x %d", MaxPixelCount, header.Width, header.Height)
	}
	return nil
}

// FormatDataURL is the inverse of DecodeDataURL, for a file that has passed CheckFile.
func FormatDataURL(data []byte) string {
	_, format, _ := image.DecodeConfig(bytes.NewReader(data))
	return "data:image/" + format + ";base64," + base64.StdEncoding.EncodeToString(data)
}
