package cli

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/bench"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, verify every token, and measure pauses and cost",
		Long: `Generate load on a cluster that runs the fake engine, verify every token, and
measure pauses and cost.

The target is the gateways given by URL, the running local cluster in --dir, or else
a temporary cluster started with the flags of "tandem cluster". The exit code is 1
after a wrong byte, a lost session or a broken connection. For a running cluster,
repeat its --prefill-rate or --instant-prompts, and its --block-size if no node is in
--admin-urls. Faults need a local cluster.

Faults, each followed by a recovery and the restart of its targets:
  kill, pause, drain     SIGKILL, SIGSTOP or SIGTERM to the node with the most streams
  group-kill             SIGKILL to that node's process group
  rack-kill, rack-pause  SIGKILL or SIGSTOP to every node in its rack
  pair-kill              kill that node and the buddy of most of its streams at once
  successor-kill         kill, then kill the node that took over the most streams
  double-kill            kill, then kill the node with the most sessions under repair
  rolling-restart        drain each node, once the previous one is ready again
  gateway-kill           SIGKILL to the gateway with the most streams
  random                 kill, pause, drain or, with several gateways, gateway-kill

Figures in the report:
  window             time from a fault until its targets have returned and the moves have ended;
                     ">" if sessions still moved
  pause, added       longest gap between two tokens in the window; the same less the baseline
  return             longest gap in the window after the targets' return
  baseline           longest gap in an equally long period before the first fault (the median one)
  turn copies        time until every running turn has two complete copies
  all copies         time until every session has those and a third node (from metrics that are
                     read about every 50 ms)
  standbys           time until every session has a complete standby too
  full rate          time until no stream stays over a token behind 95% of the token rate
  repair bound       least time in which the busiest node's link budget can send its repairs
  exit               time until a drained node has exited
  false              sessions that failed over from a node that no fault had stopped
  budget             busiest second's share of a node's link budget, without TCP and TLS overhead
  stall              longest time between two reads of the generator; a gap can be wrong by as much
  first token        time from opening the connection of the request that was accepted
  beyond prefill     that time less the prefill of the new tokens, which no earlier request had
                     (a resent answer is new, because the fake model tokenizes it differently)
  prefill x minimum  tokens that the nodes prefilled, divided by the new tokens
  highest load       most tokens that one node generated, divided by the mean
  idle cores         a node's CPU use with --idle-sessions, before any stream starts
  CPU per token      of all members; take it from a run without faults, which reads fewer metrics
  protection delay   time from a token's generation to its release`,
		Example: `  tandem bench
  tandem bench --workload dense --fault kill,pause --faults 40 --plot gaps.svg
  tandem bench --workload dense --fault kill --faults 20 --binary ./older-tandem
  tandem bench --dir .tandem --workload agent --duration 5m
  tandem bench --gateways https://gateway.example:8080 --api-key KEY --ca ca.pem --json`,
		Args: cobra.NoArgs,
	}
	set := command.Flags()
	set.SortFlags = false
	config, output, target := addLoadFlags(set), addReportFlags(set), addBenchTargetFlags(set)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := target.validate(); err != nil {
			return err
		}
		if err := completeLoadConfig(config, set, target); err != nil {
			return err
		}
		if err := output.checkPaths(); err != nil {
			return err
		}
		config.Progress = command.ErrOrStderr()
		ctx, stop := notifyOnTermination(command.Context())
		defer stop()
		result, err := target.runLoad(ctx, *config)
		if err != nil {
			return err
		}
		return output.writeReport(result, command.OutOrStdout())
	}
	command.AddCommand(newBenchMergeCommand(), newBenchWatchCommand())
	return command
}

// benchTarget holds the flags that select or start the cluster under load.
type benchTarget struct {
	directory    string
	binaryPath   string
	gateways     countOrURLs
	adminURLs    []string
	apiKeys      []string
	caPath       string
	tlsDirectory string
	clusterFlags *pflag.FlagSet
	cluster      *clusterSettings
}

