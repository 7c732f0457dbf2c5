package gatewaytest

import (
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

// PoisonSeed is the seed of a turn that fails on every engine of a Cluster.
const PoisonSeed = 0xbad5eed

type poisonableEngine struct{ engine.Engine }

func (e poisonableEngine) Send(commands []engine.Command) {
	for index, command := range commands {
		if command.Kind == engine.CommandStart && command.Sequence.Seed == PoisonSeed {
			commands = slices.Clone(commands)
			commands[index].Sequence = new(*command.Sequence)
			commands[index].Sequence.Model = "unknown"
		}
	}
	e.Engine.Send(commands)
}
