// Command faultynode is a node whose fake engine fails on request. It exists only
// for the fault suite.
//
// SIGUSR1 makes every step block, SIGUSR2 makes steps slow, SIGWINCH makes rebuilt
// blocks differ from the originals, SIGALRM makes every sequence fail with an error,
// and SIGCONT ends the fault. A context that contains poisonText always fails.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/nodecmd"
)

const (
	// slowStepDuration exceeds the default --suspect-timeout but not --engine-timeout.
	slowStepDuration = 250 * time.Millisecond
	poisonText       = "POISON-PROMPT"
)

var errInjected = errors.New("injected engine failure")

type faultyEngine struct {
	engine.Engine
	lastSignal atomic.Value
	// failedIDs holds the sequences whose EventClosed gets errInjected.
	failedIDs sync.Map
}

func (e *faultyEngine) Run(ctx context.Context, emit func([]engine.Event)) error {
	return e.Engine.Run(ctx, func(events []engine.Event) {
		for e.lastSignal.Load() == syscall.SIGUSR1 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if ctx.Err() != nil {
			return
		}
		if e.lastSignal.Load() == syscall.SIGUSR2 && events[0].Kind == engine.EventToken {
			time.Sleep(slowStepDuration)
		}
		for index, event := range events {
			if event.Kind != engine.EventClosed {
				continue
			}
			_, hasFailed := e.failedIDs.LoadAndDelete(event.ID)
			if hasFailed {
				events[index].Err = errInjected
			}
		}
		emit(events)
	})
}

func (e *faultyEngine) Send(commands []engine.Command) {
	var forwarded []engine.Command
	for _, command := range commands {
		forwarded = append(forwarded, e.injectFault(command)...)
	}
	e.Engine.Send(forwarded)
}

// injectFault returns the commands that replace command.
func (e *faultyEngine) injectFault(command engine.Command) []engine.Command {
	isStart := command.Kind == engine.CommandStart
	isFailing := e.lastSignal.Load() == syscall.SIGALRM && command.Kind != engine.CommandClose
	if isFailing || isStart && containsPoison(command.Sequence.Tokens) {
		e.failedIDs.Store(command.ID, true)
		return []engine.Command{command, {Kind: engine.CommandClose, ID: command.ID}}
	}
	if isStart && command.Sequence.IsRebuild && e.lastSignal.Load() == syscall.SIGWINCH {
		inexact := *command.Sequence
		inexact.Tokens = make([]uint32, len(inexact.Tokens))
		command.Sequence = &inexact
	}
	return []engine.Command{command}
}

func containsPoison(tokens []uint32) bool {
	text, err := binary.Append(nil, binary.LittleEndian, tokens)
	return err == nil && bytes.Contains(text, []byte(poisonText))
}

func main() {
	var faulty faultyEngine
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGWINCH, syscall.SIGALRM, syscall.SIGCONT)
	go func() {
		for received := range signals {
			faulty.lastSignal.Store(received)
		}
	}()

	config := fake.Config{PrefillRate: fake.DefaultPrefillRate}
	command := nodecmd.New(func(context.Context) (_ engine.Engine, err error) {
		faulty.Engine, err = fake.New(config)
		return &faulty, err
	})
	command.Flags().IntVar(&config.BlockSize, "block-size", fake.DefaultBlockSize, "bytes in a block")
	command.Flags().StringVar((*string)(&config.Layout), "fake-layout", string(fake.LayoutFull), "full or hybrid")
	command.Flags().IntVar(&config.RecurrentSize, "fake-state-size", 0, "bytes of recurrent state")
	if command.Execute() != nil {
		os.Exit(1)
	}
}
