package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/operations/sizing"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// limitAdvice names the flags that raise each limit.
var limitAdvice = map[wire.Resource]string{
	wire.ResourceSlots:       "raise --max-streams",
	wire.ResourceMemory:      "raise --memory",
	wire.ResourceLogMemory:   "raise --memory",
	wire.ResourceLink:        "raise --link-gbps or --link-share, or use --protection log",
	wire.ResourceEngineCache: "more racks need a smaller takeover reserve",
	wire.ResourceRestore:     "add racks, or raise --pause-limit or --scatter-width",
}

func newPlanCommand() *cobra.Command {
	config, protection, isJSON := sizing.Config{Node: nodeconfig.NewDefaultConfig()}, wire.ProtectionFull, false
	command := &cobra.Command{
		Use:   "plan",
		Short: "Compute the streams, memory, link and pause of a cluster",
		Long: `Compute how many streams each node of an evenly loaded cell admits, what they need, and
how long they wait. It runs the nodes' own admission code, and contacts no cluster.

Sum the model's sizes over its layers and distinct shards. A layer with full attention has
2 x KV heads x head size x bytes a value for each token.`,
		Example: `  tandem plan --token-size 128KiB --context-tokens 100000 --prefill-rate 12000 \
    --engine-cache-tokens 900000 --link-gbps 400
  tandem plan --token-size 19000 --state-size 450000000 --block-tokens 1152 \
    --context-tokens 200000 --prefill-rate 20000 --token-rate 150 --link-gbps 400`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.IsLogOnly = protection == wire.ProtectionLog
			if !command.Flags().Changed("racks") {
				config.RackCount = min(config.RackCount, max(config.NodeCount, 0))
			}
			plan, err := sizing.ComputePlan(&config)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(plan)
			}
			return printPlan(command.OutOrStdout(), &config, &plan)
		},
	}
	set := command.Flags()
	set.SortFlags = false
	addPlanFlags(set, &config)
	set.Var(&protection, "protection", "what other nodes keep of a session")
	set.BoolVar(&isJSON, "json", false, "print JSON")
	for _, name := range []string{"token-size", "context-tokens", "prefill-rate"} {
		_ = command.MarkFlagRequired(name) // The flags exist.
	}
	return command
}

func addPlanFlags(set *pflag.FlagSet, config *sizing.Config) {
	model, node := &config.Model, &config.Node
	set.Var((*flags.Size)(&model.TokenBytes), "token-size", "cache bytes of one token in the layers with full attention (required)")
	set.IntVar(&model.BlockTokens, "block-tokens", 64, "tokens in a block of the engine's cache")
	set.Var((*flags.Size)(&model.WindowTokenBytes), "window-token-size", "cache bytes of one token in the layers with a sliding window")
	set.IntVar(&model.WindowTokens, "window-tokens", 0, "tokens in that window")
	set.Var((*flags.Size)(&model.StateBytes), "state-size", "bytes of one sequence's recurrent state")
	set.IntVar(&config.ContextTokens, "context-tokens", 0, "tokens in a context at the start of its turn (required)")
	set.IntVar(&config.OutputTokens, "output-tokens", nodeconfig.GrowthHorizon, "further tokens that a turn reserves")
	set.Float64Var(&node.TokenRate, "token-rate", node.TokenRate, "tokens a second of one stream")
	set.Float64Var(&config.PrefillRate, "prefill-rate", 0, "tokens a second that a node's engine prefills in such a context (required)")
	set.Var((*flags.Size)(&node.RestoreRate), "restore-rate", "bytes a second that it imports from host memory")
	set.IntVar(&config.CacheTokens, "engine-cache-tokens", 0, "tokens that its own cache holds (default: no limit)")
	set.IntVar(&config.NodeCount, "nodes", 16, "number of nodes in the cell")
	set.IntVar(&config.RackCount, "racks", 8, "number of racks, at most one for each node")
	set.Var((*flags.Size)(&node.MemoryBytes), "memory", "host memory of a node for blocks and logs (default: as much as is needed)")
	flags.AddCapacityFlags(set, node)
}

func printPlan(output io.Writer, config *sizing.Config, plan *sizing.Plan) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(label, format string, arguments ...any) {
		printField(table, label, fmt.Sprintf(format, arguments...))
	}
	formatSize := func(byteCount int64) string { return units.BytesSize(float64(byteCount)) }
	printRow("Streams a node", "%d, and %d in the cell", plan.Streams, plan.Streams*config.NodeCount)
	printRow("Limit", "%s: %s", plan.Limit, limitAdvice[plan.Limit])
	if plan.Streams == 0 {
		return table.Flush()
	}
	printRow("Memory", "%s, or %s with complete standbys", formatSize(plan.MemoryBytes), formatSize(plan.StandbyMemoryBytes))
	printRow("Link", "%s/s for blocks, of a budget of %s/s", formatSize(plan.LinkBytesPerSecond), formatSize(plan.LinkBudgetBytesPerSecond))
	if plan.SnapshotTokens > 0 {
		printRow("Snapshots", "every %d tokens", plan.SnapshotTokens)
	}
	printRow("First token", "%.1f s without a cached prefix; the prefill alone takes %.1f s", plan.FirstTokenSeconds, plan.PrefillSeconds)
	printRow("Takeover", "%d from one rack", plan.InheritedStreams)
	printRow("Pause", "%.2f s after a crash, and at most %.2f s", plan.RestoreSeconds, plan.MaxPauseSeconds)
	return table.Flush()
}
