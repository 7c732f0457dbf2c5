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
	// A sample of the prefill has at least minSampleTokens, because small prompts do not fill a step. It lasts
	// from one idle engine to the next, or for sampleDuration. A step's blocks arrive in a burst, so a
	// shorter part would measure their export.
	minSampleTokens = 512
	sampleDuration  = 500 * time.Millisecond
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
	// wasIdle reports that no prefill was running at prefillStart.
	wasIdle bool
	// importingCount sequences have yet to import their part of importBytes, which began at importStart. Their
	// first events also wait for the prefill of repeatedTokens.
	importingCount, repeatedTokens int
	importBytes                    int64
	importStart                    clock.Running
}

// speedState is a sequence's part of a speedMeter.
type speedState struct {
	isPrefilling, isImporting bool
	// repeatedTokens follow its snapshot but have their blocks, so no event shows their prefill.
	repeatedTokens int
}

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
	if s.layout.HasSnapshots() {
		sequence.speed.repeatedTokens = s.layout.CountTokens(sequence.BlockCount) - start.RestorePosition
	}
	if sequence.speed.isPrefilling {
		if m.prefillingCount++; m.prefillingCount == 1 {
			m.prefillStart, m.prefilledTokens, m.wasIdle = now, 0, true
		}
	}
	if sequence.speed.isImporting {
		if m.importingCount++; m.importingCount == 1 {
			m.importStart, m.importBytes, m.repeatedTokens = now, 0, 0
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
		m.repeatedTokens += state.repeatedTokens
		duration, expected := now.Sub(m.importStart), float64(m.importBytes)/s.config.ImportRate
		duration -= min(s.GetRates(sequence.startLength).GetPrefillDuration(m.repeatedTokens), duration/2)
		isLarge := expected >= minImportDuration.Seconds() || (duration >= slowImportDuration && expected >= minImportDuration.Seconds()/10)
		if m.importingCount == 0 && isLarge && duration > 0 {
			m.imports.addSample(float64(m.importBytes), duration)
		}
	}
	if !state.isPrefilling {
		return
	}
	if len(output.Blocks) > 0 {
		m.prefilledTokens += s.layout.CountTokens(len(output.Blocks)) + state.repeatedTokens
		state.repeatedTokens = 0
	}
	if sequence.BlockCount >= s.layout.CountBlocks(sequence.startLength) || sequence.length > sequence.startLength {
		state.isPrefilling = false
		m.prefillingCount--
	}
	duration := now.Sub(m.prefillStart)
	if isWhole := m.wasIdle && m.prefillingCount == 0 && duration > 0; m.prefilledTokens >= minSampleTokens && (isWhole || duration >= sampleDuration) {
		m.prefills[findRange(s.layout.CountTokens(sequence.BlockCount))].addSample(float64(m.prefilledTokens), duration)
		m.prefillStart, m.prefilledTokens, m.wasIdle = now, 0, false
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
