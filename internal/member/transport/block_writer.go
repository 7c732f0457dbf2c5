package transport

import (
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
	header  wire.BlockHeader
	handle  blockstore.Handle
	isClose bool
}

func (b *outgoingBlock) getRecordType() byte {
	switch {
	case b.isClose:
		return recordClose
	case b.handle == 0:
		return recordHeaderOnly
	default:
		return recordBlock
	}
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
	store  *blockstore.Store
	socket *socket.BufferedConn
	// tlsStream is over socket, for a peer that cannot seal blocks. It and seals are nil without TLS.
	tlsStream io.Writer
	seals     *sealSequence
	goroutine sync.WaitGroup
	// encryptions belongs to the goroutine.
	encryptions pipeline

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
			w.sendBatch(batch, w.socket.WriteVectors)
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
	for isIdle := true; ; {
		w.mutex.Lock()
		queue, finished, sendCloseRecord := w.queue, w.finished, w.sendCloseRecord
		isIdle = isIdle && len(queue) == 0
		w.queue, w.running = nil, !isIdle
		w.mutex.Unlock()
		switch {
		case isIdle && sendCloseRecord:
			w.sendBatch([]outgoingBlock{{isClose: true}}, w.writeBlocking)
			w.socket.WaitUntilDrained()
			return
		case isIdle:
			if finished {
				w.socket.Abort()
			}
			return
		case len(queue) == 0:
			w.encryptions.waitUntilEmpty()
			isIdle = true
		}
		for batch := range slices.Chunk(queue, getBatchLimit(w.store)) {
			w.sendBulkBatch(batch)
		}
	}
}

// writeBlocking waits for the kernel instead of buffering what it does not accept, which would be a further copy.
func (w *blockWriter) writeBlocking(vectors ...[]byte) error {
	_, err := (*net.Buffers)(&vectors).WriteTo(w.socket.Conn)
	return err
}

func (w *blockWriter) sendBulkBatch(batch []outgoingBlock) {
	if w.seals == nil {
		w.sendBatch(batch, w.writeBlocking)
		w.socket.WaitUntilDrained()
		return
	}
	seals := w.takeSeals(nil, batch)
	var buffer *sealBuffer
	w.encryptions.startJob(func() { buffer = w.sealBatch(batch, seals) }, func() { w.writeSealed(buffer, w.writeBlocking) })
}

// writeScratch is the memory for one batch. It is pooled, because few of a
// node's connections write at the same time.
type writeScratch struct {
	prefixes [maxBatchCount][BlockOverhead]byte
	vectors  [2 * maxBatchCount][]byte
	seals    [2 * maxBatchCount]seal
}

var writeScratches = sync.Pool{New: func() any { return new(writeScratch) }}

// listVectors returns each prefix and each block of batch.
func (w *blockWriter) listVectors(scratch *writeScratch, batch []outgoingBlock) [][]byte {
	vectors := scratch.vectors[:0]
	for index, block := range batch {
		vectors = append(vectors, appendBlockPrefix(scratch.prefixes[index][:0], &block.header, block.getRecordType()))
		if block.handle != 0 {
			vectors = append(vectors, w.store.GetBytes(block.handle))
		}
	}
	return vectors
}

// sendBatch passes batch to write, or to tlsStream, and releases it.
func (w *blockWriter) sendBatch(batch []outgoingBlock, write func(...[]byte) error) {
	scratch := writeScratches.Get().(*writeScratch)
	defer writeScratches.Put(scratch)
	if w.seals != nil {
		w.writeSealed(w.sealBatch(batch, w.takeSeals(scratch.seals[:0], batch)), write)
		return
	}
	if w.tlsStream != nil {
		write = w.writeTLS
	}
	w.abortOnError(write(w.listVectors(scratch, batch)...))
	releaseBlocks(w.store, batch...)
}

func (w *blockWriter) writeTLS(vectors ...[]byte) error {
	_, err := (*net.Buffers)(&vectors).WriteTo(w.tlsStream)
	return err
}

func (w *blockWriter) abortOnError(err error) {
	if err != nil {
		w.socket.Abort() // The reader fails and redials.
	}
}

// takeSeals appends one for each vector of batch to seals.
func (w *blockWriter) takeSeals(seals []seal, batch []outgoingBlock) []seal {
	for _, block := range batch {
		seals = append(seals, w.seals.takeSeal())
		if block.handle != 0 {
			seals = append(seals, w.seals.takeSeal())
		}
	}
	return seals
}

// sealBatch encrypts batch and releases it. It is safe for concurrent use.
func (w *blockWriter) sealBatch(batch []outgoingBlock, seals []seal) *sealBuffer {
	scratch, buffer := writeScratches.Get().(*writeScratch), sealBuffers.Get().(*sealBuffer)
	defer writeScratches.Put(scratch)
	buffer.data = slices.Grow(buffer.data[:0], len(batch)*(BlockOverhead+w.store.GetBlockSize()+2*tagSize))
	for index, vector := range w.listVectors(scratch, batch) {
		buffer.appendSealed(seals[index], vector)
	}
	releaseBlocks(w.store, batch...)
	return buffer
}

func (w *blockWriter) writeSealed(buffer *sealBuffer, write func(...[]byte) error) {
	w.abortOnError(write(buffer.data))
	sealBuffers.Put(buffer)
}
