package remote

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine"
)

// sequenceTable is the node's view of the sequences in one engine process. It copies
// their blocks and emits their events. A message never makes it panic.
//
// Only the goroutine that receives messages may call handleMessage and flushEvents.
type sequenceTable struct {
	connection *connection
	staging    []byte
	blockSize  int
	emit       atomic.Pointer[func([]engine.Event)]
	// sequences maps the ID of each open sequence to its *openSequence.
	sequences sync.Map
	events    []engine.Event
}

type openSequence struct {
	blocks engine.Blocks
	// appendError is set once a block could not be stored. The sequence is then closing.
	appendError error
}

func newSequenceTable(p *process, blockSize int) *sequenceTable {
	return &sequenceTable{connection: p.connection, staging: p.staging, blockSize: blockSize}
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
		if command.Kind == engine.CommandStart {
			t.sequences.Store(command.ID, &openSequence{blocks: command.Sequence.Blocks})
		}
	}
	t.connection.sendMessages(messages...)
}

func (t *sequenceTable) handleMessage(m *message) error {
	id := engine.SequenceID(m.ID)
	value, isOpen := t.sequences.Load(id)
	if !isOpen {
		return fmt.Errorf("%s message for sequence %d, which is not open", m.Type, id)
	}
	sequence := value.(*openSequence)
	switch {
	case m.Type == typeRead || m.Type == typeWrite:
		return t.copyBlocks(sequence, m)
	case m.Type == typeClosed:
		t.sequences.Delete(id)
		t.events = append(t.events, engine.Event{Kind: engine.EventClosed, ID: id, Err: cmp.Or(sequence.appendError, m.getError())})
	case m.Type == typeProgress || sequence.appendError != nil:
		t.events = append(t.events, engine.Event{Kind: engine.EventProgress, ID: id})
	default:
		event, err := decodeToken(m)
		t.events = append(t.events, event)
		return err
	}
	return nil
}

func (t *sequenceTable) flushEvents() {
	if len(t.events) > 0 {
		(*t.emit.Load())(t.events)
		t.events = t.events[:0]
	}
}

func (t *sequenceTable) copyBlocks(sequence *openSequence, m *message) error {
	if m.Offset < 0 || m.Offset > len(t.staging) || m.BlockCount < 0 || m.BlockCount > (len(t.staging)-m.Offset)/t.blockSize {
		return fmt.Errorf("%s message for %d blocks at offset %d exceeds the staging memory of %d bytes", m.Type, m.BlockCount, m.Offset, len(t.staging))
	}
	region := t.staging[m.Offset:][:m.BlockCount*t.blockSize]
	reply := &message{Type: typeReadDone, ID: m.ID, Offset: m.Offset, BlockCount: m.BlockCount}
	if m.Type == typeWrite {
		reply.Type = typeWriteDone
		t.appendBlocks(engine.SequenceID(m.ID), sequence, region)
	} else if sequence.appendError == nil {
		if m.BlockIndex < 0 || m.BlockIndex > sequence.blocks.Len()-m.BlockCount {
			return fmt.Errorf("read message for %d blocks from index %d, but sequence %d has %d", m.BlockCount, m.BlockIndex, m.ID, sequence.blocks.Len())
		}
		for index := range m.BlockCount {
			copy(region[index*t.blockSize:], sequence.blocks.At(m.BlockIndex+index))
		}
	}
	t.connection.sendMessages(reply)
	return nil
}

func (t *sequenceTable) appendBlocks(id engine.SequenceID, sequence *openSequence, region []byte) {
	// An earlier event of the sequence must not publish these blocks.
	if slices.ContainsFunc(t.events, func(event engine.Event) bool { return event.ID == id }) {
		t.flushEvents()
	}
	for ; len(region) > 0 && sequence.appendError == nil; region = region[t.blockSize:] {
		block, err := sequence.blocks.Append()
		if err != nil {
			sequence.appendError = fmt.Errorf("append block %d: %w", sequence.blocks.Len(), err)
			t.connection.sendMessages(&message{Type: typeClose, ID: uint64(id)})
		}
		copy(block, region)
	}
}
