package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/fake"
)

func newCheckEngineCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-engine",
		Short: "Run the conformance test against an engine",
		Long: `Start an engine as a node would, and check that it restores, rebuilds and
batches sequences correctly. If it declares itself exact, its tokens and blocks
must be identical in all cases. The test computes several thousand tokens.`,
		Example: `  tandem check-engine --model smollm2.gguf
  tandem check-engine --engine-command "python engine.py my-model"`,
		Args: cobra.NoArgs,
	}
	settings := addEngineFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		reportStep := func(step string) { fmt.Fprintln(command.ErrOrStderr(), step) }
		reportStep("Starting the engine.")
		instance, err := settings.startEngine(command.Context())
		if err != nil {
			return err
		}
		if err := enginetest.CheckWithProgress(command.Context(), reportStep, instance, instance, fake.RandomModel); err != nil {
			return err
		}
		kind := "inexact"
		if instance.Info().IsExact {
			kind = "exact"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Passed as an %s engine: %s\n", kind, strings.Join(instance.Info().Models, ", "))
		return err
	}
	return command
}
