package gatewaytest

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

// PoisonSeed is the seed of a turn that fails on every engine of a Cluster.
const PoisonSeed = 0xbad5eed

// InvalidSeed is the seed of a turn that every engine of a Cluster refuses only at its start.
const InvalidSeed = 0xbad1

// SlowPrompt is a prompt for whose rendering every engine of a Cluster needs slowRenderDuration.
const (
	SlowPrompt         = "Render this slowly."
	slowRenderDuration = 9 * time.Second
)

// HangingPrompt is a prompt whose rendering ends only with its request.
const HangingPrompt = "Never render this."

// FailingMessage is the text of a last message whose rendering fails on every engine of a Cluster.
const FailingMessage = "Fail to render this."

type poisonableEngine struct {
	engine.Engine
	failedRenderCount *atomic.Int64
	supportsRaw       bool
	missingFeatures   engine.Features
	lacksVision       bool
}

func (e poisonableEngine) Info() engine.Info {
	info := e.Engine.Info()
	info.SupportsRaw = e.supportsRaw
	info.Features &^= e.missingFeatures
	if e.lacksVision {
		info.VisionModels = nil
	}
	return info
}

func (e poisonableEngine) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	if count := len(input.Messages); count > 0 && input.Messages[count-1].Text == FailingMessage {
		e.failedRenderCount.Add(1)
		return nil, io.ErrUnexpectedEOF
	}
	if input.Text == HangingPrompt {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if input.Text == SlowPrompt {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(slowRenderDuration):
		}
	}
	return e.Engine.Render(ctx, input)
}

func (e poisonableEngine) Send(commands []engine.Command) {
	for index, command := range commands {
		if command.Kind != engine.CommandStart || (command.Sequence.Seed != PoisonSeed && command.Sequence.Seed != InvalidSeed) {
			continue
		}
		changed := *command.Sequence
		changed.Model = "unknown"
		if changed.Seed == InvalidSeed {
			changed.Model, changed.Parameters = fake.AgentModel, []byte("{")
		}
		commands = slices.Clone(commands)
		commands[index].Sequence = &changed
	}
	e.Engine.Send(commands)
}
