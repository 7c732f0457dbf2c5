package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

func addLoadFlags(set *pflag.FlagSet) *bench.Config {
	steady, _ := workload.FindPreset(workload.Steady)
	c := &bench.Config{Workload: steady.Spec}
	set.StringVar(&c.Workload.Name, "workload", workload.Steady, "one of "+strings.Join(workload.ListNames(), ", ")+"; it changes the defaults of other flags")
	set.StringSliceVar(&c.APIs, "api", []string{bench.APISession}, "`APIs` over which the streams are divided: "+strings.Join(bench.ListAPIs(), ", "))
	set.StringSliceVar(&c.Models, "model", []string{fake.Model, fake.RandomModel}, "models from which each session draws; only fake with the other APIs")
	set.StringSliceVar(&c.OpeningGatewayURLs, "opening-gateways", nil, "`URLs` of gateways, of which a random one gets a short first turn of each conversation outside the session API")
	set.IntVar(&c.StreamCount, "streams", 64, "concurrent sessions")
	addSpecFlags(set, &c.Workload)
	set.Float64Var(&c.Stagger, "stagger", 0.5, "largest `fraction` by which the turns of the ramp are shortened, so that they do not end together")
	set.Uint64Var(&c.Seed, "seed", 0, "seed of the prompts, lengths and random faults (default: random)")
	set.IntVar(&c.IdleCount, "idle-sessions", 0, "extra sessions that stay idle, and are verified at the end")
	set.IntVar(&c.IdleTokens, "idle-tokens", 32, "tokens in an idle session's prompt; steady: --prompt-tokens")
	set.Float64Var(&c.UncheckedIdleShare, "unchecked-idle-share", 0, "`fraction` of the idle sessions that are left to expire, which shortens the end of a large run")
	set.IntVar(&c.FloodCount, "flood", 0, "concurrent long prompts beside the load")
	set.IntVar(&c.FloodTokens, "flood-tokens", 100_000, "tokens in each prompt of --flood")
	set.IntVar(&c.ReplayCount, "replay", 0, "streams to read again from their start at the end")
	set.Float64Var(&c.StartRate, "start-rate", 500, "largest number of new sessions a second")
	set.DurationVar(&c.Warmup, "warmup", time.Second, "time from the end of the ramp to the measurement")
	set.DurationVar(&c.Duration, "duration", 10*time.Second, "length of the measurement")
	addBoundaryFlags(set, c)
	set.DurationVar(&c.WaitTimeout, "wait-timeout", 2*time.Minute, "longest wait for progress in the ramp, or for the recovery from a fault")
	set.StringSliceVar(&c.FaultKinds, "fault", nil, "`kinds` of fault to inject in turn: "+strings.Join(bench.ListFaultKinds(), ", "))
	set.IntVar(&c.FaultCount, "faults", 0, "number of faults, which replaces --duration (default: as many as fit)")
	set.DurationVar(&c.Baseline, "baseline", 10*time.Second, "measured time before the first fault, with which each fault is compared")
	set.DurationVar(&c.FaultInterval, "fault-interval", time.Second, "time at full protection before each fault")
	set.DurationVar(&c.FaultDelay, "fault-delay", 2*time.Second, "time between the two crashes of successor-kill and double-kill")
	set.BoolVar(&c.AfterRejoin, "after-rejoin", false, "restart a node, empty, one --fault-interval before each fault")
	set.BoolVar(&c.WaitForStandbys, "wait-for-standbys", true, "wait for complete standbys before and after each fault; turn it off if memory or link cannot hold them")
	set.BoolVar(&c.AllowResume, "allow-resume", false, "pass even if streams have to resume on a new connection")
	set.BoolVar(&c.AllowRefusals, "allow-refusals", false, "start measuring while sessions are still queued or refused, to test overload")
	set.DurationVar(&c.MaxPause, "max-pause", 0, "fail after a longer gap between two tokens (default: no limit)")
	return c
}

// addBoundaryFlags adds the flags with which several processes measure the same period.
func addBoundaryFlags(set *pflag.FlagSet, c *bench.Config) {
	set.Func("start-at", "wall-clock `time` (RFC 3339 or Unix seconds) at which the measurement starts", newTimeParser(&c.StartAt))
	set.Func("until", "wall-clock `time` that replaces --duration", newTimeParser(&c.Until))
	set.BoolFunc("on-signal", "start the measurement at the first SIGUSR1, and end it at the second", func(value string) error {
		isEnabled, err := strconv.ParseBool(value)
		if isEnabled {
			signals := make(chan os.Signal, 2)
			signal.Notify(signals, syscall.SIGUSR1)
			c.Signals = signals
		}
		return err
	})
}

// addSpecFlags adds a flag for each setting of w, with its value as the default.
func addSpecFlags(set *pflag.FlagSet, w *workload.Spec) {
	set.IntVar(&w.PromptTokens, "prompt-tokens", w.PromptTokens, "tokens in a session's own prompt")
	set.IntVar(&w.SystemTokens, "system-tokens", w.SystemTokens, "tokens in the system prompt that a tenant's sessions share")
	set.IntVar(&w.MaxTokens, "max-tokens", w.MaxTokens, "output tokens of a turn")
	set.IntVar(&w.TurnCount, "turns", w.TurnCount, "turns of a session")
	set.IntVar(&w.InputTokens, "input-tokens", w.InputTokens, "input tokens of a later turn (default: 3 to 6 for each output token)")
	set.DurationVar(&w.ThinkTime, "think-time", w.ThinkTime, "idle time between turns")
	set.Float64Var(&w.TimeScale, "time-scale", w.TimeScale, "`factor` by which think times are multiplied")
	set.Float64Var(&w.BranchShare, "branch-share", w.BranchShare, "`fraction` of later turns that are branches or regenerations")
	set.IntVar(&w.TenantCount, "tenants", w.TenantCount, "number of tenants; with --api-key, one for each key")
	set.Float64Var(&w.Skew, "skew", w.Skew, "Zipf exponent of the load over gateways and tenants; 0 is even")
}

