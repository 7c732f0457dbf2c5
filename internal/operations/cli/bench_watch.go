package cli

import (
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/bench"
)

func newBenchWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Record this host's stalls and its members' metrics, as a report to merge",
		Args:  cobra.NoArgs,
	}
	var config bench.Config
	set := command.Flags()
	output := addReportFlags(set)
	hostname, _ := os.Hostname() // The name is only a label.
	host := set.String("host", hostname, "`name` under which stalls and lost packets are reported; they are shown beside the failovers from the nodes named NAME-*")
	tlsDirectory := set.String("tls-dir", "", "certificate `directory` of the cluster, for HTTPS admin URLs")
	set.StringSliceVar(&config.AdminURLs, "admin-urls", nil, "admin `URLs` of the members on this host")
	set.DurationVar(&config.Duration, "duration", 10*time.Second, "length of the measurement")
	set.DurationVar(&config.WaitTimeout, "wait-timeout", 0, "longest wait after the measurement for the deletion of all sessions")
	addBoundaryFlags(set, &config)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := output.checkPaths(); err != nil {
			return err
		}
		identity, err := certs.LoadIdentity(*tlsDirectory, slog.Default())
		if err != nil {
			return err
		}
		config.AdminTLS = identity.NewClientConfig()
		config.AdminURLs = trimValues(config.AdminURLs)
		config.Progress = command.ErrOrStderr()
		ctx, stop := notifyOnTermination(command.Context())
		defer stop()
		result, err := bench.Watch(ctx, config, *host)
		if err != nil {
			return err
		}
		return output.writeReport(result, command.OutOrStdout())
	}
	return command
}