func addBenchTargetFlags(set *pflag.FlagSet) *benchTarget {
	t := &benchTarget{clusterFlags: pflag.NewFlagSet("cluster", pflag.ContinueOnError)}
	set.StringVar(&t.directory, "dir", "", "`directory` of a running local cluster")
	set.StringSliceVar(&t.adminURLs, "admin-urls", nil, "admin `URLs` of the members whose metrics are reported, with gateways given by URL")
	set.StringSliceVar(&t.apiKeys, "api-key", nil, "API `keys` to send, one for each tenant")
	set.StringVar(&t.caPath, "ca", "", "PEM `file` with the certificate authority of HTTPS gateways")
	set.StringVar(&t.tlsDirectory, "tls-dir", "", "certificate `directory` of the cluster, for HTTPS admin URLs")
	t.clusterFlags.SortFlags = false
	t.clusterFlags.StringVar(&t.binaryPath, "binary", "", "tandem `executable` of the members, to compare versions under one generator (default: this one)")
	t.cluster = addClusterFlags(t.clusterFlags)
	gateways := t.clusterFlags.Lookup("gateways")
	t.gateways.Value, gateways.Value = gateways.Value, &t.gateways
	gateways.Usage = "`URLs` of a running cluster's gateways, or the number of gateways to start"
	set.AddFlagSet(t.clusterFlags)
	return t
}

func (t *benchTarget) runLoad(ctx context.Context, config bench.Config) (*report.Report, error) {
	config.GatewayURLs, config.AdminURLs, config.APIKeys = t.gateways.urls, trimValues(t.adminURLs), trimValues(t.apiKeys)
	identity, err := certs.LoadIdentity(t.tlsDirectory, slog.Default())
	if err != nil {
		return nil, err
	}
	config.AdminTLS = identity.NewClientConfig()
	if t.caPath != "" {
		if config.GatewayTLS, err = loadAuthority(t.caPath); err != nil {
			return nil, err
		}
	}
	if t.directory != "" {
		if config.Cluster, err = cluster.Load(t.directory); err != nil {
			return nil, err
		}
	} else if len(config.GatewayURLs) == 0 {
		return t.runOnNewCluster(ctx, config)
	}
	return bench.Run(ctx, config)
}

// validate rejects flags that would silently have no effect.
func (t *benchTarget) validate() error {
	hasURLs := len(t.gateways.urls) > 0
	var problems []error
	if len(t.adminURLs) > 0 && !hasURLs {
		problems = append(problems, errors.New("--admin-urls requires --gateways with URLs"))
	}
	t.clusterFlags.VisitAll(func(flag *pflag.Flag) {
		isUsed := slices.Contains([]string{"max-context-tokens", "prefill-rate", "instant-prompts"}, flag.Name) ||
			t.directory == "" && (!hasURLs || slices.Contains([]string{"gateways", "block-size", "fake-layout", "token-rate", "tokens-per-step"}, flag.Name))
		if flag.Changed && !isUsed {
			problems = append(problems, fmt.Errorf("--%s configures a new cluster, but the target is a running one", flag.Name))
		}
	})
	return errors.Join(problems...)
}

func (t *benchTarget) runOnNewCluster(ctx context.Context, config bench.Config) (result *report.Report, err error) {
	options, err := t.cluster.buildOptions()
	if err != nil {
		return nil, err
	}
	if t.binaryPath != "" {
		options.Executable, err = findExecutable(t.binaryPath)
		if err != nil {
			return nil, fmt.Errorf("--binary: %w", err)
		}
	}
	if options.Directory, err = os.MkdirTemp("", "tandem-bench-"); err != nil {
		return nil, err
	}
	defer func() {
		if result != nil && !result.Summary.Passed && ctx.Err() == nil {
			fmt.Fprintln(config.Progress, "The members' logs are in", options.Directory)
		} else {
			os.RemoveAll(options.Directory)
		}
	}()
	if config.Workload.TenantCount > 1 && !t.clusterFlags.Changed("api-keys") {
		path := filepath.Join(options.Directory, "api-keys.txt")
		config.APIKeys, err = writeTenantKeys(path, config.Workload.TenantCount)
		if err != nil {
			return nil, err
		}
		options.GatewayArguments = append(options.GatewayArguments, "--api-keys="+path)
	}
	if config.Cluster, err = cluster.Start(ctx, options); err != nil {
		return nil, err
	}
	defer config.Cluster.Stop()
	fmt.Fprintln(config.Progress, "Started a cluster in", options.Directory)
	return bench.Run(ctx, config)
}

func findExecutable(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// writeTenantKeys creates a key file with a random key for each tenant.
func writeTenantKeys(path string, tenantCount int) (keys []string, err error) {
	var content []byte
	for index := range tenantCount {
		keys = append(keys, rand.Text()+rand.Text())
		content = fmt.Appendf(content, "%s tenant-%d\n", keys[index], index)
	}
	return keys, os.WriteFile(path, content, 0o600)
}

func loadAuthority(path string) (*tls.Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return &tls.Config{RootCAs: authorities}, nil
}
