// Command baselines runs two alternatives to Tandem as local clusters, for
// "tandem bench --dir" to measure.
//
// Both use Tandem's fake engine and block memory, step each node's streams in one
// batch, and send one message a step to a net/http gateway. The gateway keeps each
// session's tokens, and moves it to another node when its node's connection breaks.
// They differ in where that node gets the blocks: from Valkey, or from a new prefill.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

// settings holds the flags of the launcher and its members.
type settings struct {
	engine    fake.Config
	blockSize flags.Size
	memory    flags.Size
	tokenRate float64

	directory    string
	nodeCount    int
	gatewayCount int
	shardCount   int
	valkeyServer string

	listen        string
	adminListen   string
	valkeyAddress string
	nodeAddresses []string
}

func main() {
	s := &settings{blockSize: fake.DefaultBlockSize, memory: 64 << 30}
	root := &cobra.Command{Use: "baselines", Short: "Run an alternative to Tandem as a local cluster"}
	flags.ConfigureRoot(root)
	set := root.PersistentFlags()
	set.Var(&s.blockSize, "block-size", "bytes in a block")
	set.Var(&s.memory, "memory", "block memory of each node, touched only as it is used")
	set.Float64Var(&s.tokenRate, "token-rate", 40, "tokens a second for each stream")
	set.IntVar(&s.engine.TokensPerStep, "tokens-per-step", 1, "tokens that a stream gets at once, at the same mean rate")
	set.Float64Var(&s.engine.PrefillRate, "prefill-rate", fake.DefaultPrefillRate, "tokens a second that a node turns into blocks")
	set.BoolVar(&s.engine.InstantPrompts, "instant-prompts", false, "exempt prompts and inputs, but not replays, from --prefill-rate")
	set.StringVar(&s.directory, "dir", ".baseline", "`directory` for cluster.json and logs")
	set.IntVar(&s.nodeCount, "nodes", 4, "number of nodes")
	set.IntVar(&s.gatewayCount, "gateways", 1, "number of gateways")

	addCommand := func(name, summary string, run func(*cobra.Command) error) *cobra.Command {
		command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
		command.RunE = func(*cobra.Command, []string) error { return run(command) }
		root.AddCommand(command)
		return command
	}
	addCommand("replay", "Ship no blocks, and prefill again after a failure (a model of token replay)",
		func(command *cobra.Command) error { return runCluster(command.Context(), s, false) })
	valkey := addCommand("valkey", "Save tokens and blocks in a replicated Valkey before delivery",
		func(command *cobra.Command) error { return runCluster(command.Context(), s, true) })
	valkey.Flags().IntVar(&s.shardCount, "shards", 0, "number of Valkey primaries, each with one replica (default: one for 4 nodes)")
	valkey.Flags().StringVar(&s.valkeyServer, "valkey-server", "valkey-server", "`program` to run; redis-server works too")

	node := addCommand("node", "Run one node of a cluster", func(command *cobra.Command) error { return runNode(command.Context(), s) })
	node.Flags().StringVar(&s.valkeyAddress, "valkey", "", "`address` of the Valkey primary (default: save nothing)")
	gateway := addCommand("gateway", "Run one gateway of a cluster", func(*cobra.Command) error { return runGateway(s) })
	gateway.Flags().StringSliceVar(&s.nodeAddresses, "node-addresses", nil, "`addresses` of the nodes")
	for _, member := range []*cobra.Command{node, gateway} {
		member.Flags().StringVar(&s.listen, "listen", "127.0.0.1:0", "`address` to serve, without authentication")
		member.Flags().StringVar(&s.adminListen, "admin-listen", "127.0.0.1:0", "`address` for metrics and readiness")
	}
	if root.Execute() != nil {
		os.Exit(1)
	}
}
