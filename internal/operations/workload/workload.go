// Package workload describes the sessions that clients send. It does no I/O and reads
// no clock, so a load generator, a simulator and a test can run the same workload.
package workload

import "time"

// The names of the presets.
const (
	// Steady has short prompts and fixed lengths.
	Steady = "steady"
	// Dense has 150 streams a node, each with its own context of 100,000 tokens. Only
	// the blocks are scaled down.
	Dense = "dense"
	// Large has such contexts in full-size blocks: 21 GB a node with three copies.
	Large = "large"
	// Fast has 150 streams a node with 200,000 tokens each, at 150 tokens a second in steps of three. Its
	// blocks are scaled down from 890 bytes a token.
	Fast = "fast"
	// Hybrid has such contexts at 19 KB a token, with a window and 450 MB of recurrent state, on a link of 400 Gbit/s.
	Hybrid = "hybrid"
	// Agent has long conversations, which reach about 80,000 tokens by turn 30.
	Agent = "agent"
)

// Spec describes a population of sessions.
type Spec struct {
	Name string
	// IsHeavyTailed makes the lengths, TurnCount and ThinkTime the medians of
	// log-normal distributions, and varies SystemTokens by a third between tenants.
	IsHeavyTailed bool

	// SystemTokens is the length of the system prompt that a tenant's sessions share.
	SystemTokens int
	// PromptTokens is the first turn's input, which follows the system prompt.
	PromptTokens int
	// InputTokens is a later turn's input. 0 draws 3 to 6 for each output token.
	InputTokens int
	MaxTokens   int
	TurnCount   int
	// MaxContextTokens ends a session before a turn that would exceed it.
	MaxContextTokens int

	ThinkTime time.Duration
	// TimeScale multiplies every think time.
	TimeScale float64
	// BranchShare is the fraction of later turns that are branches or regenerations,
	// in equal parts.
	BranchShare float64

	TenantCount int
	// Skew is the Zipf exponent of the sessions over the tenants.
	Skew float64
}

// Preset is a named workload with the cluster that it is defined for. A setting
// outside Spec that is zero is left to the caller.
type Preset struct {
	Spec
	StreamsPerNode int
	// StartRate is the number of sessions that start each second.
	StartRate            float64
	NodeCount, RackCount int
	BlockSize            int
	// StateSize is that of the recurrent state, and selects the fake engine's hybrid layout.
	StateSize           int
	TokenRate, LinkGbps float64
	TokensPerStep       int
	// HasInstantPrompts exempts prompts from the prefill rate, to shorten the setup.
	HasInstantPrompts bool
}

// ListNames returns the names that FindPreset accepts.
func ListNames() []string { return []string{Steady, Dense, Large, Fast, Hybrid, Agent} }

// FindPreset returns the preset called name.
func FindPreset(name string) (preset Preset, found bool) {
	spec := Spec{Name: name, PromptTokens: 128, MaxTokens: 2400, TurnCount: 1, MaxContextTokens: 1 << 20, TimeScale: 1, TenantCount: 1}
	switch name {
	case Steady:
		return Preset{Spec: spec}, true
	case Dense:
		return Preset{Spec: withLongContext(spec, 100_000, 36_000), StreamsPerNode: 150, StartRate: 100, NodeCount: 16, RackCount: 8, BlockSize: 256, HasInstantPrompts: true}, true
	case Large:
		return Preset{Spec: withLongContext(spec, 100_000, 8000), StreamsPerNode: 17, BlockSize: 64 << 10, HasInstantPrompts: true}, true
	case Fast:
		return Preset{
			Spec: withLongContext(spec, 200_000, 36_000), StreamsPerNode: 150, StartRate: 50, NodeCount: 8, RackCount: 8,
			BlockSize: 256, TokenRate: 150, TokensPerStep: 3, HasInstantPrompts: true,
		}, true
	case Hybrid:
		return Preset{
			Spec: withLongContext(spec, 200_000, 36_000), StreamsPerNode: 1, BlockSize: 16 * 19_000, StateSize: 450_000_000,
			TokenRate: 150, TokensPerStep: 3, LinkGbps: 400, HasInstantPrompts: true,
		}, true
	case Agent:
		return Preset{StreamsPerNode: 4, Spec: Spec{
			Name: name, IsHeavyTailed: true,
			SystemTokens: 15_000, PromptTokens: 4096, InputTokens: 1100, MaxTokens: 200, TurnCount: 33, MaxContextTokens: spec.MaxContextTokens,
			ThinkTime: 5 * time.Second, TimeScale: 1, BranchShare: 0.06, TenantCount: 8, Skew: 1.2,
		}}, true
	}
	return Preset{}, false
}

// withLongContext returns sessions that generate what takes 90 minutes at 40 tokens a
// second, in turns of maxTokens, so that no new prompt disturbs a measurement.
func withLongContext(spec Spec, promptTokens, maxTokens int) Spec {
	spec.PromptTokens = promptTokens
	spec.InputTokens = 16
	spec.MaxTokens = maxTokens
	spec.TurnCount = 90 * 60 * 40 / maxTokens
	return spec
}
