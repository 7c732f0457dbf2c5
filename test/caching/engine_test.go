package caching_test

import (
	"context"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/nodecmd"
)

// optionalLimitCommand replaces "node" in the command of a node with an optionalLimitEngine.
const optionalLimitCommand = "optional-limit-node"

// optionalLimitEngine is the fake engine, but accepts requests without max_tokens as a real model does.
type optionalLimitEngine struct{ engine.Engine }

func (e optionalLimitEngine) Info() engine.Info {
	info := e.Engine.Info()
	info.EndlessModels = nil
	return info
}

func runOptionalLimitNode(arguments []string) error {
	config := fake.Config{PrefillRate: fake.DefaultPrefillRate}
	command := nodecmd.New(func(context.Context) (engine.Engine, error) {
		wrapped, err := fake.New(config)
		return optionalLimitEngine{wrapped}, err
	})
	command.Flags().IntVar(&config.BlockSize, "block-size", fake.DefaultBlockSize, "bytes in a block")
	command.SetArgs(arguments)
	return command.Execute()
}

// useOptionalLimitEngine is a cluster.Options.ConfigureMember.
func useOptionalLimitEngine(manifest *cluster.Manifest, member *cluster.Member) error {
	if slices.Contains(manifest.Nodes, member) {
		member.Command[1] = optionalLimitCommand
	}
	return nil
}
