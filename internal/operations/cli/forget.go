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
	cells, _, err := target.openCells(ctx)
	if err != nil {
		return err
	}
	defer cells.Close()
	lists, err := directory.QueryCells(cells, func(cell directory.Cell) ([]string, error) { return forgetInCell(ctx, cell.Client, name) })
	removed := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
	for _, description := range removed {
		fmt.Fprintf(output, "Removed %s.\n", description)
	}
	if len(removed) == 0 && err == nil {
		return fmt.Errorf("no gone or drained member has the name or rack %q; 'tandem status' lists them", name)
	}
	return err
}

// forgetInCell returns the kind and name of each member that it has removed.
func forgetInCell(ctx context.Context, client *directory.Client, name string) (removed []string, err error) {
	roster, err := client.ReadRoster(ctx)
	for _, entry := range roster.Departed {
		if name == "" || entry.Name != name && entry.Rack != name {
			continue
		}
		if err := client.ForgetMember(ctx, entry); err != nil {
			return removed, fmt.Errorf("forget %s: %w", entry.Name, err)
		}
		removed = append(removed, fmt.Sprint(entry.Kind, " ", entry.Name))
	}
	return removed, err
}
