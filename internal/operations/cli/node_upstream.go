package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/llamaserver"
	"github.com/caldera-inference/tandem/internal/upstream/sglang"
	"github.com/caldera-inference/tandem/internal/upstream/vllm"
)

// upstreamDrivers is the upstream.Config.Drivers of a node.
var upstreamDrivers = map[string]func(*upstream.Client) upstream.Driver{
	"llamacpp": llamaserver.New,
	"sglang":   sglang.New,
	"vllm":     vllm.New,
}

func addUpstreamFlags(set *pflag.FlagSet, config *upstream.Config) {
	set.Var(new(flags.List), "upstream", "URL of a running inference server to protect, in place of the fake engine")
	set.Var((*flags.Path)(&config.KeyPath), "upstream-key-file", "file with the API key of the --upstream server")
	set.Var((*flags.Path)(&config.AuthorityPath), "upstream-ca", "PEM file with the authorities of the --upstream server's certificate (default: the system's)")
	set.BoolVar(&config.SharesCache, "upstream-shared-cache", false, "let requests with an API key or a cache_salt use llama-server's one prompt cache, whose timing reveals other tenants' prompts")
	set.DurationVar(&config.SilenceTimeout, "upstream-timeout", upstream.DefaultSilenceTimeout, "time without output or a reply to a health check after which the --upstream server has failed")
}

func listUpstreams(set *pflag.FlagSet) []string { return *set.Lookup("upstream").Value.(*flags.List) }

func (s *engineSettings) openUpstream(ctx context.Context) (engine.Engine, error) {
	urls := listUpstreams(s.set)
	if len(urls) > 1 {
		return nil, fmt.Errorf("--upstream has %d URLs, but a node drives one server; run a node for each", len(urls))
	}
	config := s.upstream
	config.URL, config.Drivers = urls[0], upstreamDrivers
	config.Logger = slog.New(slog.NewJSONHandler(os.Stderr, nil))
	if s.set.Changed("engine-timeout") {
		config.ProgressTimeout, _ = s.set.GetDuration("engine-timeout")
	}
	instance, err := upstream.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	// Further turns then wait in the gateway's queue. A node needs one slot for a turn, and one for a takeover.
	if streams := s.set.Lookup("max-streams"); streams != nil && !streams.Changed && instance.GetSlotCount() > 0 {
		err = streams.Value.Set(strconv.Itoa(max(instance.GetSlotCount(), 2)))
	}
	return instance, err
}
