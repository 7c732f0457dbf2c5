package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/operations/demo"
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run a local cluster, each member its own process",
		Long: `Run a cluster on loopback, each member its own process, until SIGINT or SIGTERM.

Once the cluster can serve, DIR/cluster.json lists each member's pid, URLs and the
command that starts it again. Killed members are not restarted. Node and gateway
flags are passed on.

Stored sessions are kept in DIR/store, and outlive the cluster. --store= turns that off.`,
		Example: `  tandem cluster
  tandem cluster --dir /tmp/large --nodes 16 --racks 8 --gateways 2 --coordinators 3 --tls`,
		Args: cobra.NoArgs,
	}
	set := command.Flags()
	set.SortFlags = false
	directory := set.String("dir", cluster.DefaultDirectory, "`directory` for cluster.json, logs, certificates, etcd data and the store")
	port := set.Int("port", 8080, "HTTP port of the first gateway, followed by the others; 0 picks free ports")
	settings := addClusterFlags(set)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !set.Changed("store") {
			if err := set.Set("store", filepath.Join(*directory, localStoreName)); err != nil {
				return err
			}
		}
		options, err := settings.buildOptions()
		if err != nil {
			return err
		}
		options.Directory, options.Port = *directory, *port
		if options.NodeCount > 0 && options.NodeCount <= options.BuddyCount {
			command.PrintErrf("Warning: with --nodes %d and --buddies %d, every session is refused for lack of a buddy.\n", options.NodeCount, options.BuddyCount)
		}
		if len(options.Upstreams) > 0 {
			command.PrintErrf("Waiting for the upstream servers. The nodes' logs in %s name any that is not ready.\n", *directory)
		}
		saveUsage := func() {
			if err := preserveUsage(*directory, set.Lookup("store").Value.String()); err != nil {
				command.PrintErrf("Warning: the usage records in the logs were not all copied: %v\n", err)
			}
		}
		saveUsage() // The previous launcher may have been killed.
		defer saveUsage()
		ctx, stop := notifyOnTermination(command.Context())
		defer stop()
		return runCluster(ctx, options, set.Changed("api-keys"), command.OutOrStdout())
	}
	return command
}

func runCluster(ctx context.Context, options cluster.Options, requiresKey bool, output io.Writer) error {
	options.OnExit = func(member *cluster.Member, state *os.ProcessState) {
		if ctx.Err() == nil {
			fmt.Fprintf(output, "%s (pid %d) has exited: %s\n", member.Name, state.Pid(), state)
		}
	}
	local, err := cluster.Start(ctx, options)
	if err != nil {
		return ignoreIfDone(ctx, err)
	}
	defer local.Stop()

	status, err := cluster.FetchEngineStatus(ctx, local.Nodes[0])
	if err != nil {
		status.Models = []string{"MODEL"} // The node may already have been killed.
	}
	gateway := local.Gateways[0]
	keyOption := ""
	if requiresKey {
		keyOption = ` -H "Authorization: Bearer $API_KEY"`
	}
	fmt.Fprintf(output, `The cluster is ready. Press Ctrl-C to stop it.

  API        %s
  Dashboard  %s
  Members    %s

  curl -N %[1]s/v1/sessions%[4]s -H 'Content-Type: application/json' \
    -d '{"model": %[5]q, "prompt": "Hello", "max_tokens": 200}'

`, gateway.URL, gateway.AdminURL, filepath.Join(local.Directory, cluster.ManifestFile), keyOption, status.Models[0])
	<-ctx.Done()
	return nil
}

// ignoreIfDone returns nil if a signal has interrupted the operation that returned err.
func ignoreIfDone(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// notifyOnTermination returns a context that ends on SIGINT or SIGTERM.
func notifyOnTermination(parent context.Context) (context.Context, context.CancelFunc) {
	// A closed standard output must not end the process before its cleanup.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return signal.NotifyContext(parent, os.Interrupt, syscall.SIGTERM)
}

func newDemoCommand() *cobra.Command {
	var engineCommand string
	command := &cobra.Command{
		Use:   "demo",
		Short: "Kill a node mid-stream and show that the stream survives",
		Long: `Start a temporary cluster, stream a response, kill the generating node, and
compare the response with an uninterrupted one. With an exact engine, the exit
code is 0 only if the two are identical.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := notifyOnTermination(command.Context())
			defer stop()
			nodeArguments := formatLlamaArguments(command.Flags())
			if engineCommand != "" {
				nodeArguments = append(nodeArguments, "--engine-command="+engineCommand)
			}
			return demo.Run(ctx, command.OutOrStdout(), nodeArguments)
		},
	}
	addLlamaFlags(command.Flags())
	addEngineCommandFlag(command.Flags(), &engineCommand)
	return command
}
