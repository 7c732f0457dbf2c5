package fake

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

// task is an open sequence. The prefiller owns sequence, export and err while isPrefilling
// is set. The generator owns them otherwise, and the last three fields always.
type task struct {
	id        engine.SequenceID
	isRebuild bool
	isClosing atomic.Bool

	sequence *Sequence
	export   *backgroundExport
	err      error

	limit        int
	isPrefilling bool
	isScheduled  bool
}

func (t *task) canGenerate() bool {
	return t.err == nil && !t.sequence.isFinished && t.sequence.GetLength() < t.limit
}

// generator executes commands and generates tokens. It visits only the sequences
// that a command or the prefiller has named.
type generator struct {
	config    Config
	prefiller *prefiller
	emit      func([]engine.Event)
	tasks     map[engine.SequenceID]*task
	scheduled []*task
	// exported receives each task whose backgroundExport is done. writers holds their goroutines.
	exported *queue.Queue[*task]
	writers  sync.WaitGroup
	// events is the batch. Its elements keep their buffers from one batch to the next.
	events []engine.Event
}

func newGenerator(config Config, prefill *prefiller, emit func([]engine.Event)) *generator {
	return &generator{config: config, prefiller: prefill, emit: emit, tasks: map[engine.SequenceID]*task{}, exported: queue.New[*task]()}
}

func (g *generator) run(ctx context.Context, commandQueue *queue.Queue[engine.Command]) {
	var commands []engine.Command
	var prefilled []*task
	for ctx.Err() == nil {
		if len(g.scheduled) == 0 {
			select {
			case <-ctx.Done():
				return
			case <-commandQueue.Ready():
			case <-g.prefiller.results.Ready():
			case <-g.exported.Ready():
			}
		}
		commands = commandQueue.PopAll(commands)
		for _, command := range commands {
			g.executeCommand(ctx, command)
		}
		prefilled = g.prefiller.results.PopAll(prefilled)
		for _, t := range prefilled {
			t.isPrefilling = false
			g.scheduleTask(t)
		}
		for _, t := range g.exported.PopAll(nil) {
			if g.tasks[t.id] == t {
				g.scheduleTask(t)
			}
		}
		g.generateBatch()
	}
}

func (g *generator) executeCommand(ctx context.Context, command engine.Command) {
	if command.Kind == engine.CommandStart {
		g.startTask(ctx, command.ID, command.Sequence)
	}
	t := g.tasks[command.ID]
	if t == nil {
		return
	}
	t.limit = max(t.limit, command.Limit)
	if t.sequence != nil {
		t.sequence.SetSpacing(command.Spacing)
	}
	if command.Kind == engine.CommandClose {
		t.isClosing.Store(true)
		if t.isPrefilling {
			g.prefiller.requests.Push() // Wakes the prefiller, which returns the task.
		}
	}
	g.scheduleTask(t)
}

func (g *generator) startTask(ctx context.Context, id engine.SequenceID, sequence *engine.Sequence) {
	t := &task{id: id, isRebuild: sequence.IsRebuild}
	g.tasks[id] = t
	t.sequence, t.err = OpenSequence(g.config, sequence)
	if t.err == nil && g.config.Layout == LayoutHybrid && g.config.RecurrentSize > maxChunkBytes {
		t.export = &backgroundExport{writers: &g.writers, onDone: func() { g.exported.Push(t) }}
		t.export.ctx, t.export.cancel = context.WithCancel(ctx)
		t.sequence.export = t.export
	}
	if t.err == nil && !t.sequence.isRestored() {
		t.isPrefilling = true
		g.prefiller.requests.Push(t)
	}
}

func (g *generator) scheduleTask(t *task) {
	if !t.isScheduled && !t.isPrefilling {
		t.isScheduled = true
		g.scheduled = append(g.scheduled, t)
	}
}

// generateBatch serves the scheduled tasks in round-robin order. The blocks of all tasks together can
// take longer than the node's progress timeout, so a batch ends at maxChunkBytes, as a chunk of prefill does.
func (g *generator) generateBatch() {
	g.events = g.events[:0]
	servedCount, writtenBytes := 0, 0
	for _, t := range g.scheduled {
		if writtenBytes >= maxChunkBytes {
			break
		}
		servedCount++
		t.isScheduled = false
		if t.isClosing.Load() || t.err != nil {
			t.export.cancelExport()
			g.events = append(g.events, engine.Event{Kind: engine.EventClosed, ID: t.id, Err: t.err})
			delete(g.tasks, t.id)
			continue
		}
		previousBytes := t.sequence.writtenBytes
		hasExported := t.export.finishExport()
		if hasExported {
			g.events = append(g.events, engine.Event{Kind: engine.EventProgress, ID: t.id})
		} else {
			g.generateTokens(t)
		}
		writtenBytes += t.sequence.writtenBytes - previousBytes
		if t.err != nil || t.canGenerate() || hasExported {
			g.scheduleTask(t)
		}
	}
	g.scheduled = slices.Delete(g.scheduled, 0, servedCount)
	if len(g.events) > 0 {
		g.emit(g.events)
	}
}

// generateTokens adds up to a block's or a step's tokens to the batch.
func (g *generator) generateTokens(t *task) {
	if t.export != nil {
		t.err = t.sequence.exportSnapshot() // One may have become due during the previous export.
	}
	for count := max(TokensPerBlock, g.config.TokensPerStep); count > 0 && t.canGenerate(); count-- {
		events := slices.Grow(g.events, 1)[:len(g.events)+1]
		event := &events[len(g.events)]
		event.ID = t.id
		t.err = t.sequence.GenerateToken(event)
		if t.err != nil {
			return
		}
		g.events = events
	}
}
