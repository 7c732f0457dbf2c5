package wire

import "encoding/binary"

// MaxInlinePayloadSize is the largest payload that costs a node less than a round trip. The
// payload of a Request is the concatenation of its Input, Parameters and Source.
const MaxInlinePayloadSize = 32 << 10

// PayloadSizes describes a payload that the receiver of its Request has yet to fetch.
type PayloadSizes struct {
	Input      uint32 `cbor:"1,keyasint,omitempty"`
	Parameters uint32 `cbor:"2,keyasint,omitempty"`
	Source     uint32 `cbor:"3,keyasint,omitempty"`
}

// IsPayloadDetached reports whether the request is the result of DetachPayload.
func (r *Request) IsPayloadDetached() bool { return r.Detached != PayloadSizes{} }

// GetPayloadSize returns the size of the payload, detached or not.
func (r *Request) GetPayloadSize() int {
	return r.GetInputSize() + len(r.Parameters) + int(r.Detached.Parameters) + len(r.Source) + int(r.Detached.Source)
}

// GetInputSize returns the size of Input, detached or not.
func (r *Request) GetInputSize() int { return len(r.Input) + int(r.Detached.Input) }

// DetachPayload replaces the payload by its sizes.
func (r *Request) DetachPayload() {
	r.Detached = PayloadSizes{uint32(len(r.Input)), uint32(len(r.Parameters)), uint32(len(r.Source))}
	r.Input, r.Parameters, r.Source = nil, nil, nil
}

// AttachPayload reverts DetachPayload. It retains payload, which must have GetPayloadSize bytes.
func (r *Request) AttachPayload(payload []byte) {
	d := decoder{data: payload}
	r.Input = d.readFixed(int(r.Detached.Input))
	r.Parameters = d.readFixed(int(r.Detached.Parameters))
	r.Source = d.readFixed(int(r.Detached.Source))
	r.Detached = PayloadSizes{}
}

// ListPayloadChunks returns the answer to fetch, which aliases the payload.
func (r *Request) ListPayloadChunks(fetch *PayloadFetch) (chunks []PayloadChunk) {
	fieldOffset := 0
	for _, field := range [...][]byte{r.Input, r.Parameters, r.Source} {
		from, to := max(fetch.Offset, fieldOffset), min(fetch.Offset+fetch.Size, fieldOffset+len(field))
		if from < to {
			chunks = append(chunks, PayloadChunk{CallID: fetch.CallID, Offset: from, Data: field[from-fieldOffset : to-fieldOffset]})
		}
		fieldOffset += len(field)
	}
	return chunks
}

// PayloadFetch asks a gateway for Size bytes of a call's detached payload, from Offset. The answer
// is one or more PayloadChunks, or a FlowWithdraw if the call no longer waits for the sender.
type PayloadFetch struct {
	CallID       uint64
	Offset, Size int
}

func (m *PayloadFetch) encode(buffer []byte) []byte {
	return appendInt(appendInt(binary.AppendUvarint(buffer, m.CallID), m.Offset), m.Size)
}

func (m *PayloadFetch) decode(d *decoder) {
	*m = PayloadFetch{d.readUvarint(), d.readInt(), d.readInt()}
}

// PayloadChunk is the part of a call's payload that starts at Offset.
type PayloadChunk struct {
	CallID uint64
	Offset int
	Data   []byte
}

func (m *PayloadChunk) encode(buffer []byte) []byte {
	return appendBytes(appendInt(binary.AppendUvarint(buffer, m.CallID), m.Offset), m.Data)
}

func (m *PayloadChunk) decode(d *decoder) {
	*m = PayloadChunk{d.readUvarint(), d.readInt(), d.readBytes()}
}
