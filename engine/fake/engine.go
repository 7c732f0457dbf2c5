// Package fake is an engine that needs no GPU but has a real model's costs in
// memory and prefill time.
//
// Every token depends on bytes read from two stored blocks, so a replica with a
// missing or wrong block produces a stream that a Verifier rejects.
//
// The chat template renders each segment as "\n<|NAME|>\nTEXT", and ends with
// "\n<|assistant|>\n". In a text, "<|" becomes "<||". With previous_response_id, earlier
// output stays in the context as the tokens that were generated. NAME is one of:
//
//   - tools, which is first: a JSON array of {"type","name","description","parameters","strict"}
//   - system (also for instructions), developer, user, assistant: the concatenated text parts
//   - name: the name of the message that follows
//   - tool_call: {"arguments","id","name"}
//   - tool_result: {"id","output"}
package fake

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

// Defaults of the command line.
const (
	DefaultBlockSize     = 64 << 10
	DefaultPrefillRate   = 10000
	DefaultRecurrentSize = 1 << 20
)

// Config holds an Engine's settings.
type Config struct {
	// BlockSize is the number of bytes in a block, a positive multiple of 16.
	BlockSize int
	// PrefillRate is the number of known tokens a second that the whole engine
	// turns into blocks; 0 is unpaced.
	PrefillRate float64
	// InstantPrompts exempts everything but rebuilds from PrefillRate. It is off
	// by default because no real model does that; it shortens the setup of
	// benchmarks with long contexts.
	InstantPrompts bool
	// TokensPerStep is the number of tokens that a paced sequence gets at once; 0 means 1.
	// It changes neither the tokens nor their mean rate.
	TokensPerStep int
	// Layout is empty for LayoutFull.
	Layout Layout
	// RecurrentSize is the number of bytes of recurrent state in LayoutHybrid, a positive multiple of 16.
	RecurrentSize int
	// Random supplies the randomness of RandomModel. Only Sequence.GenerateToken
	// calls it. The default is rand.Uint32; a simulator passes a seeded generator.
	Random func() uint32
}

// Validate returns an error that names the invalid setting.
func (c Config) Validate() error {
	if c.BlockSize <= 0 || c.BlockSize%probeSize != 0 {
		return fmt.Errorf("block-size %d must be a positive multiple of %d", c.BlockSize, probeSize)
	}
	if valid := c.PrefillRate == 0 || c.PrefillRate >= 1; !valid {
		return fmt.Errorf("prefill-rate %v must be 0 or at least 1", c.PrefillRate)
	}
	if c.TokensPerStep < 0 || c.TokensPerStep > engine.MaxTokensPerStep {
		return fmt.Errorf("tokens-per-step %d must be from 1 to %d", c.TokensPerStep, engine.MaxTokensPerStep)
	}
	return c.validateLayout()
}

// Engine implements engine.Engine. It generates a token as soon as it is allowed.
type Engine struct {
	config   Config
	commands *queue.Queue[engine.Command]
}

// New returns an Engine, or an error that names the invalid setting.
func New(config Config) (*Engine, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	return &Engine{config: config, commands: queue.New[engine.Command]()}, nil
}

// Info implements engine.Engine.
func (e *Engine) Info() engine.Info {
	return engine.Info{
		Models:         slices.Clone(models),
		EndlessModels:  []string{Model, RandomModel},
		VisionModels:   []string{AgentModel},
		Fingerprint:    e.config.formatFingerprint(),
		BlockSize:      e.config.BlockSize,
		TokensPerBlock: TokensPerBlock,
		TokensPerStep:  e.config.TokensPerStep,
		Groups:         e.config.listGroups(),
		PrefillRate:    e.config.PrefillRate,
		StateSize:      stateSize,
		IsExact:        true,
		RendersSuffix:  true,
		NeedsPacing:    true,
		SupportsRaw:    true,
		Features:       engine.AllFeatures,
	}
}

// Render implements engine.Engine.
func (e *Engine) Render(_ context.Context, input engine.Input) ([]uint32, error) {
	return RenderInput(input)
}

// Send implements engine.Engine.
func (e *Engine) Send(commands []engine.Command) { e.commands.Push(commands...) }

// Run implements engine.Engine. Prefill has its own goroutine, so that it never
// delays a token.
func (e *Engine) Run(ctx context.Context, emit func([]engine.Event)) error {
	e.commands.PopAll(nil)
	prefill := newPrefiller(e.config, emit)
	generate := newGenerator(e.config, prefill, emit)
	defer generate.writers.Wait()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { prefill.run(ctx) })
	emit([]engine.Event{{Kind: engine.EventReady}})
	generate.run(ctx, e.commands)
	return ctx.Err()
}
