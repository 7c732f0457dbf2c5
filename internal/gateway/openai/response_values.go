package openai

import (
	"io"
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// maxInlineSize is the output so far, in bytes of memory, up to which an event that repeats it takes under a millisecond.
const maxInlineSize = 32 << 10

// valueQueue makes a responseEncoder an api.RetainingEncoder.
type valueQueue struct {
	textSize, logprobSize int
	// postponed has the values that the buffer of the current Append method lacks.
	postponed []postponedValue
}

type postponedValue struct {
	offset  int
	content any
}

func (q *valueQueue) countFragment(fragment *completion.Fragment) {
	q.textSize += len(fragment.Text)
	for _, logprobs := range fragment.Logprobs {
		q.logprobSize += completion.MeasureLogprobs(logprobs)
	}
}

// appendValue appends the JSON of content, or leaves that to SplitOutput if it may be large.
func (q *valueQueue) appendValue(buffer []byte, content any) []byte {
	if q.textSize+q.logprobSize <= maxInlineSize {
		return jsonbody.Append(buffer, content)
	}
	q.postponed = append(q.postponed, postponedValue{len(buffer), content})
	return buffer
}

func (q *valueQueue) GetRetainedSize() int { return q.logprobSize }

func (q *valueQueue) SplitOutput(buffer []byte) (output []byte, writeRemainder func(io.Writer)) {
	if len(q.postponed) == 0 {
		return buffer, nil
	}
	values, start := q.postponed, q.postponed[0].offset
	q.postponed = nil
	text := slices.Clone(buffer[start:])
	return buffer[:start], func(writer io.Writer) {
		offset := 0
		for _, value := range values { // Once the client has left, each write fails at once.
			_, _ = writer.Write(text[offset : value.offset-start])
			jsonbody.Write(writer, value.content)
			offset = value.offset - start
		}
		_, _ = writer.Write(text[offset:])
	}
}
