package wire

import "encoding/binary"

// BlockHeaderSize is the encoded size of a BlockHeader.
const BlockHeaderSize = 44

// BlockHeader precedes a block on a block connection. A header may also travel
// without a block, to advance Sequence and Ticket.
type BlockHeader struct {
	UID   UID
	Epoch uint64
	// Checksum is the block's checksum in the sender's log.
	Checksum uint64
	// Sequence increases with every header sent to one peer. The peer echoes it
	// in Header.BlockEcho, which shows that the block connection works.
	Sequence uint64
	// Ticket is the block's position in the receiver's BlockRequest messages, or
	// 0 for a block that was not requested.
	Ticket uint64
	Index  uint32
}

// Encode appends BlockHeaderSize bytes to buffer.
func (h *BlockHeader) Encode(buffer []byte) []byte {
	for _, field := range [...]uint64{uint64(h.UID), h.Epoch, h.Checksum, h.Sequence, h.Ticket} {
		buffer = appendUint64(buffer, field)
	}
	return binary.LittleEndian.AppendUint32(buffer, h.Index)
}

// Decode reads the header from the start of data.
func (h *BlockHeader) Decode(data []byte) error {
	d := decoder{data: data}
	*h = BlockHeader{UID(d.readUint64()), d.readUint64(), d.readUint64(), d.readUint64(), d.readUint64(), d.readUint32()}
	return d.getError()
}
