package generation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	// probeInterval separates a failed probe from the next.
	probeInterval = 500 * time.Millisecond
	// restartTimeoutCount consecutive progress timeouts restart the engine.
	restartTimeoutCount = 2
)

// health tells a failing engine from an input that fails on every engine. After any
// failure the Scheduler runs a probe: a sequence of one block that generates one token.
type health struct {
	// isRunning is set from engine.EventReady until the engine's failure.
	isRunning bool
	// err is the engine's last failure, until a probe has passed.
	err        error
	needsProbe bool
	probe      *Sequence
	probeAt    clock.Running
	// progressAt is the last time at which the engine emitted an event or had no work.
	progressAt clock.Running
	// timeoutCount progress timeouts have passed since the engine's last event.
	timeoutCount int
}

// IsHealthy reports whether the engine can take sessions.
func (s *Scheduler) IsHealthy() bool { return s.health.isRunning && s.health.err == nil }

// GetFailure returns the reason for which the engine is not healthy. It is nil before the
// engine is first ready.
func (s *Scheduler) GetFailure() error { return s.health.err }

// RequestProbe follows a failure of the engine that concerns no sequence.
func (s *Scheduler) RequestProbe() { s.health.needsProbe = true }

// HandleFailure follows the return of engine.Engine.Run. It returns the sequences that
// sessions have lost.
func (s *Scheduler) HandleFailure(err error) []*Sequence {
	lost := s.failEngine(err)
	clear(s.byID)
	s.open = nil
	s.commands = nil
	s.health.isRunning = false
	s.health.probe = nil
	return lost
}

func (s *Scheduler) failEngine(err error) (lost []*Sequence) {
	s.health.err = err
	s.health.needsProbe = true
	s.markAmbiguousFaults()
	for _, sequence := range s.open {
		if !sequence.isClosed && sequence.UID != 0 {
			s.CloseSequence(sequence)
			sequence.IsFaultExternal = errors.Is(err, engine.ErrExternalFailure)
			lost = append(lost, sequence)
		}
	}
	return lost
}

// RecordStall follows a period in which the node did not run. The engine shares its processors,
// and the node could not have read its events, so the engine's timeout starts again.
func (s *Scheduler) RecordStall(now clock.Running) {
	s.health.progressAt = now
	for _, sequence := range s.open {
		s.recordProgress(now, sequence)
	}
}

// CheckHealth closes and returns the sessions' sequences that are stuck: all, if the engine is.
func (s *Scheduler) CheckHealth(now clock.Running) []*Sequence {
	h := &s.health
	if !slices.ContainsFunc(s.open, s.hasWork) {
		h.progressAt = now
	}
	if timeout := s.config.Engine.ProgressTimeout; now.Sub(h.progressAt) > timeout {
		h.progressAt = now
		h.timeoutCount++
		return s.failEngine(fmt.Errorf("the engine made no progress for %v", timeout))
	}
	return s.checkStalls(now)
}

// TakeRestartRequest returns a reason to restart the engine, once, if it is still stuck one timeout
// after its sequences were closed. Otherwise it returns nil.
func (s *Scheduler) TakeRestartRequest() error {
	if s.health.timeoutCount < restartTimeoutCount {
		return nil
	}
	s.health.timeoutCount = 0
	return s.health.err
}

func (s *Scheduler) startDueProbe(now clock.Running) {
	h := &s.health
	if h.isRunning && h.needsProbe && h.probe == nil && now >= h.probeAt {
		if !s.hasFreeSequence() {
			s.preemptSequences(now, s.config.Engine.MaxSequences-1) // No turn requests a slot before the probe.
			return
		}
		tokens := slices.Repeat([]uint32{1}, s.config.Engine.TokensPerBlock+1) // SGLang takes zeros for an empty prompt.
		h.probe = s.StartSequence(now, 0, &engine.Sequence{Model: s.config.Engine.Models[0], IsRaw: true, Tokens: tokens, OutputStart: len(tokens), MaxTokens: 1}, nil)
		s.SetCeiling(h.probe, len(tokens)+1)
	}
}

func (s *Scheduler) hasWork(sequence *Sequence) bool {
	isPrefilling := sequence.BlockCount < (sequence.startLength-1)/s.config.Engine.TokensPerBlock
	return isPrefilling || sequence.isClosed || sequence.limit > sequence.length
}

func (s *Scheduler) handleProbeOutput(now clock.Running, output *Output, err error) {
	h := &s.health
	if err != nil {
		h.err = err
		h.probeAt = now.Add(probeInterval)
	} else if output.Kind == engine.EventToken && !h.probe.isClosed {
		h.err = nil
		h.needsProbe = false
		s.CloseSequence(h.probe)
	}
	if output.Kind == engine.EventClosed {
		h.probe = nil
	}
}
