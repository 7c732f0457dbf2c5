package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// Limits that keep one generator's memory bounded.
const (
	maxSessionCount = 2_000_000
	maxTenantCount  = 10_000
	maxTokenCount   = 4 << 20
)

// Config describes a run. Its fields are the flags of "tandem bench".
type Config struct {
	GatewayURLs []string
	// OpeningGatewayURLs, if set, get a short first turn of each conversation outside the session API.
	OpeningGatewayURLs []string
	// AdminURLs lists the members whose metrics are reported.
	AdminURLs []string
	// Cluster replaces GatewayURLs and AdminURLs, and is required for faults.
	Cluster    *cluster.Cluster
	APIKeys    []string // one for each tenant
	GatewayTLS *tls.Config
	AdminTLS   *tls.Config
	// BlockSize, Layout, TokenRate and TokensPerStep apply only if no node's metrics state them.
	BlockSize     int
	Layout        fake.Layout
	TokenRate     float64
	TokensPerStep int
	// PrefillRate is the nodes' rate for inputs in tokens a second, or 0 if it has no limit.
	PrefillRate float64

	Workload workload.Spec
	// APIs are assigned to the streams in turn.
	APIs        []string
	Models      []string
	StreamCount int
	// StreamsPerNode, if positive, replaces StreamCount on a local cluster.
	StreamsPerNode int
	Stagger        float64
	Seed           uint64
	IdleCount      int
	IdleTokens     int
	// UncheckedIdleShare is the fraction of the idle sessions that are neither continued nor deleted.
	UncheckedIdleShare float64
	FloodCount         int
	FloodTokens        int
	ReplayCount        int

	StartRate      float64
	Warmup         time.Duration
	Duration       time.Duration
	StartAt, Until time.Time
	// Signals, if not nil, replaces the times above: one value starts the measurement, and the next ends it.
	Signals <-chan os.Signal
	// WaitTimeout limits a ramp without progress, and the recovery from a fault.
	WaitTimeout time.Duration

	FaultKinds    []string
	FaultCount    int
	FaultInterval time.Duration
	// Baseline is the measured time before the first fault.
	Baseline time.Duration
	// FaultDelay is the time between the two crashes of one fault.
	FaultDelay time.Duration
	// AfterRejoin restarts a node FaultInterval before each fault.
	AfterRejoin bool
	// WaitForStandbys makes a recovery include the standbys' blocks.
	WaitForStandbys bool

	AllowResume   bool
	AllowRefusals bool
	MaxPause      time.Duration

	// Progress receives a line for each second and each fault.
	Progress io.Writer
}

