package transport

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A queue of blocks is limited to maxQueuedBlockBytes, within these counts.
const (
	maxQueuedBlockBytes = 256 << 20
	minQueueLength      = 64
	maxQueueLength      = 1 << 18
)

// maxDirectBytes is the most that flushQueue writes on its caller's goroutine. It
// takes about 0.2 ms.
const maxDirectBytes = 2 * maxBatchBytes

// outgoingBlock holds one reference to its block, unless handle is zero.
type outgoingBlock struct {
	header wire.BlockHeader
	handle blockstore.Handle
}

func releaseBlocks(store *blockstore.Store, blocks ...outgoingBlock) {
	for _, block := range blocks {
		if block.handle != 0 {
			store.Release(block.handle)
		}
	}
}

// appendBounded appends to queue the blocks that fit, and releases the others.
func appendBounded(store *blockstore.Store, queue []outgoingBlock, blocks ...outgoingBlock) []outgoingBlock {
	limit := min(max(maxQueuedBlockBytes/store.GetBlockSize(), minQueueLength), maxQueueLength)
	count := min(len(blocks), limit-len(queue))
	releaseBlocks(store, blocks[count:]...)
	return append(queue, blocks[:count]...)
}

func appendBlockPrefix(buffer []byte, header *wire.BlockHeader, recordType byte) []byte {
	start := len(buffer)
	buffer = append(header.Encode(buffer), recordType)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// blockWriter is the output of a block connection. Its goroutine exists only
// during a bulk transfer or while the socket is full.
type blockWriter struct {
	store     *blockstore.Store
	stream    io.Writer // socket, or TLS over coalescer
	socket    *socket.BufferedConn
	coalescer *coalescingConn // nil without TLS
	goroutine sync.WaitGroup

	mutex           sync.Mutex
	queue           []outgoingBlock
	running         bool
	finished        bool
	sendCloseRecord bool
}

// enqueueBlocks takes over the references of blocks. flushQueue must follow.
func (w *blockWriter) enqueueBlocks(blocks ...outgoingBlock) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.finished {
		releaseBlocks(w.store, blocks...)
		return
	}
	w.queue = appendBounded(w.store, w.queue, blocks...)
}

// flushQueue starts sending the queued blocks, and does not block. It writes the
// few blocks of one step itself, which costs less than waking a thread.
func (w *blockWriter) flushQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.running || len(w.queue) == 0:
	case len(w.queue)*w.store.GetBlockSize() > maxDirectBytes || w.socket.GetBufferedSize() > 0:
		w.startGoroutine()
	default:
		for batch := range slices.Chunk(w.queue, getBatchLimit(w.store)) {
			w.sendBatch(batch)
		}
		w.queue = w.queue[:0]
	}
}

func (w *blockWriter) finishOutput(sendCloseRecord bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finished, w.sendCloseRecord = true, sendCloseRecord
	w.startGoroutine()
}

// waitUntilFlushed must follow finishOutput.
func (w *blockWriter) waitUntilFlushed() { w.goroutine.Wait() }

func (w *blockWriter) startGoroutine() {
	if !w.running {
		w.running = true
		w.goroutine.Go(w.drainQueue)
	}
}

func (w *blockWriter) drainQueue() {
	w.socket.WaitUntilDrained()
	for {
		w.mutex.Lock()
		queue, finished, sendCloseRecord := w.queue, w.finished, w.sendCloseRecord
		w.queue, w.running = nil, len(queue) > 0
		w.mutex.Unlock()
		if len(queue) == 0 {
			if sendCloseRecord {
				_, _ = w.stream.Write(appendBlockPrefix(nil, &wire.BlockHeader{}, recordClose))
				w.socket.WaitUntilDrained()
			} else if finished {
				w.socket.Abort()
			}
			return
		}
		for batch := range slices.Chunk(queue, getBatchLimit(w.store)) {
			w.sendBatch(batch)
			w.socket.WaitUntilDrained()
		}
	}
}

// sendBatch writes batch without blocking, and releases it.
func (w *blockWriter) sendBatch(batch []outgoingBlock) {
	if w.writeBatch(batch) != nil {
		w.socket.Abort() // The reader fails and redials.
	}
	releaseBlocks(w.store, batch...)
}

// writeScratch is the memory for one batch. It is pooled, because few of a
// node's connections write at the same time.
type writeScratch struct {
	prefixes [maxBatchCount][BlockOverhead]byte
	vectors  [2 * maxBatchCount][]byte
	buffers  net.Buffers
}

var writeScratches = sync.Pool{New: func() any { return new(writeScratch) }}

func (w *blockWriter) writeBatch(batch []outgoingBlock) error {
	scratch := writeScratches.Get().(*writeScratch)
	defer writeScratches.Put(scratch)
	scratch.buffers = scratch.vectors[:0]
	for index, block := range batch {
		prefix := scratch.prefixes[index][:0]
		if block.handle == 0 {
			scratch.buffers = append(scratch.buffers, appendBlockPrefix(prefix, &block.header, recordHeaderOnly))
		} else {
			scratch.buffers = append(scratch.buffers, appendBlockPrefix(prefix, &block.header, recordBlock), w.store.GetBytes(block.handle))
		}
	}
	if w.coalescer == nil {
		return w.socket.WriteVectors(scratch.buffers...)
	}
	w.coalescer.startBatch()
	_, err := scratch.buffers.WriteTo(w.stream)
	return cmp.Or(err, w.coalescer.flushBatch())
}

// coalescingConn joins the TLS records of one batch into one system call; a
// tls.Conn makes one for every 16 KiB.
type coalescingConn struct {
	net.Conn
	mutex sync.Mutex    // needed because tls.Conn.Read can write too
	batch *bufio.Writer // nil between batches
}

var batchWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxBatchBytes+maxBatchBytes/8) }}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	return c.batch.Write(data)
}

func (c *coalescingConn) startBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = batchWriters.Get().(*bufio.Writer)
	c.batch.Reset(c.Conn)
}

func (c *coalescingConn) flushBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.batch.Flush()
	batchWriters.Put(c.batch)
	c.batch = nil
	return err
}
