package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/dashboard"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// statusConcurrency lets the timeouts of several silent racks overlap.
const statusConcurrency = 200

type statusOptions struct {
	target       targetOptions
	tenantName   string
	printsJSON   bool
	showsAll     bool
	serveAddress string
}

func newStatusCommand() *cobra.Command {
	var options statusOptions
	command := &cobra.Command{
		Use:   "status [[node] NAME | [session] ID | cell CELL]",
		Short: "Show the cluster, a cell, a node or a session",
		Long: `Show the cluster, a node or gateway, or a session. A single argument is tried as
a member's name and then as a session ID.

ID may also be that of a response, message or completion, such as resp_SESSION_N or
chatcmpl-SESSION, or an X-Request-Id. The output says when and why the session paused.

A member that does not respond within a second is shown as unreachable. The exit
code is 1 only if a cell's etcd is unavailable or the name or ID does not exist.`,
		Example: `  tandem status
  tandem status node node-2 --json
  tandem status session run-42 --tenant acme
  tandem status --etcd-endpoints 10.0.0.1 --tls-dir tls --serve 127.0.0.1:8090`,
		Args: cobra.MaximumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runStatus(command.Context(), &options, arguments, command.OutOrStdout())
		},
	}
	set := command.Flags()
	options.target.addFlags(set)
	set.StringVar(&options.tenantName, "tenant", "", "`name` of the session's tenant, if several tenants use its ID")
	set.BoolVar(&options.showsAll, "all", false, "list every member and tenant of a large cluster")
	set.BoolVar(&options.printsJSON, "json", false, "print JSON instead of tables")
	set.StringVar(&options.serveAddress, "serve", "", "serve the dashboard on this loopback `address` until interrupted")
	return command
}

// statusQuery selects what to show: the first of the member and the session that
// exists, or the cluster if both are empty. cellName narrows the cluster's tables.
type statusQuery struct{ memberName, sessionID, cellName string }

func parseStatusQuery(arguments []string) (statusQuery, error) {
	switch {
	case len(arguments) == 0:
		return statusQuery{}, nil
	case arguments[len(arguments)-1] == "":
		return statusQuery{}, errors.New("the name or ID is empty")
	case len(arguments) == 1:
		return statusQuery{memberName: arguments[0], sessionID: arguments[0]}, nil
	case arguments[0] == "node" || arguments[0] == "gateway":
		return statusQuery{memberName: arguments[1]}, nil
	case arguments[0] == "cell":
		id, err := wire.ParseCellID(arguments[1])
		return statusQuery{cellName: id.String()}, err
	case arguments[0] == "session" || arguments[0] == "request":
		return statusQuery{sessionID: arguments[1]}, nil
	default:
		return statusQuery{}, fmt.Errorf("expected cell, node, gateway or session before %q, received %q", arguments[1], arguments[0])
	}
}

func runStatus(ctx context.Context, options *statusOptions, arguments []string, output io.Writer) error {
	query, err := parseStatusQuery(arguments)
	if err != nil {
		return err
	}
	if options.serveAddress != "" && (len(arguments) > 0 || options.printsJSON) {
		return errors.New("--serve shows the whole cluster; it takes neither arguments nor --json")
	}
	cells, adminClient, err := options.target.openCells(ctx)
	if err != nil {
		return err
	}
	defer cells.Close()
	source := overview.NewCellSource(cells)
	if options.serveAddress != "" {
		return serveDashboard(ctx, options.serveAddress, source, adminClient.WithKeepAlive(), output)
	}

	status, err := collectStatus(ctx, overview.NewCollector(source, adminClient, statusConcurrency), query, options)
	if errors.Is(err, overview.ErrNotFound) {
		return fmt.Errorf("%w\n'tandem status' lists the members and cells", err)
	} else if err != nil {
		return err
	}
	if err := writeStatus(output, status, options.printsJSON); err != nil {
		return err
	}
	if view, isCluster := status.(clusterView); isCluster && !view.HasQuorum {
		return overview.ErrNoQuorum
	}
	return nil
}

func writeStatus(output io.Writer, status any, printsJSON bool) error {
	if !printsJSON {
		return printStatus(output, status)
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(status)
}

func collectStatus(ctx context.Context, collector *overview.Collector, query statusQuery, options *statusOptions) (any, error) {
	switch {
	case query.memberName == "" && query.sessionID == "":
		snapshot := collector.CollectCluster(ctx)
		if query.cellName != "" && !slices.ContainsFunc(snapshot.Cells, func(cell overview.Cell) bool { return cell.Name == query.cellName }) {
			return nil, fmt.Errorf("%s: %w", query.cellName, overview.ErrNotFound)
		}
		return clusterView{snapshot, query.cellName, options.showsAll}, nil
	case query.memberName == "":
		return collector.CollectSession(ctx, options.tenantName, query.sessionID)
	}
	member, memberError := collector.CollectMember(ctx, query.memberName)
	if query.sessionID == "" || !errors.Is(memberError, overview.ErrNotFound) {
		return member, memberError
	}
	session, err := collector.CollectSession(ctx, options.tenantName, query.sessionID)
	if errors.Is(err, overview.ErrNotFound) {
		return nil, fmt.Errorf("%w; %w", memberError, err)
	}
	return session, err
}

// serveDashboard lets a browser without a member certificate view the cluster.
func serveDashboard(ctx context.Context, listenAddress string, cells overview.CellSource, client overview.AdminClient, output io.Writer) error {
	hostPort, err := address.Normalize(listenAddress, "")
	if err != nil {
		return fmt.Errorf("--serve: %w", err)
	}
	if !address.IsLoopback(hostPort) {
		return fmt.Errorf("--serve %s must be a loopback address such as 127.0.0.1:8090, because viewers are not authenticated", hostPort)
	}
	server, err := admin.Listen(admin.Config{Address: hostPort, Gatherer: prometheus.NewRegistry(), Logger: slog.Default()})
	if err != nil {
		return fmt.Errorf("--serve: %w", err)
	}
	ctx, stop := notifyOnTermination(ctx)
	defer stop()
	context.AfterFunc(ctx, server.Close)
	dashboard.Mount(server, cells, client)
	fmt.Fprintf(output, "The dashboard is at %s/ until you press Ctrl-C.\n", server.FormatURL(""))
	return server.Serve(func() bool { return true })
}
