package remote

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

// sequenceTable is the node's view of the sequences in one engine process. It copies
// their blocks and emits their events. A message never makes it panic.
//
// Only the goroutine that receives messages may call handleMessage and flushEvents. It
// defers copies to runDeferred, along with the messages of the same sequence that follow
// them. So a copy delays no other sequence's tokens.
type sequenceTable struct {
	connection *connection
	copier     copier
	// exchange is nil with version 1.
	exchange *objectExchange
	emit     atomic.Pointer[func([]engine.Event)]
	// sequences maps the ID of each open sequence to its *openSequence.
	sequences sync.Map
	images    imageTable
	events    []engine.Event
	deferred  *queue.Queue[deferredMessage]
}

type openSequence struct {
	blocks  engine.Blocks
	objects engine.Objects
	// appendError is set once a block could not be stored. The sequence is then closing.
	appendError error
	// While deferredCount is positive, only runDeferred uses the other fields.
	deferredCount atomic.Int64
}

type deferredMessage struct {
	sequence *openSequence
	message  *message
}

func newSequenceTable(p *process, info engine.Info, memory *blockMemory) *sequenceTable {
	t := &sequenceTable{
		connection: p.connection,
		copier:     copier{connection: p.connection, staging: p.staging, blockSize: info.BlockSize},
		deferred:   queue.New[deferredMessage](),
	}
	if len(info.Groups) > 0 {
		t.exchange = &objectExchange{connection: p.connection, staging: p.staging, memory: memory, layout: info.NewLayout()}
	}
	return t
}

// startEvents emits EventReady. Earlier commands are ignored.
func (t *sequenceTable) startEvents(emit func([]engine.Event)) {
	t.emit.Store(&emit)
	emit([]engine.Event{{Kind: engine.EventReady}})
}

func (t *sequenceTable) sendCommands(commands []engine.Command) {
	if t.emit.Load() == nil {
		return
	}
	messages := make([]*message, len(commands))
	for index, command := range commands {
		messages[index] = encodeCommand(command)
		if command.Kind != engine.CommandStart {
			continue
		}
		if err := t.openSequence(command.Sequence, messages[index]); err != nil {
			t.connection.failWriter(err)
			return
		}
	}
	t.connection.sendMessages(messages...)
}

// openSequence also completes the start message.
func (t *sequenceTable) openSequence(start *engine.Sequence, m *message) error {
	sequence := &openSequence{blocks: start.Blocks, objects: start.Objects}
	t.sequences.Store(engine.SequenceID(m.ID), sequence)
	m.Images = t.images.addImages(sequence, start.Images)
	if t.exchange == nil {
		return nil
	}
	position := start.RestorePosition
	if !t.exchange.layout.HasSnapshots() {
		position = t.exchange.layout.CountTokens(m.BlockCount)
	}
	m.BlockCount = 0
	return t.exchange.listObjects(sequence, position, m)
}

func (t *sequenceTable) handleMessage(m *message) error {
	id := engine.SequenceID(m.ID)
	value, isOpen := t.sequences.Load(id)
	if !isOpen {
		return fmt.Errorf("%s message for sequence %d, which is not open", m.Type, id)
	}
	if m.Type == typeClosed {
		t.sequences.Delete(id)
		t.images.removeImages(value)
	}
	sequence := value.(*openSequence)
	if !m.isMemoryRequest() && sequence.deferredCount.Load() == 0 {
		event, err := sequence.decodeEvent(m)
		t.events = append(t.events, event)
		return err
	}
	// An earlier event of the sequence must not publish the blocks of a write.
	if slices.ContainsFunc(t.events, func(event engine.Event) bool { return event.ID == id }) {
		t.flushEvents()
	}
	sequence.deferredCount.Add(1)
	t.deferred.Push(deferredMessage{sequence, m})
	return nil
}

func (t *sequenceTable) flushEvents() {
	if len(t.events) > 0 {
		(*t.emit.Load())(t.events)
		t.events = t.events[:0]
	}
}

// runDeferred handles the deferred messages in order, until one is invalid or ctx ends.
func (t *sequenceTable) runDeferred(ctx context.Context) error {
	var batch []deferredMessage
	for {
		if err := waitForValue(ctx, t.deferred.Ready()); err != nil {
			return err
		}
		batch = t.deferred.PopAll(batch)
		for _, deferred := range batch {
			if err := t.handleDeferred(deferred.sequence, deferred.message); err != nil {
				return err
			}
			deferred.sequence.deferredCount.Add(-1)
		}
	}
}

func (t *sequenceTable) handleDeferred(sequence *openSequence, m *message) error {
	switch {
	case t.exchange != nil && m.Type == typeLocate:
		return t.exchange.handleLocate(sequence, m)
	case t.exchange != nil && m.Type == typeWrite:
		if err := t.exchange.handleWrite(sequence, m); err != nil {
			return err
		}
		m = &message{Type: typeProgress, ID: m.ID} // It publishes the objects.
	case t.exchange == nil && (m.Type == typeRead || m.Type == typeWrite):
		return t.copier.copyBlocks(sequence, m)
	case m.isMemoryRequest():
		return fmt.Errorf("%s message, which belongs to another version of the protocol", m.Type)
	}
	event, err := sequence.decodeEvent(m)
	if err == nil {
		(*t.emit.Load())([]engine.Event{event})
	}
	return err
}

// failAppend asks the engine to close the sequence with id, whose EventClosed then has err.
func (s *openSequence) failAppend(c *connection, id uint64, err error) {
	s.appendError = err
	c.sendMessages(&message{Type: typeClose, ID: id})
}

func (s *openSequence) decodeEvent(m *message) (engine.Event, error) {
	id := engine.SequenceID(m.ID)
	switch {
	case m.Type == typeClosed:
		return engine.Event{Kind: engine.EventClosed, ID: id, Err: cmp.Or(s.appendError, m.getError())}, nil
	case m.Type == typeProgress || s.appendError != nil:
		return engine.Event{Kind: engine.EventProgress, ID: id}, nil
	default:
		return decodeToken(m)
	}
}
