package llama

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/turn"
)

// scheduler batches the open sequences into steps. One goroutine uses it.
type scheduler struct {
	context *llamacpp.Context
	turns   *turn.Factory
	planner *planner
	info    engine.Info
	// slots is nil where a slot is free.
	slots  []*sequence
	draws  *queue.Queue[drawResult]
	emit   func(events []engine.Event)
	events []engine.Event
}

func newScheduler(info engine.Info, context *llamacpp.Context, turns *turn.Factory, planner *planner, emit func([]engine.Event)) *scheduler {
	return &scheduler{
		context: context,
		turns:   turns,
		planner: planner,
		info:    info,
		slots:   make([]*sequence, info.MaxSequences),
		draws:   queue.New[drawResult](),
		emit:    emit,
	}
}

func (s *scheduler) applyCommands(ctx context.Context, commands []engine.Command) {
	s.applyDraws()
	for _, command := range commands {
		slot := slices.IndexFunc(s.slots, func(open *sequence) bool { return open != nil && open.id == command.ID })
		switch {
		case command.Kind == engine.CommandStart:
			if err := s.openSequence(ctx, command); err != nil {
				s.events = append(s.events, engine.Event{Kind: engine.EventClosed, ID: command.ID, Err: err})
			}
		case command.Kind == engine.CommandAllow && slot >= 0:
			s.slots[slot].limit = max(s.slots[slot].limit, command.Limit)
			s.releaseToken(s.slots[slot])
		case command.Kind == engine.CommandClose && slot >= 0:
			s.closeSequence(s.slots[slot], nil)
		}
	}
	s.flushEvents()
}

func (s *scheduler) openSequence(ctx context.Context, command engine.Command) error {
	request := command.Sequence
	if request.Model != s.info.Models[0] {
		return fmt.Errorf("the model is %q, but this engine serves %q", request.Model, s.info.Models[0])
	}
	if len(request.Tokens) == 0 || len(request.Tokens) > s.info.MaxContextTokens {
		return fmt.Errorf("the context has %d tokens, but must have 1 to %d", len(request.Tokens), s.info.MaxContextTokens)
	}
	// The lowest free slot keeps the used ones consecutive, which Decode batches best.
	slot := slices.Index(s.slots, nil)
	if slot < 0 {
		return fmt.Errorf("all %d slots are in use", len(s.slots))
	}
	parameters, err := engine.DecodeParameters(request.Parameters)
	if err != nil {
		return err
	}
	if err := s.turns.CheckTokens(request.Tokens); err != nil {
		return err
	}
	opened := &sequence{
		id:        command.ID,
		slot:      slot,
		blocks:    request.Blocks,
		tokens:    slices.Clone(request.Tokens),
		limit:     command.Limit,
		isResumed: request.OutputStart < len(request.Tokens),
	}
	if err := opened.importBlocks(s.context.Cache); err != nil {
		return err
	}
	opened.ctx, opened.cancel = context.WithCancel(ctx)
	turns := s.turns
	if request.IsRaw {
		turns = turns.WithoutReasoning()
	}
	opened.getTurn = sync.OnceValues(func() (*turn.Turn, error) {
		return turns.NewTurn(opened.ctx, parameters, request.Seed, request.MaxTokens, request.Tokens[:request.OutputStart], request.Tokens[request.OutputStart:])
	})
	s.slots[slot] = opened
	return nil
}

func (s *scheduler) closeSequence(open *sequence, cause error) {
	open.cancel()
	s.context.Cache.ClearSlot(open.slot)
	s.slots[open.slot] = nil
	s.events = append(s.events, engine.Event{Kind: engine.EventClosed, ID: open.id, Err: cause})
}

// clearSlots empties the KV cache for the next scheduler.
func (s *scheduler) clearSlots() {
	for slot := range s.slots {
		s.context.Cache.ClearSlot(slot)
	}
}

// runStep computes one batch, if any sequence has tokens to compute.
func (s *scheduler) runStep() (hadWork bool, err error) {
	chunks := s.planner.planStep(s.slots)
	if len(chunks) == 0 {
		return false, nil
	}
	start := time.Now()
	logits, err := s.context.Decode(chunks)
	if err != nil {
		return true, err
	}
	s.planner.recordStep(chunks, time.Since(start))

	var draws []chan struct{}
	for index, chunk := range chunks {
		open := s.slots[chunk.Slot]
		open.computedCount += len(chunk.Tokens)
		if chunk.NeedsLogits {
			draws = append(draws, s.startDraw(open, logits[index]))
		}
		if err := open.exportBlocks(s.context.Cache); err != nil {
			s.closeSequence(open, err)
		}
	}
	waitForDraws(draws)
	s.applyDraws()

	for _, chunk := range chunks {
		open := s.slots[chunk.Slot]
		if open != nil && !slices.ContainsFunc(s.events, func(event engine.Event) bool { return event.ID == open.id }) {
			s.events = append(s.events, engine.Event{Kind: engine.EventProgress, ID: open.id})
		}
	}
	s.flushEvents()
	return true, nil
}

// releaseToken appends the sequence's next token, if it has one and its limit allows.
func (s *scheduler) releaseToken(open *sequence) {
	if open.nextToken == nil || len(open.tokens) >= open.limit {
		return
	}
	if len(open.tokens) == s.info.MaxContextTokens {
		s.closeSequence(open, fmt.Errorf("the limit %d exceeds a slot's %d tokens", open.limit, s.info.MaxContextTokens))
		return
	}
	open.nextToken.ID = open.id
	open.tokens = append(open.tokens, open.nextToken.Token)
	s.events = append(s.events, *open.nextToken)
	open.nextToken = nil
}

func (s *scheduler) flushEvents() {
	if len(s.events) > 0 {
		s.emit(s.events)
		s.events = s.events[:0]
	}
}
