package api

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Limits on request bodies.
const (
	// MaxBodySize fits 4 MiB of text in which every byte is escaped as \u00XX. It
	// applies before and after decompression.
	MaxBodySize = 25 << 20
	// MaxImageBodySize is the limit of a body that has no more than MaxBodySize besides its images in base64.
	MaxImageBodySize = MaxBodySize + wire.MaxImagesSize/3*4
	// MaxValueCount bounds the elements and fields of a body, and so the heap of any JSON decoder.
	MaxValueCount = 1 << 18

	// maxDiscardedSize bounds what is read of a body after its refusal.
	maxDiscardedSize = 2 * MaxImageBodySize
	// decodedValueSize is the memory that a body is charged for each JSON value.
	decodedValueSize = 64
	// unchargedBodySize is exempt from the charge, so that a tenant's large requests
	// cannot block its small ones.
	unchargedBodySize = 16 << 10
	// largeBodySize takes about half a millisecond to parse.
	largeBodySize = 64 << 10
	// maxZstdWindowSize is the limit of RFC 9659.
	maxZstdWindowSize = 8 << 20

	supportedEncodings = "gzip, deflate, br, zstd"
)

// readBuffer holds a part of a body whose size is not known yet.
type readBuffer [2 * unchargedBodySize]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// bodyCharge is the memory that one request holds in its tenant's account. A body is
// charged as it arrives, so announcing a large one reserves nothing.
type bodyCharge struct {
	account                 *poolAccount
	usedBytes, chargedBytes int64
}

func (c *bodyCharge) addBytes(size int) *Error {
	c.usedBytes += int64(size)
	if c.usedBytes > largeBodySize {
		processors.Reserve()
	}
	amount := c.usedBytes - unchargedBodySize - c.chargedBytes
	if amount <= 0 {
		return nil
	}
	if !c.account.tryAcquire(amount) {
		return newCapacityError(wire.ResourceRequests, "the tenant's requests in progress have used its share of the gateway's memory for request bodies")
	}
	c.chargedBytes += amount
	return nil
}

// limitBytes releases what the charge has beyond size.
func (c *bodyCharge) limitBytes(size int64) {
	c.usedBytes = min(c.usedBytes, size)
	if amount := c.chargedBytes - max(c.usedBytes-unchargedBodySize, 0); amount > 0 {
		c.account.release(amount)
		c.chargedBytes -= amount
	}
}

// restoreBytes reverts limitBytes(0) for a charge that had size bytes.
func (c *bodyCharge) restoreBytes(size int64) {
	c.usedBytes, c.chargedBytes = size, max(size-unchargedBodySize, 0)
	c.account.acquire(c.chargedBytes)
}

func (c *bodyCharge) release() {
	c.account.release(c.chargedBytes)
	*c = bodyCharge{account: c.account}
}

// readAll reads and charges at most maxSize bytes. failure completes the message
// "the request body" for an error of source.
func (c *bodyCharge) readAll(source io.Reader, maxSize int, failure string) ([]byte, *Error) {
	var parts [][]byte
	defer func() {
		for _, part := range parts {
			readBuffers.Put((*readBuffer)(part[:cap(part)]))
		}
	}()
	var size int
	var err error
	for err == nil && size <= maxSize {
		if size == len(parts)*len(readBuffer{}) {
			parts = append(parts, readBuffers.Get().(*readBuffer)[:0])
		}
		part := parts[len(parts)-1]
		var count int
		count, err = source.Read(part[len(part):cap(part)])
		parts[len(parts)-1] = part[:len(part)+count]
		size += count
		if refusal := c.addBytes(count); refusal != nil {
			return nil, refusal
		}
	}
	switch {
	case size > maxSize:
		return nil, newBodySizeError(maxSize)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, NewError(CodeRequestTimeout, "")
	case err != io.EOF: //nolint:errorlint // A Reader ends with exactly this value.
		return nil, NewBodyError("%s: %v", failure, err)
	}
	return bytes.Join(parts, nil), nil
}

// decompressBody reverses the Content-Encoding encoding.
func decompressBody(content []byte, encoding string, maxSize int, charge *bodyCharge) ([]byte, *Error) {
	var (
		source = bytes.NewReader(content)
		reader io.ReadCloser
		err    error
	)
	switch strings.ToLower(encoding) {
	case "", "identity", "none", "utf-8": // Some clients mistake the header for the character set.
		return content, nil
	case "gzip", "x-gzip":
		reader, err = gzip.NewReader(source)
	case "deflate":
		reader, err = zlib.NewReader(source)
	case "br":
		reader = io.NopCloser(brotli.NewReader(source))
	case "zstd":
		reader, err = newZstdReader(source)
	default:
		return nil, NewError(CodeUnsupportedEncoding, fmt.Sprintf("Content-Encoding must be one of %s, got %.64q", supportedEncodings, encoding))
	}
	failure := "does not match its Content-Encoding " + encoding
	if err != nil {
		return nil, NewBodyError("%s: %v", failure, err)
	}
	defer reader.Close()
	return charge.readAll(reader, maxSize, failure)
}

func newZstdReader(source io.Reader) (io.ReadCloser, error) {
	decoder, err := zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// estimateValueCount returns an upper bound on the elements and fields that a decoder accepts in
// the JSON text content. It also counts the punctuation in strings, which needs no parser.
func estimateValueCount(content []byte) int {
	return min(bytes.Count(content, []byte(","))+bytes.Count(content, []byte("["))+bytes.Count(content, []byte("{")), MaxValueCount)
}

func newBodySizeError(maxSize int) *Error {
	if maxSize == MaxBodySize {
		return NewError(CodeRequestTooLarge, "")
	}
	return NewError(CodeRequestTooLarge, fmt.Sprintf("the request body exceeds the limit of %d bytes, and of %d bytes more for images in base64", MaxBodySize, maxSize-MaxBodySize))
}

// CheckImageBodySize refuses a body of a NewImageHandler that has too much besides its imageSize bytes of images.
func CheckImageBodySize(content []byte, imageSize int) *Error {
	if len(content)-imageSize > MaxBodySize {
		return newBodySizeError(MaxImageBodySize)
	}
	return nil
}

// NewBodyError returns a refusal whose message starts with "the request body".
func NewBodyError(format string, arguments ...any) *Error {
	return NewError(wire.CodeInvalidRequest, "the request body "+fmt.Sprintf(format, arguments...))
}

// discardBody follows a complete response, and ends at RequestTimeout at the latest. Many clients
// read nothing until they have sent the body, and would otherwise report a reset connection.
func discardBody(writer http.ResponseWriter, request *http.Request) {
	if http.NewResponseController(writer).Flush() == nil {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedSize)
	}
}
