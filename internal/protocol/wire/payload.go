package wire

const (
	// minPayloadSize takes about 50 µs to encode.
	minPayloadSize = 64 << 10
	// The bytes that enclose a CBOR map of indefinite length, and the first byte of a map
	// whose length follows in the second.
	cborMapStart, cborMapEnd, cborMapWithLength = 0xbf, 0xff, 0xb8
)

// encodedPayload is the end of an encoded Request. The bytes of buffer before start are unused.
type encodedPayload struct {
	buffer []byte
	start  int
}

// EncodePayload encodes Input, Parameters and Source for TakeFrame, if they are large. They must
// not change afterwards. A gateway calls it before it takes its router's lock.
func (r *Request) EncodePayload() {
	payloadSize := len(r.Input) + len(r.Parameters) + len(r.Source)
	if payloadSize < minPayloadSize {
		return
	}
	unusedSize := 2 * (r.estimateSize() - payloadSize)
	buffer := make([]byte, unusedSize, unusedSize+r.estimateSize())
	buffer = append(appendCBOR(buffer, &Request{Input: r.Input, Parameters: r.Parameters, Source: r.Source}), cborMapEnd)
	r.Payload = &encodedPayload{buffer: buffer, start: len(buffer) - len(trimMapHead(buffer[unusedSize:]))}
}

// TakeFrame returns MaxHeaderSize unused bytes followed by the encoding of message, without copying
// its payload. It succeeds at most once after Request.EncodePayload, and otherwise returns nil.
func TakeFrame(message Message) []byte {
	request, isRequest := message.(*Request)
	if !isRequest || request.Payload == nil {
		return nil
	}
	payload := *request.Payload
	*request.Payload = encodedPayload{}
	rest := *request
	rest.Input, rest.Parameters, rest.Source = nil, nil, nil
	fields := append([]byte{cborMapStart}, trimMapHead(appendCBOR(nil, &rest))...)
	head := append(make([]byte, MaxHeaderSize), byte(request.getKind()))
	head = append(appendInt(head, len(fields)+len(payload.buffer)-payload.start), fields...)
	if len(head) > payload.start {
		return nil
	}
	frame := payload.buffer[payload.start-len(head):]
	copy(frame, head)
	return frame
}

// trimMapHead returns what follows the head of a CBOR map of less than 256 pairs.
func trimMapHead(encoded []byte) []byte {
	if encoded[0] == cborMapWithLength {
		return encoded[2:]
	}
	return encoded[1:]
}
