package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const memberLookupTimeout = 5 * time.Second

func newDrainCommand() *cobra.Command {
	var target targetOptions
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a node's or gateway's work elsewhere and stop it",
		Long: `Drain the node or gateway NAME, as SIGTERM does, and show its progress.

The exit code is 0 once the member has handed over all its work. Interrupting
this command does not stop the drain.`,
		Example: `  tandem drain node-2
  tandem drain node-17 --etcd-endpoints 10.0.0.1 --tls-dir tls`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) != 1 {
				return fmt.Errorf("expected the name of one node or gateway, received %d arguments", len(arguments))
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return drainMember(command.Context(), &target, arguments[0], command.OutOrStdout())
		},
	}
	target.addFlags(command.Flags())
	return command
}

func drainMember(ctx context.Context, target *targetOptions, name string, output io.Writer) error {
	cells, adminClient, err := target.openCells(ctx)
	if err != nil {
		return err
	}
	defer cells.Close()
	member, err := lookUpMember(ctx, cells, name)
	if err != nil {
		return err
	}

	startTime := time.Now()
	var previous string
	err = adminClient.Drain(ctx, member, func(remaining string) {
		if remaining != previous {
			fmt.Fprintf(output, "%5.1f s  draining %s: %s\n", time.Since(startTime).Seconds(), name, remaining)
		}
		previous = remaining
	})
	if err != nil {
		return fmt.Errorf("drain %s: %w", name, err)
	}
	fmt.Fprintf(output, "%5.1f s  %s is drained and exits now\n", time.Since(startTime).Seconds(), name)
	return nil
}

func lookUpMember(ctx context.Context, cells *directory.CellSet, name string) (*wire.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, memberLookupTimeout)
	defer cancel()
	var members []*wire.Member
	lists, err := directory.QueryCells(cells, func(cell directory.Cell) ([]*wire.Member, error) { return cell.Client.ListMembers(ctx) })
	for _, member := range slices.Concat(lists...) {
		// A gateway is registered in every cell.
		if member.Name == name && !slices.ContainsFunc(members, func(other *wire.Member) bool { return other.ID == member.ID }) {
			members = append(members, member)
		}
	}
	if err != nil && len(members) == 0 {
		return nil, fmt.Errorf("list the members in etcd: %w", err)
	}
	switch len(members) {
	case 0:
		return nil, fmt.Errorf("no running node or gateway is named %q; 'tandem status' lists them", name)
	case 1:
		return members[0], nil
	default:
		return nil, fmt.Errorf("several members are named %q; send SIGTERM to one of them instead", name)
	}
}
