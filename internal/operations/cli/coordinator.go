package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/docker/go-units"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/cli/daemon"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func newCoordinatorCommand() *cobra.Command {
	var options daemon.ProcessOptions
	var config coordinator.Config
	var identity directory.Identity
	command := &cobra.Command{
		Use:   "coordinator",
		Short: "Run one member of the directory, an embedded etcd",
		Long: `Run one member of the directory, an embedded etcd. Use three, on different racks,
or one for development.

A new cluster starts once all its members run. To replace a member, start one
with the same --name and an empty --data-dir while the others have a quorum.`,
		Example: `  tandem coordinator --data-dir data

  tandem coordinator --name a --data-dir /var/lib/tandem --tls-dir /etc/tandem/tls \
    --listen 10.0.0.1:2379 --peer-listen 10.0.0.1:2380 \
    --initial-cluster a=10.0.0.1:2380,b=10.0.0.2:2380,c=10.0.0.3:2380`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			tuneCoordinatorRuntime(&options)
			var err error
			if options.AdminListen, err = address.AddToPort(options.AdminListen, config.PortOffset); err != nil {
				return fmt.Errorf("--admin-listen: %w", err)
			}
			// etcd registers its metrics globally.
			process, err := daemon.OpenProcess(&options, prometheus.DefaultGatherer)
			if err != nil {
				return err
			}
			defer process.Close()
			config.TLSDirectory, config.Logger = options.TLSDirectory, process.Logger.With("member", config.Name)
			if command.Flags().Changed("cell") {
				config.LeaderIndex = new(int(identity.Cell))
			}
			service, err := coordinator.New(config)
			if err != nil {
				return err
			}
			config.Logger.Info("starting", "kind", "coordinator", "admin_address", process.Admin.Addr().String())
			if config.LeaderIndex == nil && identity.ClusterName == "" {
				return process.Run(command.Context(), service)
			}
			return runWithIdentity(command.Context(), process, service, identity)
		},
	}
	addCoordinatorFlags(command.Flags(), &config)
	flags.AddIdentity(command.Flags(), &identity.Cell, &identity.ClusterName)
	options.AddFlags(command.Flags())
	command.AddCommand(newSnapshotCommand(), newRestoreCommand(), newDefragmentCommand())
	return command
}

// runWithIdentity runs service, and stops it if its data is that of another cell or cluster.
func runWithIdentity(ctx context.Context, process *daemon.Process, service *coordinator.Coordinator, identity directory.Identity) error {
	client, err := directory.Open(directory.Config{Endpoints: []string{service.GetListenAddress()}, TLS: process.Identity.NewClientConfig()})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	go func() {
		for ctx.Err() == nil {
			err := client.ClaimIdentity(ctx, identity)
			if errors.Is(err, directory.ErrWrongDirectory) {
				refuse(err)
			} else if err == nil {
				return
			}
			time.Sleep(time.Second)
		}
	}()
	err = process.Run(ctx, service)
	return cmp.Or(context.Cause(ctx), err)
}

// coordinatorGCPercent replaces the default GOGC of 100. Each collection visits
// etcd's index of all keys and the goroutines of every member's connection.
const coordinatorGCPercent = 400

// tuneCoordinatorRuntime favors the latency of a failover burst over idle cost:
// the burst ends before a GOMAXPROCS that follows the load has grown.
func tuneCoordinatorRuntime(options *daemon.ProcessOptions) {
	options.MaxProcs = cmp.Or(options.MaxProcs, uint16(runtime.GOMAXPROCS(0)))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(coordinatorGCPercent)
	}
}

