package transport

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"

	"github.com/caldera-inference/tandem/internal/member/socket"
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

// blockReader is the input of a block connection.
type blockReader struct {
	stream       io.Reader
	reader       *bufio.Reader
	store        *blockstore.Store
	seals        *sealSequence // nil unless the connection is sealed
	prefixBuffer sealBuffer
	deliver      func([]ReceivedBlock)
	batch        []ReceivedBlock
	// decryptions has the blocks that are each a batch of their own. decryptionError is its first failure.
	decryptions     pipeline
	decryptionError atomic.Pointer[error]
}

// readBlocks passes the records of stream to deliver, in order, and in one call those that
// arrive back to back. It returns the error that ended the stream.
func readBlocks(stream io.Reader, seals *sealSequence, store *blockstore.Store, deliver func([]ReceivedBlock)) (err error) {
	r := &blockReader{stream: stream, reader: bufio.NewReaderSize(stream, blockReadBufferSize), store: store, seals: seals, deliver: deliver}
	for err == nil && r.decryptionError.Load() == nil {
		err = r.readRecord()
		if err != nil || r.reader.Buffered() == 0 || len(r.batch) == getBatchLimit(store) {
			r.deliverBatch()
		}
	}
	r.decryptions.waitUntilEmpty()
	return *cmp.Or(r.decryptionError.Load(), &err)
}

func (r *blockReader) deliverBatch() {
	if len(r.batch) == 0 {
		return
	}
	if r.decryptions.waitUntilEmpty(); r.decryptionError.Load() == nil {
		r.deliver(r.batch)
	}
	r.batch = r.batch[:0]
}

func (r *blockReader) readRecord() error {
	header, recordType, err := r.readPrefix()
	switch {
	case err != nil:
		return err
	case recordType == recordBlock:
		return r.readBlock(header)
	case recordType == recordHeaderOnly:
		r.batch = append(r.batch, ReceivedBlock{Header: header})
		return nil
	case recordType == recordClose:
		return errRetired
	default:
		return fmt.Errorf("block record type %d: %w", recordType, wire.ErrMalformed)
	}
}

func (r *blockReader) readPrefix() (header wire.BlockHeader, recordType byte, err error) {
	var prefix []byte
	if r.seals == nil {
		prefix, err = readBuffered(r.reader, BlockOverhead)
	} else if err = r.readSealed(&r.prefixBuffer, BlockOverhead); err == nil {
		prefix = r.prefixBuffer.data[:BlockOverhead]
		err = r.prefixBuffer.openInto(r.seals.takeSeal(), prefix)
	}
	if err != nil {
		return header, 0, err
	}
	const checkedSize = BlockOverhead - crc32.Size
	if crc32.Checksum(prefix[:checkedSize], castagnoli) != binary.LittleEndian.Uint32(prefix[checkedSize:]) {
		return header, 0, fmt.Errorf("block header has a wrong checksum: %w", wire.ErrMalformed)
	}
	err = header.Decode(prefix)
	return header, prefix[wire.BlockHeaderSize], err
}

// readFull bypasses the reader's buffer for a large read. The last byte goes through it,
// which fetches the next record's prefix if that has arrived.
func (r *blockReader) readFull(data []byte) (err error) {
	last := len(data) - 1
	if conn, isSocket := r.stream.(*socket.BufferedConn); isSocket && len(data) >= maxBatchBytes {
		bufferedSize, _ := r.reader.Read(data[:r.reader.Buffered()]) // It reads only the buffer.
		err = conn.ReadFull(data[bufferedSize:last])
	} else {
		_, err = io.ReadFull(r.reader, data[:last])
	}
	if err == nil {
		data[last], err = r.reader.ReadByte()
	}
	return err
}

// readSealed reads the message of a plaintext of size bytes into buffer.
func (r *blockReader) readSealed(buffer *sealBuffer, size int) error {
	buffer.data = slices.Grow(buffer.data[:0], size+tagSize)[:size+tagSize]
	return r.readFull(buffer.data)
}

// readBlock stores the next block, or skips it if the store is full.
func (r *blockReader) readBlock(header wire.BlockHeader) error {
	if r.seals != nil {
		return r.readSealedBlock(header)
	}
	block, err := r.storeBlock(r.readFull)
	if err == nil && block.Handle == 0 {
		_, err = r.reader.Discard(r.store.GetBlockSize())
	}
	return r.addBlock(header, block, err)
}

func (r *blockReader) addBlock(header wire.BlockHeader, block blockstore.Block, err error) error {
	if err == nil {
		r.batch = append(r.batch, ReceivedBlock{header, block})
	}
	return err
}

// storeBlock returns a new block that fill has written, or none if the store is full.
func (r *blockReader) storeBlock(fill func([]byte) error) (blockstore.Block, error) {
	handle, err := r.store.Allocate()
	if err != nil {
		return blockstore.Block{}, nil //nolint:nilerr // The protocol requests the block again.
	}
	data := r.store.GetBytes(handle)
	if err := fill(data); err != nil {
		r.store.Release(handle)
		return blockstore.Block{}, err
	}
	return blockstore.Block{Handle: handle, Checksum: blockstore.ComputeChecksum(data)}, nil
}

func (r *blockReader) readSealedBlock(header wire.BlockHeader) error {
	buffer, seal := sealBuffers.Get().(*sealBuffer), r.seals.takeSeal()
	if err := r.readSealed(buffer, r.store.GetBlockSize()); err != nil {
		return err
	}
	if getBatchLimit(r.store) == 1 {
		r.startDecryption(header, buffer, seal)
		return nil
	}
	block, err := r.decryptBlock(buffer, seal)
	return r.addBlock(header, block, err)
}

// decryptBlock takes over buffer.
func (r *blockReader) decryptBlock(buffer *sealBuffer, seal seal) (blockstore.Block, error) {
	defer sealBuffers.Put(buffer)
	return r.storeBlock(func(data []byte) error { return buffer.openInto(seal, data) })
}

// startDecryption also delivers the block, unless it or an earlier one is not authentic.
func (r *blockReader) startDecryption(header wire.BlockHeader, buffer *sealBuffer, seal seal) {
	var block blockstore.Block
	var err error
	r.decryptions.startJob(func() { block, err = r.decryptBlock(buffer, seal) }, func() {
		if err != nil {
			r.decryptionError.CompareAndSwap(nil, &err)
		}
		if r.decryptionError.Load() == nil {
			r.deliver([]ReceivedBlock{{header, block}})
		} else if block.Handle != 0 {
			r.store.Release(block.Handle)
		}
	})
}
