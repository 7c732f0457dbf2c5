// Package cli defines the commands of the tandem binary.
package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

// NewCommand returns the root command. Its Execute method prints any error.
func NewCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tandem",
		Short: "Keep streamed model responses flowing when a node dies",
		Long: `Tandem keeps streamed model responses flowing when the generating node dies.

Every flag can also be set by an environment variable: --max-streams by
TANDEM_MAX_STREAMS. A flag on the command line takes precedence.`,
		Example: `  tandem demo       # kill a node mid-stream and compare the result
  tandem cluster    # serve http://127.0.0.1:8080 from a local cluster`,
		Version: getVersion(),
	}
	flags.ConfigureRoot(root)
	root.AddCommand(
		newBenchCommand(),
		newCellCommand(),
		newCertsCommand(),
		newCheckEngineCommand(),
		newClusterCommand(),
		newCoordinatorCommand(),
		newDemoCommand(),
		newDrainCommand(), newForgetCommand(),
		newGatewayCommand(),
		newKeygenCommand(),
		newNodeCommand(),
		newPlanCommand(),
		newSessionsCommand(),
		newStatusCommand(),
		newUsageCommand(),
		newVersionCommand(),
	)
	return root
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "tandem version", getVersion())
		},
	}
}

func getVersion() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "unknown"
	}
	return fmt.Sprintf("%s %s %s/%s", info.Main.Version, info.GoVersion, runtime.GOOS, runtime.GOARCH)
}
