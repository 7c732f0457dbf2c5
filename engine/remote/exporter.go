package remote

import "sync"

// ringSize is the staging memory that blocks smaller than it use on their way to the node.
const ringSize = 8 << 20

// exporter sends events and their blocks to the node, through a ring of slots in the
// staging memory. Only allocateBlock and releaseSlots are safe for concurrent use.
type exporter struct {
	connection *connection
	staging    []byte
	ringOffset int
	blockSize  int
	blockPool  sync.Pool
	// usedSlots has an element for each block that the node has yet to copy.
	usedSlots    chan struct{}
	disconnected <-chan struct{}
	nextSlot     int
	batch        []*message
}

// newExporter returns an exporter that uses the staging memory from ringOffset on.
func newExporter(c *connection, staging []byte, ringOffset, blockSize int, disconnected <-chan struct{}) *exporter {
	return &exporter{
		connection: c, staging: staging, ringOffset: ringOffset, blockSize: blockSize, disconnected: disconnected,
		blockPool: sync.Pool{New: func() any { return new(make([]byte, blockSize)) }},
		usedSlots: make(chan struct{}, max(min(ringSize, len(staging)-ringOffset)/blockSize, windowCount)),
	}
}

// allocateBlock returns memory for a block, which addBlock takes back.
func (e *exporter) allocateBlock() *[]byte { return e.blockPool.Get().(*[]byte) }

func (e *exporter) addMessage(m *message) { e.batch = append(e.batch, m) }

// addBlock adds the next block of sequence id to the batch. It waits for a free slot.
func (e *exporter) addBlock(id uint64, block *[]byte) {
	if len(e.usedSlots) == cap(e.usedSlots) {
		e.flushBatch()
	}
	select {
	case e.usedSlots <- struct{}{}:
		e.fillSlot(id, *block)
		e.blockPool.Put(block)
	case <-e.disconnected:
		return
	}
}

func (e *exporter) fillSlot(id uint64, block []byte) {
	offset := e.ringOffset + e.nextSlot*e.blockSize
	copy(e.staging[offset:], block)
	// An event follows each sequence's blocks, so a write at the batch's end is that of id.
	if len(e.batch) == 0 || e.batch[len(e.batch)-1].Type != typeWrite || e.nextSlot == 0 {
		e.addMessage(&message{Type: typeWrite, ID: id, Offset: offset})
	}
	e.batch[len(e.batch)-1].BlockCount++
	e.nextSlot = (e.nextSlot + 1) % cap(e.usedSlots)
}

func (e *exporter) flushBatch() {
	e.connection.sendMessages(e.batch...)
	e.batch = e.batch[:0]
}

func (e *exporter) releaseSlots(count int) {
	for range count {
		<-e.usedSlots
	}
}
