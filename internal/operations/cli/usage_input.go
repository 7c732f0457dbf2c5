package cli

import (
	"bufio"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// sniffLength is what http.DetectContentType considers.
const sniffLength = 512

// errBinaryLog refuses a log whose records would otherwise go unbilled without a message.
var errBinaryLog = errors.New("the log is neither text nor compressed with gzip, zstd, xz or bzip2; convert it to text and pipe it to \"tandem usage -\"")

// decompressLog returns the content of log. It detects the format by the first
// bytes, because rotated logs have arbitrary names.
func decompressLog(log io.Reader) (content io.Reader, err error) {
	buffered := bufio.NewReader(log)
	start, _ := buffered.Peek(sniffLength) // The next read repeats an error.
	switch prefix := string(start); {
	case strings.HasPrefix(prefix, "\x1f\x8b"):
		content, err = gzip.NewReader(buffered)
	case strings.HasPrefix(prefix, "\x28\xb5\x2f\xfd"):
		content, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1)) // It then needs no Close.
	case strings.HasPrefix(prefix, "\xfd7zXZ\x00"):
		content, err = xz.NewReader(buffered)
	case strings.HasPrefix(prefix, "BZh"):
		content = bzip2.NewReader(buffered)
	default:
		// A crash, or a truncation by logrotate, can leave zeros in a text file.
		contentType := http.DetectContentType([]byte(strings.ReplaceAll(prefix, "\x00", "")))
		if !strings.HasSuffix(contentType, "charset=utf-8") {
			return nil, errBinaryLog
		}
		return buffered, nil
	}
	if err != nil {
		return nil, err
	}
	return decompressLog(content)
}
