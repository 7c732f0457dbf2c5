package remote

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// enlargeStaging makes file hold an object of each of groups.
func enlargeStaging(file *os.File, groups []cachelayout.Group) error {
	status, err := file.Stat()
	if err != nil {
		return err
	}
	size := status.Size()
	for _, group := range groups {
		size = max(size, int64(group.ObjectSize))
	}
	return file.Truncate(size)
}

// mappedCache is the cacheClient of version 2. It fills the staging memory from its start, and
// starts again once the node has copied everything.
type mappedCache struct {
	connection           *connection
	layout               *cachelayout.Layout
	staging, blockMemory []byte
	disconnected         <-chan struct{}
	batch                []*message
	// stagedSize bytes are in use by the writes of batch and unansweredCount others.
	stagedSize, unansweredCount int
	// writeReplies has an element for each write_done that nobody has waited for.
	writeReplies chan struct{}
	// locateReplies maps the ID of each pending locate message to its chan *message.
	locateReplies sync.Map
}

// maxUnansweredWrites is the capacity of mappedCache.writeReplies.
const maxUnansweredWrites = 1 << 12

// newMappedCache maps the block memory for the rest of the process's life.
func newMappedCache(c *connection, staging []byte, layout *cachelayout.Layout, disconnected <-chan struct{}) (*mappedCache, error) {
	file := os.NewFile(blockMemoryDescriptor, "the block memory")
	defer file.Close()
	blockMemory, err := mapFile(file, unix.PROT_READ)
	return &mappedCache{
		connection: c, layout: layout, staging: staging, blockMemory: blockMemory, disconnected: disconnected,
		writeReplies: make(chan struct{}, maxUnansweredWrites),
	}, err
}

func (c *mappedCache) openSequence(start *message, sequence *engine.Sequence) publisher {
	objects := newMappedObjects(c, start)
	sequence.Blocks, sequence.Objects = objects, objects
	return objects
}

func (c *mappedCache) handleReply(m *message) {
	if m.Type == typeWriteDone {
		c.writeReplies <- struct{}{}
	} else if replies, isPending := c.locateReplies.LoadAndDelete(m.ID); isPending {
		replies.(chan *message) <- m
	}
}

func (c *mappedCache) addMessage(m *message) { c.batch = append(c.batch, m) }

func (c *mappedCache) flushBatch() {
	c.connection.sendMessages(c.batch...)
	c.batch = c.batch[:0]
}

// addWrite adds an object of sequence id to the batch. It waits for space in the staging memory.
func (c *mappedCache) addWrite(id uint64, object cachelayout.Object, content []byte) {
	if c.stagedSize+len(content) > len(c.staging) || c.unansweredCount == maxUnansweredWrites || c.unansweredCount == len(c.writeReplies) {
		c.waitForWrites()
	}
	copy(c.staging[c.stagedSize:], content)
	if last := len(c.batch) - 1; last >= 0 && c.batch[last].Type == typeWrite && c.batch[last].Group == object.Group &&
		c.batch[last].ObjectIndex+c.batch[last].ObjectCount == object.Index {
		c.batch[last].ObjectCount++ // An event follows each sequence's objects, so this write is that of id.
	} else {
		c.addMessage(&message{Type: typeWrite, ID: id, Group: object.Group, ObjectIndex: object.Index, ObjectCount: 1, Offset: c.stagedSize})
		c.unansweredCount++
	}
	c.stagedSize += len(content)
}

func (c *mappedCache) waitForWrites() {
	c.flushBatch()
	for ; c.unansweredCount > 0; c.unansweredCount-- {
		select {
		case <-c.writeReplies:
		case <-c.disconnected:
		}
	}
	c.stagedSize = 0
}

// locateObjects returns the located message of sequence id, or nil after a disconnect. It is safe for concurrent use.
func (c *mappedCache) locateObjects(id uint64) *message {
	replies := make(chan *message, 1)
	c.locateReplies.Store(id, replies)
	c.connection.sendMessages(&message{Type: typeLocate, ID: id})
	select {
	case reply := <-replies:
		return reply
	case <-c.disconnected:
		return nil
	}
}
