package wire

import "encoding/binary"

// BlockKey identifies a block's content. It is a truncated SHA-256 chain over the
// tenant, the model, the engine's fingerprint and all tokens up to the block's end.
type BlockKey [16]byte

// BlockHeaderSize is the encoded size of a BlockHeader.
const BlockHeaderSize = 45

// BlockHeader precedes a block on a block connection. A header without a block
// ends the answer to a Fetch that gets no more.
type BlockHeader struct {
	UID UID
	Key BlockKey
	// Checksum was computed when the engine produced the block.
	Checksum uint64
	// Ticket is that of the Fetch, whose answer ends with IsLast.
	Ticket uint64
	Index  uint32
	IsLast bool
}

// Encode appends BlockHeaderSize bytes to buffer.
func (h *BlockHeader) Encode(buffer []byte) []byte {
	for _, field := range [...]uint64{uint64(h.UID), h.Checksum, h.Ticket} {
		buffer = appendUint64(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, h.Index)
	return append(appendBool(buffer, h.IsLast), h.Key[:]...)
}

// Decode reads the header from the start of data.
func (h *BlockHeader) Decode(data []byte) error {
	d := decoder{data: data}
	*h = BlockHeader{UID: UID(d.readUint64()), Checksum: d.readUint64(), Ticket: d.readUint64(), Index: d.readUint32(), IsLast: d.readBool()}
	copy(h.Key[:], d.readFixed(len(h.Key)))
	return d.getError()
}
