package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// Values of Config.Workload.
const (
	// WorkloadSteady gives every session the configured lengths.
	WorkloadSteady = "steady"
	// WorkloadAgent uses them as the medians of heavy-tailed distributions.
	WorkloadAgent = "agent"
)

// Limits that keep one generator's memory bounded.
const (
	maxSessionCount = 2_000_000
	maxTokenCount   = 4 << 20
)

// Config describes a run. Its fields are the flags of "tandem bench".
type Config struct {
	GatewayURLs []string
	// AdminURLs lists the members whose metrics are reported.
	AdminURLs []string
	// Cluster replaces GatewayURLs and AdminURLs, and is required for faults.
	Cluster    *cluster.Cluster
	APIKeys    []string // one for each tenant
	GatewayTLS *tls.Config
	AdminTLS   *tls.Config
	// BlockSize and TokenRate apply only if no node's metrics state them.
	BlockSize        int
	TokenRate        float64
	MaxContextTokens int

	API          string
	Workload     string
	Models       []string
	StreamCount  int
	PromptTokens int
	MaxTokens    int
	TurnCount    int
	InputTokens  int
	ThinkTime    time.Duration
	Stagger      float64
	Skew         float64
	Seed         uint64
	IdleCount    int
	FloodCount   int
	FloodTokens  int
	ReplayCount  int

	StartRate      float64
	Warmup         time.Duration
	Duration       time.Duration
	StartAt, Until time.Time
	// WaitTimeout limits a ramp without progress, and the recovery from a fault.
	WaitTimeout time.Duration

	FaultKinds    []string
	FaultCount    int
	FaultInterval time.Duration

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
	requireChoice("api", slices.Sorted(maps.Keys(protocols)), c.API)
	requireChoice("workload", []string{WorkloadSteady, WorkloadAgent}, c.Workload)
	requireChoice("model", []string{fake.Model, fake.RandomModel}, c.Models...)
	requireChoice("fault", ListFaultKinds(), c.FaultKinds...)
	requireRange("streams", c.StreamCount, 1, maxSessionCount)
	requireRange("idle-sessions", c.IdleCount, 0, maxSessionCount)
	requireRange("flood", c.FloodCount, 0, maxSessionCount)
	requireRange("replay", c.ReplayCount, 0, max(c.StreamCount, 0))
	requireRange("prompt-tokens", c.PromptTokens, 1, maxTokenCount)
	requireRange("flood-tokens", c.FloodTokens, 1, maxTokenCount)
	requireRange("input-tokens", c.InputTokens, 0, maxTokenCount)
	requireRange("max-tokens", c.MaxTokens, 1, maxTokenCount)
	requireRange("turns", c.TurnCount, 1, maxTokenCount)
	requireRange("max-context-tokens", c.MaxContextTokens, 4, maxTokenCount)
	require(len(c.Models) > 0, "model must not be empty")
	require(c.BlockSize > 0 && c.BlockSize%16 == 0, "block-size %d must be a positive multiple of 16", c.BlockSize)
	require(c.StartRate > 0, "start-rate %v must be positive", c.StartRate)
	require(c.Stagger >= 0 && c.Stagger <= 1, "stagger %v must be from 0 to 1", c.Stagger)
	require(c.Skew >= 0, "skew %v must not be negative", c.Skew)
	require(c.Duration > 0, "duration %v must be positive", c.Duration)
	require(c.WaitTimeout > 0, "wait-timeout %v must be positive", c.WaitTimeout)
	require(min(c.ThinkTime, c.Warmup, c.FaultInterval, c.MaxPause) >= 0, "think-time, warmup, fault-interval and max-pause must not be negative")
	require(c.Until.IsZero() || c.Until.After(c.StartAt) && time.Until(c.Until) > 0, "until %s must be in the future and after start-at", c.Until.Format(time.RFC3339))
	require(c.FaultCount >= 0, "faults %d must not be negative", c.FaultCount)
	require(c.FaultCount <= 0 || len(c.FaultKinds) > 0, "faults %d requires --fault", c.FaultCount)
	require(c.API != APIChat || c.TurnCount == 1 && c.Workload == WorkloadSteady, "api %s has no turns, so it requires --workload %s and --turns 1", APIChat, WorkloadSteady)
	if c.API != APISession {
		require(!slices.Contains(c.Models, fake.RandomModel), "api %s carries no token IDs, so it cannot verify the model %s", c.API, fake.RandomModel)
		require(!c.AllowResume && c.ReplayCount == 0 && !slices.Contains(c.FaultKinds, faultGatewayKill),
			"allow-resume, replay and the fault %s require --api %s", faultGatewayKill, APISession)
	}
	return errors.Join(problems...)
}

func (c *Config) describeWorkload() string {
	description := fmt.Sprintf("--workload %s --api %s --model %s --streams %d --prompt-tokens %d --max-tokens %d --turns %d",
		c.Workload, c.API, strings.Join(c.Models, ","), c.StreamCount, c.PromptTokens, c.MaxTokens, c.TurnCount)
	if c.IdleCount > 0 {
		description += fmt.Sprintf(" --idle-sessions %d", c.IdleCount)
	}
	if c.FloodCount > 0 {
		description += fmt.Sprintf(" --flood %d --flood-tokens %d", c.FloodCount, c.FloodTokens)
	}
	return description + fmt.Sprintf(" --seed %d", c.Seed)
}
