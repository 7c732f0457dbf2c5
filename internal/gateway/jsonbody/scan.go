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
type span struct{ start, end, textEnd, nextIndex int32 }

// scanner validates a JSON text and lists its spans in one pass, so that no level of nesting
// scans the text again. Its methods report whether the text at offset was valid.
// journal/request-cost.md compares it with package jsontext.
type scanner struct {
	content []byte
	offset  int
	// texts holds each decoded string, from its span's start to its textEnd.
	texts []byte
	// spans has an element for each value and each name, in the order of their starts.
	spans         []span
	valueCount    int
	hasWhiteSpace bool
	// limitError is set if the text exceeds maxNestingDepth or api.MaxValueCount.
	limitError *api.Error
}

// peekByte skips white space and returns the next byte, or 0 at the end.
func (s *scanner) peekByte() byte {
	for ; s.offset < len(s.content); s.offset++ {
		character := s.content[s.offset]
		if character != ' ' && character != '\t' && character != '\r' && character != '\n' {
			return character
		}
		s.hasWhiteSpace = true
	}
	return 0
}

func (s *scanner) scanByte(expected byte) bool {
	if s.peekByte() != expected {
		return false
	}
	s.offset++
	return true
}

func (s *scanner) scanValue(depth int) (isValid bool) {
	first, index := s.peekByte(), len(s.spans)
	if index == cap(s.spans) {
		s.spans = append(make([]span, 0, 3*index+32), s.spans...) // append alone would copy a large index five times.
	}
	s.spans = append(s.spans, span{start: int32(s.offset)})
	switch first {
	case '{':
		isValid = s.scanChildren('}', depth+1)
	case '[':
		isValid = s.scanChildren(']', depth+1)
	case '"':
		textSize, size := unquoteString(s.texts[s.offset:], s.content[s.offset:])
		s.spans[index].textEnd = int32(s.offset + textSize)
		s.offset += size
		isValid = size > 0
	default:
		size := max(bytes.IndexAny(s.content[s.offset:], ",]}"+whiteSpace), 0)
		isValid = jsontext.Value(s.content[s.offset : s.offset+size]).IsValid()
		s.offset += size
	}
	s.spans[index].end = int32(s.offset)
	s.spans[index].nextIndex = int32(len(s.spans))
	return isValid
}

func (s *scanner) scanChildren(closingBracket byte, depth int) bool {
	if depth > maxNestingDepth {
		s.limitError = api.NewBodyError("is nested more than %d levels deep at byte offset %d", maxNestingDepth, s.offset)
		return false
	}
	s.offset++
	for isFirst := true; !s.scanByte(closingBracket); isFirst = false {
		if !isFirst && !s.scanByte(',') {
			return false
		}
		s.valueCount++
		if s.valueCount > api.MaxValueCount {
			s.limitError = api.NewError(api.CodeRequestTooLarge, fmt.Sprintf("the request body has more than %d JSON values", api.MaxValueCount))
			return false
		}
		if closingBracket == '}' && !s.scanName() {
			return false
		}
		if !s.scanValue(depth) {
			return false
		}
	}
	return true
}

func (s *scanner) scanName() bool { return s.peekByte() == '"' && s.scanValue(0) && s.scanByte(':') }
