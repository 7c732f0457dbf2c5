package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/nodecmd"
)

func newNodeCommand() *cobra.Command {
	var config fake.Config
	blockSize := flags.Size(fake.DefaultBlockSize)
	command := nodecmd.New(func(context.Context) (engine.Engine, error) {
		config.BlockSize = int(blockSize)
		return fake.New(config)
	})
	command.Use = "node"
	command.Example = `  tandem node --rack rack-1 --memory 4GiB

  tandem node --name node-17 --rack rack-3 --listen 10.0.3.17:7000 --admin-listen :7001 \
    --tls-dir tls --etcd-endpoints 10.0.0.1,10.0.1.1,10.0.2.1`
	set := command.Flags()
	set.Var(&blockSize, "block-size", "bytes in a block of the fake engine; a multiple of 16")
	set.Float64Var(&config.PrefillRate, "prefill-rate", fake.DefaultPrefillRate, "known tokens a second that a node's fake engine turns into blocks")
	set.BoolVar(&config.InstantPrompts, "instant-prompts", false, "exempt prompts and turn inputs, but not rebuilds, from --prefill-rate")
	return command
}