// completeLoadConfig applies the defaults that depend on other flags, and validates c.
func completeLoadConfig(c *bench.Config, set *pflag.FlagSet, target *benchTarget) error {
	c.Workload.Name = strings.ToLower(c.Workload.Name)
	for _, names := range [][]string{c.APIs, c.Models, c.FaultKinds} {
		for index, name := range trimValues(names) {
			names[index] = strings.ToLower(name)
		}
	}
	trimValues(c.OpeningGatewayURLs)
	applyPreset(c, set, target)
	c.BlockSize = int(*set.Lookup("block-size").Value.(*flags.Size))
	c.Layout = fake.Layout(set.Lookup("fake-layout").Value.String())
	var rateError, stepError, contextError, prefillError error
	c.TokenRate, rateError = set.GetFloat64("token-rate")
	c.TokensPerStep, stepError = set.GetInt("tokens-per-step")
	c.Workload.MaxContextTokens, contextError = set.GetInt("max-context-tokens")
	hasInstantPrompts, instantError := set.GetBool("instant-prompts")
	if !hasInstantPrompts {
		c.PrefillRate, prefillError = set.GetFloat64("prefill-rate")
	}
	return errors.Join(rateError, stepError, contextError, instantError, prefillError, c.Validate())
}

// applyPreset sets the flags that the user has not set. The first default of a flag wins.
func applyPreset(c *bench.Config, set *pflag.FlagSet, target *benchTarget) {
	preset, found := workload.FindPreset(c.Workload.Name)
	if !found {
		return // Config.Validate names the choices.
	}
	setDefault := func(applies bool, name string, value any) {
		if applies && !set.Changed(name) {
			_ = set.Set(name, fmt.Sprint(value)) // The defaults are valid.
		}
	}
	c.Workload.IsHeavyTailed = preset.IsHeavyTailed
	if !set.Changed("streams") {
		c.StreamsPerNode = preset.StreamsPerNode
	}
	setDefault(true, "seed", rand.Uint32())
	setDefault(preset.Name == workload.Steady, "idle-tokens", c.Workload.PromptTokens)
	setDefault(preset.Name == workload.Agent, "api", bench.APIChat+","+bench.APIResponsesHistory)
	// Some agent's input is always on its way to a standby.
	setDefault(preset.Name == workload.Agent, "wait-for-standbys", false)
	setDefault(!slices.Contains(c.APIs, bench.APISession), "model", fake.Model)
	setDefault(slices.Contains(c.APIs, bench.APISession), "branch-share", 0)
	setDefault(len(target.apiKeys) > 0, "tenants", len(target.apiKeys))
	setDefault(preset.StartRate > 0, "start-rate", preset.StartRate)
	// Copying a node's 20 GB takes three minutes at the default link budget.
	setDefault(preset.Name == workload.Large, "wait-timeout", 10*time.Minute)
	setDefault(preset.NodeCount > 0, "nodes", preset.NodeCount)
	setDefault(preset.RackCount > 0, "racks", preset.RackCount)
	setDefault(preset.BlockSize > 0, "block-size", preset.BlockSize)
	setDefault(preset.StateSize > 0, "fake-layout", fake.LayoutHybrid)
	setDefault(preset.StateSize > 0, "fake-state-size", preset.StateSize)
	setDefault(preset.TokenRate > 0, "token-rate", preset.TokenRate)
	setDefault(preset.TokensPerStep > 0, "tokens-per-step", preset.TokensPerStep)
	setDefault(preset.LinkGbps > 0, "link-gbps", preset.LinkGbps)
	setDefault(preset.HasInstantPrompts, "instant-prompts", true)
	defaults := pflag.NewFlagSet("preset", pflag.ContinueOnError)
	addSpecFlags(defaults, &preset.Spec)
	defaults.VisitAll(func(flag *pflag.Flag) { setDefault(true, flag.Name, flag.DefValue) })
}

func newTimeParser(target *time.Time) func(string) error {
	return func(text string) error {
		if seconds, err := strconv.ParseUint(text, 10, 33); err == nil {
			*target = time.Unix(int64(seconds), 0)
		} else if *target, err = time.Parse(time.RFC3339, text); err != nil {
			return errors.New("expected Unix seconds or a time such as 2030-01-31T12:00:00Z")
		}
		return nil
	}
}

func trimValues(values []string) []string {
	for index, value := range values {
		values[index] = strings.TrimSpace(value)
	}
	return values
}

// countOrURLs extends an integer flag to accept a list of URLs instead.
type countOrURLs struct {
	pflag.Value
	urls []string
}

func (v *countOrURLs) Set(text string) error {
	if _, err := strconv.Atoi(text); err == nil {
		return v.Value.Set(text)
	}
	urls := strings.Fields(strings.ReplaceAll(text, ",", " "))
	if len(urls) == 0 {
		return errors.New("expected a number or a list of URLs")
	}
	v.urls = append(v.urls, urls...)
	return nil
}
