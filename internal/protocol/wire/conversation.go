package wire

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/caldera-inference/tandem/engine"
)

// AppendMessages appends the encoding of messages, for Request.Input, to buffer. The
// encoding of a conversation is a prefix of the encoding of each continuation.
//
// A message starts with its size in four bytes, so a node skips trailing fields that it does not know.
func AppendMessages(buffer []byte, messages ...engine.Message) []byte {
	for index := range messages {
		message, sizeOffset := &messages[index], len(buffer)
		buffer = binary.LittleEndian.AppendUint32(buffer, 0)
		bodyStart := len(buffer)
		buffer = appendStrings(buffer, string(message.Role), message.Name, message.Text, message.Reasoning, message.ToolCallID)
		buffer = appendInt(buffer, len(message.ToolCalls))
		for _, call := range message.ToolCalls {
			buffer = appendStrings(buffer, call.ID, call.Name, call.Arguments)
		}
		buffer = appendBytes(buffer, EncodeTokens(message.Tokens))
		if len(message.Images) > 0 { // A later field must write a count of 0.
			buffer = appendInt(buffer, len(message.Images))
		}
		for _, image := range message.Images {
			buffer = append(appendInt(buffer, image.Offset), image.Digest[:]...)
		}
		binary.LittleEndian.PutUint32(buffer[sizeOffset:], uint32(len(buffer)-bodyStart))
	}
	return buffer
}

func appendStrings(buffer []byte, values ...string) []byte {
	for _, value := range values {
		buffer = appendBytes(buffer, value)
	}
	return buffer
}

// DecodeMessages is the inverse of AppendMessages. The strings of the result alias input, which
// must never change afterwards.
func DecodeMessages(input []byte) ([]engine.Message, error) {
	messageCount := 0
	for d := (decoder{data: input}); len(d.readMessageBody()) > 0; {
		messageCount++
	}
	messages := make([]engine.Message, 0, messageCount)
	for d := (decoder{data: input}); len(d.data) > 0; {
		body := decoder{data: d.readMessageBody()}
		message := engine.Message{
			Role: engine.Role(body.aliasString()), Name: body.aliasString(), Text: body.aliasString(),
			Reasoning: body.aliasString(), ToolCallID: body.aliasString(),
		}
		for callCount := body.readInt(); len(message.ToolCalls) < callCount && !body.failed; {
			message.ToolCalls = append(message.ToolCalls, engine.ToolCall{ID: body.aliasString(), Name: body.aliasString(), Arguments: body.aliasString()})
		}
		message.Tokens = DecodeTokens(nil, body.readBytes())
		if len(body.data) > 0 {
			message.Images = body.readImagePositions(len(message.Text))
		}
		if body.failed {
			return nil, fmt.Errorf("message %d: %w", len(messages), ErrMalformed)
		}
		messages = append(messages, message)
	}
	return messages, nil
}

// readImagePositions requires ascending offsets of at most textSize.
func (d *decoder) readImagePositions(textSize int) (positions []engine.ImagePosition) {
	for count, minOffset := d.readInt(), 0; len(positions) < count && !d.failed; {
		position := engine.ImagePosition{Offset: d.readInt()}
		copy(position.Digest[:], d.readFixed(len(position.Digest)))
		d.failed = d.failed || position.Offset < minOffset || position.Offset > textSize
		positions, minOffset = append(positions, position), position.Offset
	}
	return positions
}

func (d *decoder) readMessageBody() []byte { return d.readFixed(d.toInt(uint64(d.readUint32()))) }

func (d *decoder) aliasString() string {
	value := d.readBytes()
	return unsafe.String(unsafe.SliceData(value), len(value))
}
