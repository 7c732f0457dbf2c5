// Package nodecmd builds a Tandem node around any engine.
//
// A complete node binary is:
//
//	func main() {
//		command := nodecmd.New(func(context.Context) (engine.Engine, error) { return newEngine() })
//		if command.Execute() != nil {
//			os.Exit(1)
//		}
//	}
package nodecmd

import (
	"context"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

// New returns a command with the flags, environment variables, admin endpoints
// and signal handling of "tandem node", except the fake engine's flags. The
// caller may add flags: newEngine is called once, after all are parsed and before
// the node joins the cluster. /healthz passes meanwhile. The command's Execute method prints any error.
func New(newEngine func(ctx context.Context) (engine.Engine, error)) *cobra.Command {
	options := newDefaultOptions()
	command := &cobra.Command{
		Use:   filepath.Base(os.Args[0]),
		Short: "Run a node, which generates tokens and holds other nodes' copies",
		Long: `Run a node, which generates tokens for some sessions and is the buddy of others.

SIGTERM drains it: it copies its sessions to other nodes, hands them over and
exits. A second signal exits at once.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command.Context(), options, newEngine)
		},
	}
	command.Flags().SortFlags = false
	options.addFlags(command.Flags())
	flags.ConfigureRoot(command)
	return command
}

// GetBlockMemorySize returns the remote.Config.BlockMemorySize for a node whose command has the flags set. Call it
// from newEngine. It returns 0 for the flags of another command.
func GetBlockMemorySize(set *pflag.FlagSet) int64 {
	if flag := set.Lookup("memory"); flag != nil {
		return node.ComputeSharedStoreSize(int64(*flag.Value.(*flags.Size)))
	}
	return 0
}
