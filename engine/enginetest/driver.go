package enginetest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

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
	changed chan struct{}

	// mutex also guards the started sequences until they are closed.
	mutex     sync.Mutex
	isReady   bool
	sequences map[engine.SequenceID]*sequence
}

// runEngine runs instance for the duration of check.
func runEngine(ctx context.Context, instance engine.Engine, check func(*driver) error) error {
	d := &driver{engine: instance, info: instance.Info(), changed: make(chan struct{}, 1), sequences: map[engine.SequenceID]*sequence{}}
	d.ctx, d.fail = context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer d.fail(nil)
	group.Go(func() {
		d.fail(cmp.Or(instance.Run(d.ctx, d.recordEvents), errors.New("the engine's Run returned before its context ended")))
	})
	if err := d.waitUntilIdle(nil); err != nil {
		return err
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
		if s.id == 0 {
			s.id = engine.SequenceID(lastSequenceID.Add(1))
			s.blocks.blockSize = d.info.BlockSize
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
	for d.ctx.Err() == nil && !d.isIdle(batch) {
		select {
		case <-d.changed:
			continue
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		case <-time.After(timeout):
			return fmt.Errorf("the engine emitted no event for %v", timeout)
		}
	}
	return context.Cause(d.ctx)
}

func (d *driver) isIdle(batch []*sequence) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isReady && !slices.ContainsFunc(batch, func(s *sequence) bool { return !s.isIdle(d.info) })
}
