package flags

import (
	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

// AddCapacityFlags adds the flags that "tandem node" and "tandem plan" share, with the values of config as their defaults.
func AddCapacityFlags(set *pflag.FlagSet, config *nodeconfig.Config) {
	set.IntVar(&config.MaxStreams, "max-streams", config.MaxStreams, "sessions that a node can generate at once, takeover reserve included")
	set.Float64Var(&config.LinkGbps, "link-gbps", config.LinkGbps, "link capacity in Gbit/s")
	set.Float64Var(&config.LinkShare, "link-share", config.LinkShare, "part of the link that replication may use, in each direction")
	set.DurationVar(&config.PauseLimit, "pause-limit", config.PauseLimit, "longest pause of a failover; a node backs only the turns that it could restore within it")
	set.IntVar(&config.BuddyCount, "buddies", config.BuddyCount, "buddies for each session, 1 or 2")
	set.IntVar(&config.ScatterWidth, "scatter-width", config.ScatterWidth, "largest number of nodes among which one node spreads its buddies")
}
