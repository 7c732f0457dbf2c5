package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/operations/overview"
)

// deleteConcurrency keeps a mass delete from delaying the failovers in etcd.
const deleteConcurrency = 16

// deleteSilenceTimeout exceeds the time after which a working gateway fails a delete.
const deleteSilenceTimeout = time.Minute

type requestSender interface {
	SendRequest(ctx context.Context, method, url string) error
}

type sessionsOptions struct {
	target                 targetOptions
	tenantName             string
	printsJSON, deletesAll bool
}

func newSessionsCommand() *cobra.Command {
	var options sessionsOptions
	list := &cobra.Command{
		Use:   "list",
		Short: "List a tenant's sessions, the largest first",
		Long: `List a tenant's sessions, the largest first. The state is generating, idle, failed,
ended if only a cached context is left, stored if it is only in the store, or unknown
if the owner does not respond.`,
		Example: "  tandem sessions list --tenant acme",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return listSessions(command.Context(), &options, command.OutOrStdout())
		},
	}
	list.Flags().BoolVar(&options.printsJSON, "json", false, "print JSON instead of a table")
	remove := &cobra.Command{
		Use:   "delete (ID... | --all-sessions)",
		Short: "Delete some or all of a tenant's sessions",
		Long: `Delete sessions with their stored responses, and end their streams with session_deleted.
This cannot be undone. To keep the tenant from creating more, remove its API keys first.`,
		Example: `  tandem sessions delete --tenant acme run-42
  tandem sessions delete --tenant acme --all-sessions`,
		RunE: func(command *cobra.Command, ids []string) error {
			if (len(ids) > 0) == options.deletesAll {
				return errors.New("expected either session IDs or --all-sessions")
			}
			return deleteSessions(command.Context(), &options, ids, command.OutOrStdout())
		},
	}
	remove.Flags().BoolVar(&options.deletesAll, "all-sessions", false, "delete every session of the tenant")
	command := &cobra.Command{Use: "sessions", Short: "List or delete a tenant's sessions"}
	for _, subcommand := range []*cobra.Command{list, remove} {
		options.target.addFlags(subcommand.Flags())
		subcommand.Flags().StringVar(&options.tenantName, "tenant", "", "the tenant's `name`; omit it only in a cluster without API keys")
		command.AddCommand(subcommand)
	}
	return command
}

func listSessions(ctx context.Context, options *sessionsOptions, output io.Writer) error {
	cells, client, err := options.target.openCells(ctx)
	if err != nil {
		return err
	}
	defer cells.Close()
	sessions, err := overview.NewCollector(overview.NewCellSource(cells), client, statusConcurrency).ListSessions(ctx, options.tenantName)
	if options.printsJSON {
		return errors.Join(err, writeStatus(output, sessions, true))
	}
	if len(sessions) == 0 && err == nil {
		fmt.Fprintf(output, "No session has the --tenant %q; 'tandem status' lists the tenants.\n", options.tenantName)
		return nil
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SESSION\tSTATE\tCELL\tOWNER\tCONTEXT TOKENS\tMEMORY\tSTORED")
	for _, session := range sessions {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", session.ID, session.State, cmp.Or(session.Cell, "-"), cmp.Or(session.Owner, "-"),
			session.ContextTokens, units.BytesSize(float64(session.MemoryBytes)), units.BytesSize(float64(session.StoredBytes)))
	}
	return errors.Join(err, table.Flush())
}

func deleteSessions(ctx context.Context, options *sessionsOptions, ids []string, output io.Writer) error {
	cells, client, err := options.target.openCells(ctx)
	if err != nil {
		return err
	}
	defer cells.Close()
	collector := overview.NewCollector(overview.NewCellSource(cells), client, statusConcurrency)
	gatewayURL, err := collector.FindGatewayURL(ctx)
	if err != nil {
		return err
	}
	var listError error // The other cells' sessions are still deleted.
	if options.deletesAll {
		var sessions []overview.ListedSession
		sessions, listError = collector.ListSessions(ctx, options.tenantName)
		for _, session := range sessions {
			ids = append(ids, session.ID)
		}
	}
	failures := sendDeletes(ctx, client.WithKeepAlive(), gatewayURL, tenant.Tenant{Name: options.tenantName}, ids)
	fmt.Fprintf(output, "Deleted %d of %d sessions of the --tenant %q.\n", len(ids)-len(failures), len(ids), options.tenantName)
	return errors.Join(append(failures[:min(len(failures), maxAbridgedRowCount)], listError)...)
}

// sendDeletes returns the errors of the deletes that failed.
func sendDeletes(ctx context.Context, client requestSender, gatewayURL string, owner tenant.Tenant, ids []string) []error {
	failures := make([]error, len(ids))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(deleteSilenceTimeout, func() { cancel(fmt.Errorf("the gateway has answered no delete for %v", deleteSilenceTimeout)) })
	defer silence.Stop()
	var group errgroup.Group
	group.SetLimit(deleteConcurrency)
	for index, id := range ids {
		group.Go(func() error {
			if err := client.SendRequest(ctx, http.MethodDelete, gatewayURL+overview.SessionsPath+"?key="+url.QueryEscape(owner.MakeKey(id))); err != nil {
				failures[index] = fmt.Errorf("session %.200q: %w", id, err)
			}
			silence.Reset(deleteSilenceTimeout)
			return nil
		})
	}
	_ = group.Wait() // No call fails.
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
