package wire

import (
	"fmt"

	"github.com/caldera-inference/tandem/engine"
)

var messageDecoder = newCBORDecoder(MaxInputSize)

// AppendMessages appends the encoding of messages, for Request.Input, to buffer. The
// encoding of a conversation is a prefix of the encoding of each continuation.
func AppendMessages(buffer []byte, messages ...engine.Message) []byte {
	for index := range messages {
		buffer = appendCBOR(buffer, &messages[index])
	}
	return buffer
}

// DecodeMessages is the inverse of AppendMessages.
func DecodeMessages(input []byte) ([]engine.Message, error) {
	var messages []engine.Message
	for len(input) > 0 {
		index := len(messages)
		messages = append(messages, engine.Message{})
		rest, err := messageDecoder.UnmarshalFirst(input, &messages[index])
		if err != nil {
			return nil, fmt.Errorf("message %d: %w: %w", index, ErrMalformed, err)
		}
		input = rest
	}
	return messages, nil
}
