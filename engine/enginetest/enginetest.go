// Package enginetest checks that an engine can be used by a Tandem node.
//
// Call Run from a test of the engine, and run that test with -race:
//
//	func TestConformance(t *testing.T) {
//		enginetest.Run(t, func(t *testing.T) engine.Engine { return myengine.New() })
//	}
//
// The package does not import testing, so an engine can call CheckExactness at start-up.
package enginetest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// ErrInexact marks a difference between two computations of the same context.
var ErrInexact = errors.New("the engine is not exact")

// The prompt lengths, in tokens. Engines switch kernels at batches of 32 or 64 tokens, and
// at contexts of several hundred.
const (
	quickPromptLength = 67
	longPromptLength  = 1100
)

// maxShortInterval is the largest distance of restore points at which the reference generates across two of them.
const maxShortInterval = 128

// selectLengths returns the tokens of the reference's prompt and output. The output passes a restore point.
func selectLengths(layout *cachelayout.Layout) (promptLength, outputLength int) {
	interval := layout.GetRestoreInterval()
	if interval <= maxShortInterval {
		return longPromptLength, max(2*interval+1, maxSampleCount)
	}
	return layout.FindNextRestorePoint(max(longPromptLength, 3*interval)) - maxSampleCount/2, 2 * maxSampleCount
}

// T is the part of *testing.T that Run uses.
type T interface {
	Context() context.Context
	Fatal(arguments ...any)
	Helper()
}

// Run fails t if Check fails for two instances from factory.
func Run[Test T](t Test, factory func(Test) engine.Engine, nondeterministicModels ...string) {
	t.Helper()
	if err := Check(t.Context(), factory(t), factory(t), nondeterministicModels...); err != nil {
		t.Fatal(err)
	}
}

// Check tests every model of an engine. It generates on source and then continues on
// target, which may be the same instance. Neither may be running.
//
// If Info.IsExact is set, tokens, blocks and snapshots must not depend on restores, prefill chunks or
// other sequences. nondeterministicModels names the models that draw tokens at random.
func Check(ctx context.Context, source, target engine.Engine, nondeterministicModels ...string) error {
	return CheckWithProgress(ctx, func(string) {}, source, target, nondeterministicModels...)
}

// CheckWithProgress is Check, and passes a sentence to reportStep at the start of each step.
func CheckWithProgress(ctx context.Context, reportStep func(string), source, target engine.Engine, nondeterministicModels ...string) error {
	info := source.Info()
	if other := target.Info(); !other.IsEquivalent(info) {
		return fmt.Errorf("the Info of two instances differs: %+v and %+v", info, other)
	}
	if err := info.Validate(); err != nil {
		return err
	}
	for _, model := range info.Models {
		s := &suite{model: model, isDeterministic: !slices.Contains(nondeterministicModels, model), comparesBlocks: info.IsExact}
		promptLength, outputLength := selectLengths(info.NewLayout())
		reportStep(fmt.Sprintf("Generating a reference with %s.", model))
		err := s.recordReference(ctx, source, promptLength, outputLength)
		if err == nil {
			reportStep("Restarting the engine.")
			err = runEngine(ctx, target, func(d *driver) error { return s.runAllChecks(d, reportStep) })
		}
		if err != nil {
			return fmt.Errorf("model %q: %w", model, err)
		}
	}
	return nil
}

// CheckExactness is a quick form of Check, which computes about 200 tokens. It ignores
// Info.IsExact, and its error matches ErrInexact if tokens or blocks differ. It misses
// differences that need a long context. instance may not be running.
func CheckExactness(ctx context.Context, instance engine.Engine, model string) error {
	info := instance.Info()
	if err := info.Validate(); err != nil {
		return err
	}
	s := &suite{model: model, isDeterministic: true, comparesBlocks: true}
	if err := s.recordReference(ctx, instance, quickPromptLength, info.TokensPerBlock+4); err != nil {
		return err
	}
	return runEngine(ctx, instance, func(d *driver) error {
		if err := s.checkRebuildFrom(d, 0); err != nil {
			return err
		}
		return s.checkBatches(d)
	})
}
