package remote

import "sync"

// The windows together fit a processor's cache, and the node fills the later ones while
// the engine consumes the first.
const (
	windowCount = 4
	windowSize  = 1 << 20
)

// importer fetches blocks from the node. It is safe for concurrent use.
type importer struct {
	connection      *connection
	staging         []byte
	blockSize       int
	blocksPerWindow int
	// completions has an element for each read_done that nobody has waited for.
	completions  chan struct{}
	disconnected <-chan struct{}

	mutex sync.Mutex
	// A run is a series of ascending accesses to one sequence. The blocks from runStart
	// to runEnd have been requested, and reads holds those that are still needed.
	runID            uint64
	runStart, runEnd int
	reads            []*message
	isFirstReadDone  bool
	nextWindow       int
}

// newImporter returns an importer that uses staging, a prefix of the staging memory.
func newImporter(c *connection, staging []byte, blockSize int, disconnected <-chan struct{}) *importer {
	blocksPerWindow := max(min(windowSize, len(staging)/windowCount)/blockSize, 1)
	clear(staging[:windowCount*blocksPerWindow*blockSize]) // Keeps page faults out of the first restore.
	return &importer{
		connection: c, staging: staging, blockSize: blockSize, blocksPerWindow: blocksPerWindow,
		completions: make(chan struct{}, windowCount), disconnected: disconnected,
	}
}

func (i *importer) completeRead() { i.completions <- struct{}{} }

// appendBlock appends the block at index of sequence id, which has blockCount blocks, to
// buffer. After a disconnect, its content is undefined.
func (i *importer) appendBlock(buffer []byte, id uint64, index, blockCount int) []byte {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for len(i.reads) > 0 && !containsBlock(i.reads[0], id, index) {
		i.waitForFirstRead()
		i.reads = i.reads[1:]
		i.isFirstReadDone = false
	}
	if len(i.reads) == 0 && (id != i.runID || index != i.runEnd) {
		i.runID = id
		i.runStart = index
		i.runEnd = index
	}
	// The read-ahead grows with the run, so a random access copies only one block.
	runLength := index - i.runStart
	for len(i.reads) < windowCount && i.runEnd < min(blockCount, index+1+windowCount*runLength) {
		i.requestBlocks(min(max(runLength, 1), i.blocksPerWindow, blockCount-i.runEnd))
	}
	i.waitForFirstRead()
	offset := i.reads[0].Offset + (index-i.reads[0].BlockIndex)*i.blockSize
	return append(buffer, i.staging[offset:offset+i.blockSize]...)
}

func containsBlock(read *message, id uint64, index int) bool {
	return read.ID == id && read.BlockIndex <= index && index < read.BlockIndex+read.BlockCount
}

func (i *importer) requestBlocks(count int) {
	read := &message{Type: typeRead, ID: i.runID, BlockIndex: i.runEnd, BlockCount: count, Offset: i.nextWindow * i.blocksPerWindow * i.blockSize}
	i.connection.sendMessages(read)
	i.reads = append(i.reads, read)
	i.runEnd += count
	i.nextWindow = (i.nextWindow + 1) % windowCount
}

func (i *importer) waitForFirstRead() {
	if i.isFirstReadDone {
		return
	}
	select {
	case <-i.completions:
		i.isFirstReadDone = true
	case <-i.disconnected:
		return
	}
}
