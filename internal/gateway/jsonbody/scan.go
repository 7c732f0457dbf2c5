package jsonbody

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// maxNestingDepth bounds the stack of any JSON decoder.
const maxNestingDepth = 128

// span locates a value in a body. Its children follow it in the list of spans, up to nextIndex.
type span struct{ start, end, nextIndex int32 }

// scanner validates a JSON text and lists its spans, so that no level of nesting scans the text again.
type scanner struct {
	decoder *jsontext.Decoder
	// spans has an element for each value and each name, in the order of their starts.
	spans      []span
	valueCount int
	// compactSize is the size that the text would have without white space.
	compactSize int
}

// scanContent returns an *api.Error if content exceeds maxNestingDepth or api.MaxValueCount.
func (s *scanner) scanContent(content []byte) error {
	s.decoder = jsontext.NewDecoder(bytes.NewBuffer(content), syntaxOptions...)
	return s.scanValue(0)
}

func (s *scanner) scanValue(depth int) (err error) {
	index := len(s.spans)
	if index == cap(s.spans) {
		s.spans = append(make([]span, 0, 3*index+32), s.spans...) // append alone would copy a large index five times.
	}
	s.spans = append(s.spans, span{})
	var start int64
	if kind := s.decoder.PeekKind(); kind == '{' || kind == '[' {
		start, err = s.scanChildren(depth + 1)
	} else {
		var raw jsontext.Value
		raw, err = s.decoder.ReadValue()
		start = s.decoder.InputOffset() - int64(len(raw))
		s.compactSize += len(raw)
	}
	s.spans[index] = span{start: int32(start), end: int32(s.decoder.InputOffset()), nextIndex: int32(len(s.spans))}
	return err
}

// scanChildren reads an array or an object, and returns its offset.
func (s *scanner) scanChildren(depth int) (start int64, err error) {
	bracket, err := s.decoder.ReadToken()
	isObject := bracket.Kind() == '{'
	start = s.decoder.InputOffset() - 1
	if depth > maxNestingDepth {
		return start, api.NewBodyError("is nested more than %d levels deep at byte offset %d", maxNestingDepth, start)
	}
	for childCount := 0; err == nil; childCount++ {
		if kind := s.decoder.PeekKind(); kind == '}' || kind == ']' {
			s.compactSize += len("[]") + max(childCount-1, 0)
			_, err = s.decoder.ReadToken()
			break
		}
		if !isObject || childCount%2 == 0 {
			s.valueCount++
		}
		if s.valueCount > api.MaxValueCount {
			return start, api.NewError(api.CodeRequestTooLarge, fmt.Sprintf("the request body has more than %d JSON values", api.MaxValueCount))
		}
		err = s.scanValue(depth)
	}
	return start, err
}
