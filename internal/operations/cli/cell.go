package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/cells"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A count of a draining cell's sessions is a scan, so the next one waits countDelayFactor times
// as long as it took, and at least minCountDelay.
const (
	countDelayFactor = 4
	minCountDelay    = time.Second
)

func newCellCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cell",
		Short: "List, add, drain or remove the cluster's cells",
		Long: `A cell is a set of nodes with its own coordinators. Every cluster starts as cell 0.

These commands work under load, and gateways follow them without a restart. Pass the
--etcd-endpoints of any cell that is in the cluster. Run an interrupted command again.`,
		Example: `  tandem cell add 1=10.0.0.1:2389,10.0.1.1:2389,10.0.2.1:2389 \
    --etcd-endpoints 10.0.0.1,10.0.1.1,10.0.2.1 --tls-dir tls`,
	}
	var isForced, isLost, isOnlyCell bool
	remove := newCellSubcommand("remove CELL...", "Drain a cell, wait until its sessions have ended, and remove it", cobra.MinimumNArgs(1),
		func(ctx context.Context, operator *cells.Operator, entries []cell.Entry) error {
			if isLost {
				return removeLostCells(ctx, operator, entries)
			}
			if len(entries) > 1 {
				return errors.New("only --lost takes several cells; remove others one at a time")
			}
			return removeCell(ctx, operator, entries[0].ID, !isForced)
		})
	remove.Flags().BoolVar(&isForced, "force", false, "do not wait; the cell's remaining sessions are lost, except the idle ones in a store")
	remove.Flags().BoolVar(&isLost, "lost", false, "like --force, for cells whose coordinators have stopped and will not return; name all of them")
	repair := newCellSubcommand("repair", "Rebuild what a restored or emptied etcd knew about the other cells", cobra.NoArgs,
		func(ctx context.Context, operator *cells.Operator, _ []cell.Entry) error {
			if isOnlyCell {
				return operator.RepairOnlyCell(ctx)
			}
			return operator.Repair(ctx)
		})
	repair.Flags().BoolVar(&isOnlyCell, "only-cell", false, "declare that the cell of --etcd-endpoints is the cluster's only one")
	command.AddCommand(
		newCellSubcommand("list", "Show each cell's state and coordinators", cobra.NoArgs,
			func(ctx context.Context, operator *cells.Operator, _ []cell.Entry) error {
				return operator.Cells.Load(ctx)
			}),
		newCellSubcommand("add CELL[=ENDPOINTS]...", "Add cells whose coordinators run, change their endpoints, or end their drain", cobra.MinimumNArgs(1),
			func(ctx context.Context, operator *cells.Operator, entries []cell.Entry) error {
				return operator.Add(ctx, entries)
			}),
		newCellSubcommand("drain CELL", "Send no new session to a cell", cobra.ExactArgs(1),
			func(ctx context.Context, operator *cells.Operator, entries []cell.Entry) error {
				return operator.Drain(ctx, entries[0].ID)
			}),
		remove,
		repair,
	)
	return command
}

// newCellSubcommand returns a command that calls change, and then prints the cells.
func newCellSubcommand(use, summary string, checkArguments cobra.PositionalArgs, change func(context.Context, *cells.Operator, []cell.Entry) error) *cobra.Command {
	var target targetOptions
	command := &cobra.Command{Use: use, Short: summary, Args: checkArguments}
	target.addFlags(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		entries, err := parseCellEntries(arguments)
		if err != nil {
			return err
		}
		set, client, err := target.openCells(command.Context())
		if err != nil {
			return err
		}
		defer set.Close()
		if err := checkEncryption(entries, target.tlsDirectory); err != nil {
			return err
		}
		collector := overview.NewCollector(overview.NewCellSource(set), client, statusConcurrency)
		if err := change(command.Context(), &cells.Operator{Cells: set, Progress: command.OutOrStdout(), Collector: collector}, entries); err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "CELL\tSTATE\tENDPOINTS")
		for _, current := range set.List() {
			fmt.Fprintf(table, "%s\t%s\t%s\n", current.ID, current.State, strings.Join(current.Endpoints, ","))
		}
		return table.Flush()
	}
	return command
}

// checkEncryption refuses endpoints that gateways would reach over a network without TLS.
func checkEncryption(entries []cell.Entry, tlsDirectory string) (err error) {
	if tlsDirectory != "" {
		return nil
	}
	for _, entry := range entries {
		for _, endpoint := range entry.Endpoints {
			err = cmp.Or(err, certs.CheckEncryption("etcd-endpoints", endpoint, nil))
		}
	}
	return err
}

// parseCellEntries parses arguments of the form CELL[=ENDPOINTS].
func parseCellEntries(arguments []string) (entries []cell.Entry, err error) {
	isListed := map[wire.CellID]bool{}
	for _, argument := range arguments {
		name, list, hasEndpoints := strings.Cut(argument, "=")
		id, err := wire.ParseCellID(name)
		if err != nil {
			return nil, fmt.Errorf("expected CELL or CELL=ENDPOINTS: %w", err)
		}
		if isListed[id] {
			return nil, fmt.Errorf("%s is listed twice; separate its endpoints by commas", id)
		}
		isListed[id] = true
		var endpoints flags.Endpoints
		if hasEndpoints {
			if err := endpoints.Set(list); err != nil {
				return nil, fmt.Errorf("endpoints of %s: %w", id, err)
			}
		}
		entries = append(entries, cell.Entry{ID: id, Endpoints: endpoints})
	}
	return entries, nil
}

func removeCell(ctx context.Context, operator *cells.Operator, id wire.CellID, waitsForSessions bool) error {
	if err := operator.Drain(ctx, id); err != nil {
		return err
	}
	for previousCount := 0; waitsForSessions; {
		startTime := time.Now()
		sessionCount, err := operator.CountSessions(ctx, id)
		if err != nil {
			return err
		}
		if sessionCount == 0 {
			break
		}
		if sessionCount != previousCount {
			fmt.Fprintf(operator.Progress, "Waiting until the %d sessions of %s are deleted or expire.\n", sessionCount, id)
		}
		previousCount = sessionCount
		time.Sleep(max(countDelayFactor*time.Since(startTime), minCountDelay))
	}
	if !waitsForSessions {
		if err := operator.EndSessions(ctx, id); err != nil {
			return err
		}
	}
	if err := operator.Remove(ctx, id); err != nil {
		return err
	}
	fmt.Fprintf(operator.Progress, "Removed %s. Its nodes and coordinators can be stopped.\n", id)
	return nil
}

func removeLostCells(ctx context.Context, operator *cells.Operator, entries []cell.Entry) error {
	var ids []wire.CellID
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	if err := operator.RemoveLost(ctx, ids); err != nil {
		return err
	}
	for _, id := range ids {
		fmt.Fprintf(operator.Progress, "Removed %s. Its nodes can be stopped.\n", id)
	}
	return nil
}
