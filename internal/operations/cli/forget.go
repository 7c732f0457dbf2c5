package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/directory"
)

func newForgetCommand() *cobra.Command {
	var target targetOptions
	command := &cobra.Command{
		Use:   "forget NAME",
		Short: "Stop reporting a dead member or rack",
		Long: `Remove the dead node or gateway NAME, or the dead nodes of the rack NAME, from
tandem status and the dashboard. Running members are not affected.`,
		Example: "  tandem forget node-2",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return forgetMembers(command.Context(), &target, arguments[0], command.OutOrStdout())
		},
	}
	target.addFlags(command.Flags())
	return command
}

func forgetMembers(ctx context.Context, target *targetOptions, name string, output io.Writer) error {
	directoryClient, _, err := target.openClients()
	if err != nil {
		return err
	}
	defer directoryClient.Close()
	roster, err := directoryClient.ReadRoster(ctx)
	if err != nil {
		return err
	}
	entries := slices.DeleteFunc(roster.Departed, func(entry directory.RosterEntry) bool {
		return name == "" || entry.Name != name && entry.Rack != name
	})
	if len(entries) == 0 {
		return fmt.Errorf("no gone or drained member has the name or rack %q; 'tandem status' lists them", name)
	}
	for _, entry := range entries {
		if err := directoryClient.ForgetMember(ctx, entry); err != nil {
			return fmt.Errorf("forget %s: %w", entry.Name, err)
		}
		fmt.Fprintf(output, "Removed %s %s.\n", entry.Kind, entry.Name)
	}
	return nil
}