func addCoordinatorFlags(set *pflag.FlagSet, config *coordinator.Config) {
	set.SortFlags = false
	set.StringVar(&config.Name, "name", "coordinator", "this member's name in --initial-cluster")
	set.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for etcd's data (required)")
	set.StringVar(&config.Listen, "listen", "127.0.0.1:2379", "`address` for nodes and gateways")
	set.StringVar(&config.Advertise, "advertise", "", "`address` or host that others dial for --listen (default: the same)")
	set.StringVar(&config.PeerListen, "peer-listen", "127.0.0.1:"+coordinator.DefaultPeerPort, "`address` for the other coordinators")
	set.StringVar(&config.PeerAdvertise, "peer-advertise", "", "`address` or host that others dial for --peer-listen (default: the same)")
	set.StringSliceVar(&config.InitialCluster, "initial-cluster", nil, "`NAME=PEER_ADDRESS,...` of all coordinators (default: only this one)")
	set.Uint16Var(&config.PortOffset, "port-offset", 0, "`number` added to every port in these flags, so that several cells' coordinators can share machines and settings")
}

func newSnapshotCommand() *cobra.Command {
	var target targetOptions
	command := &cobra.Command{
		Use:   "snapshot FILE",
		Short: "Save the running directory to FILE, or that of each of several cells to FILE.cell-N",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			paths, err := saveSnapshots(command.Context(), &target, arguments[0])
			for _, path := range paths {
				fmt.Fprintf(command.OutOrStdout(), "Saved %s.\n", path)
			}
			return err
		},
	}
	target.addFlags(command.Flags())
	return command
}

// saveSnapshots returns the files that it has written, even if a cell has failed.
func saveSnapshots(ctx context.Context, target *targetOptions, basePath string) ([]string, error) {
	cells, _, err := target.openCells(ctx)
	if err != nil {
		return nil, err
	}
	defer cells.Close()
	identity, err := certs.LoadIdentity(target.tlsDirectory, slog.Default())
	if err != nil {
		return nil, err
	}
	paths, err := directory.QueryCells(cells, func(cell directory.Cell) ([]string, error) {
		path := basePath
		if len(cells.List()) > 1 {
			path += "." + cell.ID.String()
		}
		endpoints, err := cell.Client.ListVerifiedEndpoints(ctx)
		if err != nil {
			return nil, err
		}
		if err := coordinator.SaveSnapshot(ctx, endpoints, identity, path); err != nil {
			return nil, err
		}
		return []string{path}, nil
	})
	return slices.Concat(paths...), err
}

func newRestoreCommand() *cobra.Command {
	var options daemon.ProcessOptions
	var config coordinator.Config
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create a coordinator's data directory from a snapshot",
		Long: `Create a coordinator's data directory from a snapshot.

Stop all coordinators and empty their data directories. Run this command for each,
with the same FILE and that coordinator's usual flags, then start them again.
Every running turn ends with an error, and without a store every session.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config.TLSDirectory = options.TLSDirectory
			if err := coordinator.RestoreSnapshot(config, arguments[0]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored %s to %s.\n", arguments[0], config.DataDirectory)
			return nil
		},
	}
	addCoordinatorFlags(command.Flags(), &config)
	flags.AddIdentity(command.Flags(), new(wire.CellID), new(string)) // The coordinator checks them at its start.
	options.AddFlags(command.Flags())
	return command
}

func newDefragmentCommand() *cobra.Command {
	var endpoints flags.Endpoints
	var tlsDirectory string
	command := &cobra.Command{
		Use:   "defragment",
		Short: "Shrink the running directory and clear its NOSPACE alarm",
		Long: `Shrink the running directory and clear its NOSPACE alarm.

All coordinators must run. One at a time stops answering while its database is rewritten.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			identity, err := certs.LoadIdentity(tlsDirectory, slog.Default())
			if err != nil {
				return err
			}
			cells, err := daemon.OpenCells(identity, directory.Config{Endpoints: endpoints}, nil)
			if err != nil {
				return err
			}
			defer cells.Close()
			verified, err := cells.GetFirstClient().ListVerifiedEndpoints(command.Context())
			if err != nil {
				return err
			}
			return coordinator.DefragmentCluster(command.Context(), verified, identity, func(name string, sizeBytes int64) {
				fmt.Fprintf(command.OutOrStdout(), "Defragmented %s to %s.\n", name, units.BytesSize(float64(sizeBytes)))
			})
		},
	}
	flags.AddEndpoints(command.Flags(), &endpoints)
	flags.AddTLSDirectory(command.Flags(), &tlsDirectory)
	return command
}