// Validate reports every invalid setting of the load by its flag name. It ignores
// the target, so it can run before a cluster is started.
func (c *Config) Validate() error {
	var problems []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	requireRange := func(name string, value, minimum, maximum int) {
		require(value >= minimum && value <= maximum, "%s %d must be from %d to %d", name, value, minimum, maximum)
	}
	requireChoice := func(name string, choices []string, values ...string) {
		for _, value := range values {
			require(slices.Contains(choices, value), "%s %q must be one of %s", name, value, strings.Join(choices, ", "))
		}
	}
	w := &c.Workload
	requireChoice("api", ListAPIs(), c.APIs...)
	requireChoice("workload", workload.ListNames(), w.Name)
	requireChoice("model", []string{fake.Model, fake.RandomModel}, c.Models...)
	requireChoice("fault", ListFaultKinds(), c.FaultKinds...)
	requireRange("streams", c.StreamCount, 1, maxSessionCount)
	requireRange("idle-sessions", c.IdleCount, 0, maxSessionCount)
	requireRange("flood", c.FloodCount, 0, maxSessionCount)
	requireRange("replay", c.ReplayCount, 0, max(c.StreamCount, 0))
	requireRange("prompt-tokens", w.PromptTokens, 1, maxTokenCount)
	requireRange("flood-tokens", c.FloodTokens, 1, maxTokenCount)
	requireRange("input-tokens", w.InputTokens, 0, maxTokenCount)
	requireRange("max-tokens", w.MaxTokens, 1, maxTokenCount)
	requireRange("turns", w.TurnCount, 1, maxTokenCount)
	requireRange("max-context-tokens", w.MaxContextTokens, 4, maxTokenCount)
	requireRange("idle-tokens", c.IdleTokens, 1, maxTokenCount)
	requireRange("system-tokens", w.SystemTokens, 0, w.MaxContextTokens/2)
	requireRange("tenants", w.TenantCount, 1, maxTenantCount)
	require(w.BranchShare >= 0 && w.BranchShare <= 1, "branch-share %v must be from 0 to 1", w.BranchShare)
	require(w.TimeScale >= 0, "time-scale %v must not be negative", w.TimeScale)
	require(len(c.APIs) > 0, "api must not be empty")
	require(len(c.Models) > 0, "model must not be empty")
	require(c.BlockSize > 0 && c.BlockSize%16 == 0, "block-size %d must be a positive multiple of 16", c.BlockSize)
	require(c.StartRate > 0, "start-rate %v must be positive", c.StartRate)
	require(c.Stagger >= 0 && c.Stagger <= 1, "stagger %v must be from 0 to 1", c.Stagger)
	require(c.UncheckedIdleShare >= 0 && c.UncheckedIdleShare <= 1, "unchecked-idle-share %v must be from 0 to 1", c.UncheckedIdleShare)
	require(w.Skew >= 0, "skew %v must not be negative", w.Skew)
	require(c.Duration > 0, "duration %v must be positive", c.Duration)
	require(c.WaitTimeout > 0, "wait-timeout %v must be positive", c.WaitTimeout)
	require(min(w.ThinkTime, c.Warmup, c.Baseline, c.FaultInterval, c.FaultDelay, c.MaxPause) >= 0, "think-time, warmup, baseline, fault-interval, fault-delay and max-pause must not be negative")
	require(c.Until.IsZero() || c.Until.After(c.StartAt) && time.Until(c.Until) > 0, "until %s must be in the future and after start-at", c.Until.Format(time.RFC3339))
	require(c.FaultCount >= 0, "faults %d must not be negative", c.FaultCount)
	require(c.FaultCount <= 0 || len(c.FaultKinds) > 0, "faults %d requires --fault", c.FaultCount)
	require(w.BranchShare == 0 || !slices.Contains(c.APIs, APISession), "api %s cannot branch, so it requires --branch-share 0", APISession)
	if !c.usesOnlySessionAPI() {
		require(!slices.Contains(c.Models, fake.RandomModel) || slices.Contains(c.APIs, APISession), "api %s carries no token IDs, so it cannot verify the model %s", strings.Join(c.APIs, ","), fake.RandomModel)
		require(!c.AllowResume && c.ReplayCount == 0 && !slices.Contains(c.FaultKinds, faultGatewayKill),
			"allow-resume, replay and the fault %s require --api %s", faultGatewayKill, APISession)
	}
	return errors.Join(problems...)
}

func (c *Config) usesOnlySessionAPI() bool { return slices.Equal(c.APIs, []string{APISession}) }

func (c *Config) describeWorkload() string {
	w := &c.Workload
	description := fmt.Sprintf("--workload %s --api %s --model %s --streams %d --prompt-tokens %d --max-tokens %d --turns %d",
		w.Name, strings.Join(c.APIs, ","), strings.Join(c.Models, ","), c.StreamCount, w.PromptTokens, w.MaxTokens, w.TurnCount)
	if w.TurnCount > 1 {
		description += fmt.Sprintf(" --input-tokens %d --think-time %v --time-scale %g --branch-share %g", w.InputTokens, w.ThinkTime, w.TimeScale, w.BranchShare)
	}
	if w.SystemTokens > 0 {
		description += fmt.Sprintf(" --system-tokens %d --tenants %d --skew %g", w.SystemTokens, w.TenantCount, w.Skew)
	}
	if c.AfterRejoin {
		description += " --after-rejoin"
	}
	if c.IdleCount > 0 {
		description += fmt.Sprintf(" --idle-sessions %d", c.IdleCount)
	}
	if c.FloodCount > 0 {
		description += fmt.Sprintf(" --flood %d --flood-tokens %d", c.FloodCount, c.FloodTokens)
	}
	return description + fmt.Sprintf(" --block-size %d --seed %d", c.BlockSize, c.Seed)
}
