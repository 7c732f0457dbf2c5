package enginetest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// maxTurnLength exceeds the output of any check.
const maxTurnLength = 2*maxShortInterval + 2

// minEventTimeout allows for a slow test machine.
const minEventTimeout = time.Minute

// lastSequenceID is global, because an engine never sees an ID twice.
var lastSequenceID atomic.Uint64

// driver uses a running engine as a node does.
type driver struct {
	// ctx ends, with a cause, if the engine fails or violates its contract.
	ctx     context.Context
	fail    context.CancelCauseFunc
	engine  engine.Engine
	info    engine.Info
	layout  *cachelayout.Layout
	store   *blockstore.Store
	changed chan struct{}

	// mutex also guards the started sequences until they are closed.
	mutex     sync.Mutex
	isReady   bool
	sequences map[engine.SequenceID]*sequence
}

// runEngine runs instance for the duration of check.
func runEngine(ctx context.Context, instance engine.Engine, check func(*driver) error) (err error) {
	d := &driver{engine: instance, info: instance.Info(), changed: make(chan struct{}, 1), sequences: map[engine.SequenceID]*sequence{}}
	d.layout = d.info.NewLayout()
	if d.store, err = createStore(instance, d.layout, maxRestoreBatchSize); err != nil {
		return err
	}
	defer d.store.Close()
	d.ctx, d.fail = context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer d.fail(nil)
	group.Go(func() {
		d.fail(cmp.Or(instance.Run(d.ctx, d.recordEvents), errors.New("the engine's Run returned before its context ended")))
	})
	for d.describeDebt(nil) != "" { // As for a node, loading a model may take any time.
		select {
		case <-d.changed:
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		}
	}
	return check(d)
}

func (d *driver) recordEvents(events []engine.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, event := range events {
		if err := d.recordEvent(event); err != nil {
			d.fail(err)
		}
	}
	if len(d.changed) == 0 {
		d.changed <- struct{}{}
	}
}

func (d *driver) recordEvent(event engine.Event) error {
	if event.Kind == engine.EventReady && !d.isReady {
		d.isReady = true
		return nil
	}
	s := d.sequences[event.ID]
	if s == nil {
		return fmt.Errorf("an event of kind %d has the unknown ID %d", event.Kind, event.ID)
	}
	return s.recordEvent(event, d.info)
}

// runSequence starts s, generates up to tokenCount tokens and closes it.
func (d *driver) runSequence(s *sequence, tokenCount int) error {
	if err := d.generateTokens(tokenCount, s); err != nil {
		return err
	}
	return d.closeSequences(s)
}

func (d *driver) generateTokens(tokenCount int, batch ...*sequence) error {
	d.allowTokens(tokenCount, batch...)
	return d.waitUntilIdle(batch)
}

// allowTokens also starts the sequences of batch that are new.
func (d *driver) allowTokens(tokenCount int, batch ...*sequence) {
	var commands []engine.Command
	d.mutex.Lock()
	for _, s := range batch {
		s.limit = len(s.tokens) + tokenCount
		command := engine.Command{Kind: engine.CommandAllow, ID: s.id, Limit: s.limit}
		if d.layout.HasSnapshots() {
			command.Spacing = s.schedule.Spacing
		}
		if s.id == 0 {
			if err := s.openSequence(d); err != nil {
				d.fail(err)
				break
			}
			if d.info.IsLogOnly { // A server generates beyond Limit, to the end of the turn.
				s.start.MaxTokens = min(maxTurnLength, cmp.Or(d.info.MaxContextTokens, math.MaxInt)-s.start.OutputStart)
			}
			s.id = engine.SequenceID(lastSequenceID.Add(1))
			d.sequences[s.id] = s
			command = engine.Command{Kind: engine.CommandStart, ID: s.id, Limit: s.limit, Sequence: &s.start}
		}
		commands = append(commands, command)
	}
	d.mutex.Unlock()
	d.engine.Send(commands)
}

func (d *driver) closeSequences(batch ...*sequence) error {
	var commands []engine.Command
	d.mutex.Lock()
	for _, s := range batch {
		s.isClosing = true
		commands = append(commands, engine.Command{Kind: engine.CommandClose, ID: s.id})
	}
	d.mutex.Unlock()
	d.engine.Send(commands)
	return d.waitUntilIdle(batch)
}

// waitUntilIdle waits until the engine is ready and owes batch no event.
func (d *driver) waitUntilIdle(batch []*sequence) error {
	timeout := max(d.info.ProgressTimeout, minEventTimeout)
	for d.ctx.Err() == nil && d.describeDebt(batch) != "" {
		select {
		case <-d.changed:
			continue
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		case <-time.After(timeout):
			return fmt.Errorf("the engine emitted no event for %v, and owes %s", timeout, d.describeDebt(batch))
		}
	}
	return context.Cause(d.ctx)
}

// describeDebt names something that the engine owes batch, or returns "".
func (d *driver) describeDebt(batch []*sequence) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isReady {
		return "its EventReady"
	}
	for _, s := range batch {
		if debt := s.describeDebt(d); debt != "" {
			return debt
		}
	}
	return ""
}

// setSpacing takes effect with the next allowTokens.
func (d *driver) setSpacing(s *sequence, spacing int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.schedule.Spacing = spacing
}
