// Package llama is an engine that serves a GGUF model with llama.cpp on the CPU.
//
// With the settings of package llamacpp, a token's block and logits depend only on
// the tokens before it. The sampler, the grammar and the parser are functions of
// those tokens too, so a sequence has no state besides its tokens and blocks.
package llama

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/prompt"
	"github.com/caldera-inference/tandem/internal/llama/turn"
)

// progressTimeout is far above the longest step: a large model with every slot full.
const progressTimeout = time.Minute

// Engine implements engine.Engine for one model.
type Engine struct {
	info     engine.Info
	model    *llamacpp.Model
	context  *llamacpp.Context
	renderer *prompt.Renderer
	formats  prompt.ForeignFormats
	turns    *turn.Factory
	commands *queue.Queue[engine.Command]
}

// Open loads the model and allocates its KV cache.
func Open(config Config) (*Engine, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	directory, err := config.findLibraryDirectory()
	if err != nil {
		return nil, err
	}
	library, err := llamacpp.Load(directory, !config.IsInexact)
	if err != nil {
		return nil, err
	}
	fingerprint, err := computeFingerprint(library, config)
	if err != nil {
		return nil, err
	}
	model, err := library.LoadModel(config.ModelPath)
	if err != nil {
		return nil, err
	}
	options := config.getContextOptions(model.Shape.TrainedContextTokens, model.EstimateBlockSize())
	modelContext, err := model.NewContext(options)
	if err != nil {
		model.Close()
		return nil, err
	}
	tokens := model.ReadVocabulary()
	template := model.GetMetadata("tokenizer.chat_template")
	renderer := prompt.NewRenderer(tokens, template, options.SlotTokens)
	// Tools work with every template, because the renderer can describe them and their format in the system message.
	formats := prompt.ForeignFormats{AnswerMarkup: renderer.FindForeignFormats(template).AnswerMarkup}
	return &Engine{
		info: engine.Info{
			Models:           []string{strings.TrimSuffix(filepath.Base(config.ModelPath), filepath.Ext(config.ModelPath))},
			Fingerprint:      hashVocabulary(tokens) + ":" + fingerprint,
			BlockSize:        modelContext.Cache.GetBlockSize(),
			TokensPerBlock:   1,
			IsExact:          !config.IsInexact,
			SupportsRaw:      true,
			Features:         engine.AllFeatures,
			MaxSequences:     options.SlotCount,
			MaxContextTokens: options.SlotTokens,
			ProgressTimeout:  progressTimeout,
		},
		model:    model,
		context:  modelContext,
		renderer: renderer,
		formats:  formats,
		turns:    turn.NewFactory(tokens, template).WithForeignCall(renderer.FindForeignCall()),
		commands: queue.New[engine.Command](),
	}, nil
}

// Close frees the model. No other method may be running.
func (e *Engine) Close() {
	e.context.Close()
	e.model.Close()
}

// Info implements engine.Engine.
func (e *Engine) Info() engine.Info {
	return e.info
}

// Render implements engine.Engine.
func (e *Engine) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	if err := e.formats.CheckInput(input); err != nil {
		return nil, err
	}
	tokens, err := e.renderer.Render(input)
	if err == nil {
		_, err = e.turns.NewTurn(ctx, input.Parameters, 0, 0, tokens, nil)
	}
	if err != nil && !errors.Is(err, engine.ErrInvalidInput) {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", engine.ErrInvalidInput, err))
	}
	return tokens, err
}

// Send implements engine.Engine.
func (e *Engine) Send(commands []engine.Command) {
	e.commands.Push(commands...)
}

// Run implements engine.Engine.
func (e *Engine) Run(ctx context.Context, emit func(events []engine.Event)) error {
	// OpenMP keeps a team of worker threads for each thread that calls it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	scheduler := newScheduler(e.info, e.context, e.turns, newPlanner(e.model.Shape), emit)
	defer scheduler.clearSlots()

	// Commands from before EventReady are ignored.
	commands := e.commands.PopAll(nil)
	emit([]engine.Event{{Kind: engine.EventReady}})
	for ctx.Err() == nil {
		commands = e.commands.PopAll(commands)
		scheduler.applyCommands(ctx, commands)
		hadWork, err := scheduler.runStep()
		if err != nil {
			return err
		}
		if hadWork {
			continue
		}
		select {
		case <-e.commands.Ready():
			continue
		case <-scheduler.draws.Ready():
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ctx.Err()
}
