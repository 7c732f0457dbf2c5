package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// BlockOverhead is the size of the prefix of a record on a block connection:
// the header, the record type and the CRC-32C of both.
const BlockOverhead = wire.BlockHeaderSize + 1 + crc32.Size

// The record types of a block connection.
const (
	recordHeaderOnly byte = iota
	recordBlock
	recordClose
)

// Limits of the records in one system call and in one HandleBlocks call.
const (
	maxBatchBytes = 256 << 10
	maxBatchCount = 256
)

func getBatchLimit(store *blockstore.Store) int {
	return min(max(maxBatchBytes/store.GetBlockSize(), 1), maxBatchCount)
}

// readBlocks passes the records of stream to deliver, in one call those that
// arrive back to back. It returns the error that ended the stream.
func readBlocks(stream io.Reader, store *blockstore.Store, deliver func([]ReceivedBlock)) error {
	reader := bufio.NewReaderSize(stream, blockReadBufferSize)
	var batch []ReceivedBlock
	for {
		received, err := readBlock(reader, store)
		if err != nil {
			if len(batch) > 0 {
				deliver(batch)
			}
			return err
		}
		if batch = append(batch, received); reader.Buffered() == 0 || len(batch) == getBatchLimit(store) {
			deliver(batch)
			batch = batch[:0]
		}
	}
}

func readBlock(reader *bufio.Reader, store *blockstore.Store) (received ReceivedBlock, err error) {
	prefix, err := readBuffered(reader, BlockOverhead)
	if err != nil {
		return received, err
	}
	const checkedSize = BlockOverhead - crc32.Size
	if crc32.Checksum(prefix[:checkedSize], castagnoli) != binary.LittleEndian.Uint32(prefix[checkedSize:]) {
		return received, fmt.Errorf("block header has a wrong checksum: %w", wire.ErrMalformed)
	}
	if err := received.Header.Decode(prefix); err != nil {
		return received, err
	}
	switch recordType := prefix[wire.BlockHeaderSize]; recordType {
	case recordHeaderOnly:
	case recordBlock:
		received.Block, err = readBlockContent(reader, store)
	case recordClose:
		err = errRetired
	default:
		err = fmt.Errorf("block record type %d: %w", recordType, wire.ErrMalformed)
	}
	return received, err
}

// readBlockContent stores the next block, or skips it if store is full.
func readBlockContent(reader *bufio.Reader, store *blockstore.Store) (blockstore.Block, error) {
	handle, err := store.Allocate()
	if err != nil {
		_, err = reader.Discard(store.GetBlockSize())
		return blockstore.Block{}, err
	}
	// A large read bypasses the reader's buffer. The last byte goes through it,
	// which fetches the next record's prefix if that has arrived.
	data := store.GetBytes(handle)
	last := len(data) - 1
	if _, err = io.ReadFull(reader, data[:last]); err == nil {
		data[last], err = reader.ReadByte()
	}
	if err != nil {
		store.Release(handle)
		return blockstore.Block{}, err
	}
	return blockstore.Block{Handle: handle, Checksum: blockstore.ComputeChecksum(data)}, nil
}
