package generation

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A rate is the median of the last maxSampleCount samples, once there are minSampleCount. So neither
	// a kernel's compilation nor a hit in the engine's own prefix cache changes it.
	minSampleCount, maxSampleCount = 3, 7
	// A sample of the prefill has at least minSampleTokens and minSampleDuration. Less would
	// measure the duration of a step, which small prompts do not fill.
	minSampleTokens   = 512
	minSampleDuration = 10 * time.Millisecond
	// The imports of a takeover are a sample if they should take minImportDuration at the assumed
	// rate, or have taken slowImportDuration. A shorter wait may be that for the engine's other work.
	minImportDuration, slowImportDuration = 300 * time.Millisecond, time.Second
	// Attention makes later tokens slower, so each range of positions has a prefill rate of its
	// own. The first has firstRangeTokens, and each further one doubles the context.
	firstRangeTokens = 1 << 14
	rangeCount       = 8
)

// rateSamples estimates one rate. median is 0 until there are enough samples.
type rateSamples struct {
	values []float64
	median float64
	// peerRate is the median of another node, or 0.
	peerRate float64
}

func (r *rateSamples) getRate() float64 { return cmp.Or(r.median, r.peerRate) }

func (r *rateSamples) addSample(amount float64, duration time.Duration) {
	r.values = append(r.values[len(r.values)/maxSampleCount:], amount/duration.Seconds())
	if len(r.values) >= minSampleCount {
		r.median = slices.Sorted(slices.Values(r.values))[(len(r.values)-1)/2]
	}
}

// speedMeter times the engine's prefills and imports.
type speedMeter struct {
	prefills [rangeCount]rateSamples
	imports  rateSamples

	// prefillingCount sequences have prefilled prefilledTokens since prefillStart.
	prefillingCount, prefilledTokens int
	prefillStart                     clock.Running
	// importingCount sequences have yet to import their part of importBytes, which began at importStart.
	importingCount int
	importBytes    int64
	importStart    clock.Running
}

// speedState is a sequence's part of a speedMeter.
type speedState struct{ isPrefilling, isImporting bool }

func findRange(position int) int {
	return min(bits.Len(uint(position/firstRangeTokens)), rangeCount-1)
}

// startTiming follows the start of sequence. The imports of new turns are not timed, because the
// engine's own cache usually still has their blocks.
func (s *Scheduler) startTiming(now clock.Running, sequence *Sequence, start *engine.Sequence) {
	m := &s.speeds
	sequence.speed = speedState{
		isPrefilling: sequence.BlockCount < s.layout.CountBlocks(sequence.startLength),
		isImporting:  sequence.BlockCount > 0 && sequence.startLength > start.OutputStart && s.config.Engine.CacheTokens > 0,
	}
	if sequence.speed.isPrefilling {
		if m.prefillingCount++; m.prefillingCount == 1 {
			m.prefillStart, m.prefilledTokens = now, 0
		}
	}
	if sequence.speed.isImporting {
		if m.importingCount++; m.importingCount == 1 {
			m.importStart, m.importBytes = now, 0
		}
		m.importBytes += s.layout.GetRestoreBytes(s.layout.CountTokens(sequence.BlockCount))
	}
}

// timeOutput must follow applyOutput.
func (s *Scheduler) timeOutput(now clock.Running, sequence *Sequence, output *Output) {
	m, state := &s.speeds, &sequence.speed
	if state.isImporting && sequence.hasOutput() {
		state.isImporting = false
		m.importingCount--
		duration, expected := now.Sub(m.importStart), float64(m.importBytes)/s.config.ImportRate
		isLarge := expected >= minImportDuration.Seconds() || (duration >= slowImportDuration && expected >= minImportDuration.Seconds()/10)
		if m.importingCount == 0 && isLarge && duration > 0 {
			m.imports.addSample(float64(m.importBytes), duration)
		}
	}
	if !state.isPrefilling {
		return
	}
	m.prefilledTokens += s.layout.CountTokens(len(output.Blocks))
	if duration := now.Sub(m.prefillStart); m.prefilledTokens >= minSampleTokens && duration >= minSampleDuration {
		m.prefills[findRange(s.layout.CountTokens(sequence.BlockCount))].addSample(float64(m.prefilledTokens), duration)
		m.prefillStart, m.prefilledTokens = now, 0
	}
	if sequence.BlockCount >= s.layout.CountBlocks(sequence.startLength) || sequence.length > sequence.startLength {
		state.isPrefilling = false
		m.prefillingCount--
	}
}

// stopTiming follows the end of sequence.
func (s *Scheduler) stopTiming(sequence *Sequence) {
	if sequence.speed.isPrefilling {
		s.speeds.prefillingCount--
	}
	if sequence.speed.isImporting {
		s.speeds.importingCount--
		s.speeds.importBytes -= s.layout.GetRestoreBytes(s.layout.CountTokens(sequence.startBlockCount))
	}
	sequence.speed = speedState{}
}

// DescribeRates returns the rates that this engine has shown, or nil if a peer could learn nothing from them.
func (s *Scheduler) DescribeRates() *wire.EngineRates {
	rates := wire.EngineRates{Import: uint64(s.speeds.imports.median)}
	for index, samples := range s.speeds.prefills {
		if samples.median > 0 && s.config.Engine.PrefillRate == 0 {
			rates.Prefill = append(append(rates.Prefill, make([]uint64, index-len(rates.Prefill))...), uint64(samples.median))
		}
	}
	if rates.Import == 0 && rates.Prefill == nil {
		return nil
	}
	return &rates
}

// RecordPeerRates takes the result of DescribeRates on a node with the same engine.
func (s *Scheduler) RecordPeerRates(rates *wire.EngineRates) {
	m := &s.speeds
	m.imports.peerRate = cmp.Or(float64(rates.Import), m.imports.peerRate)
	for index, rate := range rates.Prefill[:min(len(rates.Prefill), rangeCount)] {
		m.prefills[index].peerRate = cmp.Or(float64(rate), m.prefills[index].peerRate)
	}
}

// GetRates returns the rates at which the engine would restore a context of contextTokens. The prefill rate is
// that of the nearest earlier range that has one. An engine without a cache of its own imports nothing.
func (s *Scheduler) GetRates(contextTokens int) (rates restorelimit.Rates) {
	m, info := &s.speeds, &s.config.Engine
	for index := findRange(contextTokens); index >= 0 && rates.Prefill == 0; index-- {
		rates.Prefill = m.prefills[index].getRate()
	}
	if info.PrefillRate > 0 {
		rates.Prefill = min(cmp.Or(rates.Prefill, math.Inf(1)), info.PrefillRate)
	}
	if info.CacheTokens > 0 {
		rates.Import = cmp.Or(m.imports.getRate(), s.config.ImportRate)
	}
	return rates
}
