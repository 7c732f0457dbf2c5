package nodecmd

import (
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/cli/daemon"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

type options struct {
	member  daemon.MemberOptions
	session nodeconfig.Config
	rack    string
	memory  flags.Size

	cacheDirectory string
	cacheSize      flags.Size
}

func newDefaultOptions() *options {
	return &options{session: nodeconfig.NewDefaultConfig()}
}

func (o *options) addFlags(set *pflag.FlagSet) {
	o.member.AddFlags(set)
	config := &o.session
	set.StringVar(&o.rack, "rack", "", "failure domain; a session's buddy is on another rack (default: the host name)")
	flags.AddCapacityFlags(set, config)
	set.Var(&o.memory, "memory", "memory for blocks and logs, such as 4GiB (default: 3/4 of the cgroup's or machine's)")
	set.StringVar(&o.cacheDirectory, "cache-dir", "", "directory on a local disk for the blocks that are evicted from memory (default: they are recomputed)")
	set.Var(&o.cacheSize, "cache-size", "disk space of each node's cache, such as 500GiB (default: 8 times --memory, at most 3/4 of the free space)")
	set.Var((*flags.Size)(&config.RestoreRate), "restore-rate", "bytes a second that an engine with a cache of its own, such as vLLM, is assumed to import until it has shown a rate")
	set.Float64Var(&config.TokenRate, "token-rate", config.TokenRate, "tokens a second for each stream of the fake engine; 0 is unpaced")
	set.IntVar(&config.MaxContextTokens, "max-context-tokens", config.MaxContextTokens, "largest context of a session, input and output together")
	set.BoolVar(&config.HoldUntilCopied, "hold-until-copied", config.HoldUntilCopied, "after a failure, pause until the new buddy has every block")
	set.BoolVar(&config.LogOnlyStandbys, "log-only-standbys", config.LogOnlyStandbys, "keep no blocks as a standby, which halves replication but makes a second failure cost a rebuild")
	set.DurationVar(&config.SuspectTimeout, "suspect-timeout", config.SuspectTimeout, "silence after which a peer is replaced; 3/5 of it if a second node confirms")
	set.DurationVar(&config.EngineTimeout, "engine-timeout", config.EngineTimeout, "time without progress after which the engine counts as stuck, unless it declares its own")
	set.DurationVar(&config.CacheTimeout, "cache-timeout", config.CacheTimeout, "time for which the context of a request that is not stored stays cached")
	set.DurationVar(&config.AbandonTimeout, "abandon-timeout", config.AbandonTimeout, "time without a reader after which a turn is cancelled")
}

// applyMachineDefaults sets the defaults that depend on the machine.
func (o *options) applyMachineDefaults() (err error) {
	if o.rack == "" {
		if o.rack, err = os.Hostname(); err != nil {
			return fmt.Errorf("cannot read the host name, so --rack is required: %w", err)
		}
	}
	if o.memory == 0 {
		o.memory, err = flags.GetDefaultMemory()
	}
	return err
}
