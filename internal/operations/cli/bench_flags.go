package cli

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

// agentDefaults replace the defaults of unset flags under --workload agent.
var agentDefaults = map[string]string{"prompt-tokens": "4096", "max-tokens": "200", "turns": "24", "think-time": "1s"}

func addLoadFlags(set *pflag.FlagSet) *bench.Config {
	c := new(bench.Config)
	set.StringVar(&c.Workload, "workload", bench.WorkloadSteady, "steady (fixed lengths) or agent (lengths are the medians of heavy-tailed distributions)")
	set.StringVar(&c.API, "api", bench.APISession, "session, chat or responses")
	set.StringSliceVar(&c.Models, "model", []string{fake.Model, fake.RandomModel}, "models from which each session draws; only fake with the other APIs")
	set.IntVar(&c.StreamCount, "streams", 64, "concurrent sessions")
	set.IntVar(&c.PromptTokens, "prompt-tokens", 128, "tokens in a session's prompt")
	set.IntVar(&c.MaxTokens, "max-tokens", 2400, "output tokens of a turn")
	set.IntVar(&c.TurnCount, "turns", 1, "turns of a session")
	set.IntVar(&c.InputTokens, "input-tokens", 0, "input tokens of a later turn (default: 3 to 6 for each output token)")
	set.DurationVar(&c.ThinkTime, "think-time", 0, "idle time between turns")
	set.Float64Var(&c.Stagger, "stagger", 0.5, "largest `fraction` by which the turns of the ramp are shortened, so that they do not end together")
	set.Float64Var(&c.Skew, "skew", 0, "Zipf exponent of the load over gateways and API keys; 0 is even")
	set.Uint64Var(&c.Seed, "seed", 0, "seed of the prompts, lengths and random faults (default: random)")
	set.IntVar(&c.IdleCount, "idle-sessions", 0, "extra sessions that stay idle, and are verified at the end")
	set.IntVar(&c.FloodCount, "flood", 0, "concurrent long prompts beside the load")
	set.IntVar(&c.FloodTokens, "flood-tokens", 100_000, "tokens in each prompt of --flood")
	set.IntVar(&c.ReplayCount, "replay", 0, "streams to read again from their start at the end")
	set.Float64Var(&c.StartRate, "start-rate", 500, "largest number of new sessions a second")
	set.DurationVar(&c.Warmup, "warmup", time.Second, "time from the end of the ramp to the measurement")
	set.DurationVar(&c.Duration, "duration", 10*time.Second, "length of the measurement")
	set.Func("start-at", "wall-clock `time` (RFC 3339 or Unix seconds) that replaces --warmup", newTimeParser(&c.StartAt))
	set.Func("until", "wall-clock `time` that replaces --duration", newTimeParser(&c.Until))
	set.DurationVar(&c.WaitTimeout, "wait-timeout", 2*time.Minute, "longest wait for progress in the ramp, or for the recovery from a fault")
	set.StringSliceVar(&c.FaultKinds, "fault", nil, "`kinds` of fault to inject in turn: "+strings.Join(bench.ListFaultKinds(), ", "))
	set.IntVar(&c.FaultCount, "faults", 0, "number of faults, which replaces --duration (default: as many as fit)")
	set.DurationVar(&c.FaultInterval, "fault-interval", time.Second, "time at full protection before each fault")
	set.BoolVar(&c.AllowResume, "allow-resume", false, "pass even if streams have to resume on a new connection")
	set.BoolVar(&c.AllowRefusals, "allow-refusals", false, "start measuring while sessions are still being refused, to test overload")
	set.DurationVar(&c.MaxPause, "max-pause", 0, "fail after a longer gap between two tokens (default: no limit)")
	for name, value := range agentDefaults {
		set.Lookup(name).Usage += "; agent: " + value
	}
	return c
}

// completeLoadConfig applies the defaults that depend on other flags, and validates c.
func completeLoadConfig(c *bench.Config, set *pflag.FlagSet) error {
	c.Workload, c.API = strings.ToLower(c.Workload), strings.ToLower(c.API)
	for _, names := range [][]string{c.Models, c.FaultKinds} {
		for index, name := range trimValues(names) {
			names[index] = strings.ToLower(name)
		}
	}
	for name, value := range agentDefaults {
		if c.Workload == bench.WorkloadAgent && !set.Changed(name) {
			_ = set.Set(name, value) // The defaults are valid.
		}
	}
	if c.API != bench.APISession && !set.Changed("model") {
		c.Models = []string{fake.Model}
	}
	if !set.Changed("seed") {
		c.Seed = uint64(rand.Uint32())
	}
	var rateError, contextError error
	c.BlockSize = int(*set.Lookup("block-size").Value.(*flags.Size))
	c.TokenRate, rateError = set.GetFloat64("token-rate")
	c.MaxContextTokens, contextError = set.GetInt("max-context-tokens")
	return errors.Join(rateError, contextError, c.Validate())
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
