package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/nodecmd"
)

func newNodeCommand() *cobra.Command {
	var settings *engineSettings
	command := nodecmd.New(func(ctx context.Context) (engine.Engine, error) { return settings.startEngine(ctx) })
	command.Use = "node"
	command.Example = `  tandem node --rack rack-1 --memory 4GiB

  tandem node --name node-17 --rack rack-3 --listen 10.0.3.17:7000 --admin-listen :7001 \
    --tls-dir tls --etcd-endpoints 10.0.0.1,10.0.1.1,10.0.2.1`
	settings = addEngineFlags(command.Flags())
	return command
}
