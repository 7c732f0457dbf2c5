// Package sizing computes what a cluster can serve. It gives equal turns to the admission.Ledger of one node
// of an evenly loaded cluster, until that refuses one.
package sizing

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Limits that keep the computation short and free of overflows.
const (
	maxNodeCount, maxStreamCount = 10_000, 100_000
	maxTokenBytes                = 16 << 20
	unlimitedMemory              = 1 << 55
)

// Model describes an engine's cache for one sequence, summed over its distinct shards.
type Model struct {
	// TokenBytes is that of the layers with full attention, whose blocks have BlockTokens.
	TokenBytes  int64
	BlockTokens int
	// WindowTokenBytes is that of the layers that keep only the last WindowTokens.
	WindowTokenBytes int64
	WindowTokens     int
	// StateBytes is the size of the recurrent state.
	StateBytes int64
}

// Config holds the flags of "tandem plan".
type Config struct {
	Model Model
	// Node lacks Self and Engine. Its TokenRate is that of one stream, and a MemoryBytes of 0 is no limit.
	Node nodeconfig.Config
	// CacheTokens is engine.Info.CacheTokens, and PrefillRate the tokens a second at the end of a context.
	CacheTokens int
	PrefillRate float64
	// RackCount of 0 gives each node its own.
	NodeCount, RackCount        int
	ContextTokens, OutputTokens int
	IsLogOnly                   bool
}

// Plan describes one node at its highest load.
type Plan struct {
	Streams int `json:"streams"`
	// Limit is the resource that one more stream would exhaust.
	Limit wire.Resource `json:"limit"`
	// MemoryBytes is the least --memory, and StandbyMemoryBytes that with which standbys have their blocks too.
	MemoryBytes        int64 `json:"memory_bytes"`
	StandbyMemoryBytes int64 `json:"standby_memory_bytes"`
	// LinkBytesPerSecond is what the streams send to their buddies, of LinkBudgetBytesPerSecond.
	LinkBytesPerSecond       int64 `json:"link_bytes_per_second"`
	LinkBudgetBytesPerSecond int64 `json:"link_budget_bytes_per_second"`
	// LagTokens is the permitted lag, and SnapshotTokens the spacing of snapshots or 0.
	LagTokens      int `json:"lag_tokens"`
	SnapshotTokens int `json:"snapshot_tokens"`
	// FirstTokenSeconds is for a context that nothing has cached, and includes PrefillSeconds.
	FirstTokenSeconds float64 `json:"first_token_seconds"`
	PrefillSeconds    float64 `json:"prefill_seconds"`
	// A node takes over InheritedStreams from a rack. That takes RestoreSeconds if their copies
	// have kept up, and with the slowest detection and the whole lag MaxPauseSeconds.
	InheritedStreams int     `json:"inherited_streams"`
	RestoreSeconds   float64 `json:"restore_seconds"`
	MaxPauseSeconds  float64 `json:"max_pause_seconds"`
}

// validate names the flags that are out of range, apart from those of Node.
func (c *Config) validate() error {
	var problems []error
	requireRange := func(name string, value, minimum, maximum float64) {
		if isValid := value >= minimum && value <= maximum; !isValid {
			problems = append(problems, fmt.Errorf("%s %v must be from %.0f to %.0f", name, value, minimum, maximum))
		}
	}
	m := &c.Model
	requireRange("token-size", float64(m.TokenBytes), 1, maxTokenBytes)
	requireRange("block-tokens", float64(m.BlockTokens), 1, cachelayout.MaxRestoreInterval)
	requireRange("window-token-size", float64(m.WindowTokenBytes), 0, maxTokenBytes)
	requireRange("window-tokens", float64(m.WindowTokens), 0, float64(c.Node.MaxContextTokens))
	requireRange("state-size", float64(m.StateBytes), 0, cachelayout.MaxObjectSize)
	requireRange("context-tokens", float64(c.ContextTokens), 1, float64(c.Node.MaxContextTokens))
	requireRange("output-tokens", float64(c.OutputTokens), 1, float64(c.Node.MaxContextTokens))
	requireRange("engine-cache-tokens", float64(c.CacheTokens), 0, 1<<40)
	requireRange("prefill-rate", c.PrefillRate, 1, 1e9)
	requireRange("token-rate", c.Node.TokenRate, 1, 1e6)
	requireRange("max-streams", float64(c.Node.MaxStreams), 1, maxStreamCount)
	requireRange("nodes", float64(c.NodeCount), float64(1+c.Node.BuddyCount), maxNodeCount)
	requireRange("racks", float64(c.RackCount), 0, float64(c.NodeCount))
	if (m.WindowTokens == 0) != (m.WindowTokenBytes == 0) {
		problems = append(problems, errors.New("window-tokens and window-token-size must be set together"))
	}
	if c.CacheTokens > 0 && c.CacheTokens <= c.ContextTokens {
		problems = append(problems, fmt.Errorf("engine-cache-tokens %d must exceed context-tokens %d", c.CacheTokens, c.ContextTokens))
	}
	return errors.Join(problems...)
}

func (m *Model) listGroups() []cachelayout.Group {
	groups := []cachelayout.Group{{ObjectSize: int(m.TokenBytes) * m.BlockTokens, TokensPerObject: m.BlockTokens}}
	if m.WindowTokens > 0 {
		groups = append(groups, cachelayout.Group{
			ObjectSize: int(m.WindowTokenBytes) * m.BlockTokens, TokensPerObject: m.BlockTokens,
			Retention: cachelayout.RetainWindow, WindowObjects: (m.WindowTokens + m.BlockTokens - 1) / m.BlockTokens,
		})
	}
	if m.StateBytes > 0 {
		groups = append(groups, cachelayout.Group{ObjectSize: int(m.StateBytes), TokensPerObject: m.BlockTokens, Retention: cachelayout.RetainLast})
	}
	return groups
}

// buildNode returns the settings and the peers of a node on the smallest rack, which takes over the most.
func (c *Config) buildNode() (*nodeconfig.Settings, placement.PeerSet, error) {
	members, config, groups := make([]*wire.Member, c.NodeCount), c.Node, c.Model.listGroups()
	rackCount := cmp.Or(c.RackCount, c.NodeCount)
	for index := range members {
		members[index] = &wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindNode, Name: fmt.Sprint("node-", index), Rack: fmt.Sprint(index % rackCount)}
	}
	config.Self, config.MemoryBytes = *members[rackCount-1], cmp.Or(config.MemoryBytes, unlimitedMemory)
	config.Engine = engine.Info{
		Models: []string{"model"}, Fingerprint: "model", CacheTokens: c.CacheTokens,
		Groups: groups, BlockSize: groups[0].ObjectSize, TokensPerBlock: groups[0].TokensPerObject,
	}
	if err := config.Validate(); err != nil {
		return nil, placement.PeerSet{}, err
	}
	return nodeconfig.NewSettings(config), placement.SelectPeerSet(&config.Self, members, config.ScatterWidth), nil
}

// ComputePlan returns the Plan for config, or an error that names its invalid flags.
func ComputePlan(config *Config) (Plan, error) {
	if err := config.validate(); err != nil {
		return Plan{}, err
	}
	settings, peers, err := config.buildNode()
	if err != nil {
		return Plan{}, err
	}
	n := newNode(config, settings, &peers)
	plan := n.describeLoad()
	for {
		if plan.Limit = n.addStream(); plan.Limit != "" {
			return plan, nil
		}
		plan = n.describeLoad()
	}
}

// describeLoad returns the Plan for the node's present streams, without its Limit.
func (n *node) describeLoad() Plan {
	settings, contextTokens := n.settings, n.config.ContextTokens
	plan := Plan{
		Streams: n.ledger.GetTotals().Owned.Streams, InheritedStreams: n.ledger.CountInheritable(), LinkBudgetBytesPerSecond: int64(settings.GetLinkBudget()),
		PrefillSeconds: n.rates.GetPrefillDuration(contextTokens).Seconds(),
	}
	plan.MemoryBytes = int64(math.Ceil(float64(n.ledger.GetReservedBytes()) * float64(settings.MemoryBytes) / float64(max(n.ledger.GetMemoryLimit(), 1))))
	plan.StandbyMemoryBytes, plan.FirstTokenSeconds = plan.MemoryBytes, plan.PrefillSeconds
	if n.config.IsLogOnly {
		plan.RestoreSeconds = float64(plan.InheritedStreams) * plan.PrefillSeconds
		plan.MaxPauseSeconds = (restorelimit.TakeoverDuration + restorelimit.RebuildDelay).Seconds() + plan.RestoreSeconds
		return plan
	}
	plan.StandbyMemoryBytes = max(plan.MemoryBytes, int64(3*plan.Streams)*(n.contextBytes+n.owned.GrowthBytes+n.owned.LogBytes))
	turn := n.describeTurn()
	plan.LagTokens = settings.Restore.ComputeEvenLag(turn, max(plan.InheritedStreams, 1))
	spacing := settings.GetRestoreInterval()
	if settings.HasSnapshots() {
		spacing = settings.Restore.GetSnapshotSpacing(plan.LagTokens)
		plan.SnapshotTokens = spacing
	}
	plan.LinkBytesPerSecond = int64(float64(plan.Streams*settings.BuddyCount) * settings.TokenRate * settings.GetCopiedBytesPerToken(spacing))
	// The prompt's copy gets what the streams leave, and its first snapshot is that of its end.
	copiedBytes := settings.GetContextBytes(contextTokens)
	if !settings.HasSnapshots() || contextTokens <= plan.LagTokens {
		copiedBytes = settings.GetContextBytes(max(contextTokens-plan.LagTokens, 0))
	}
	freeRate := max(settings.Budget.Rate-float64(plan.LinkBytesPerSecond), settings.Budget.Rate/10, 1)
	plan.FirstTokenSeconds = max(plan.PrefillSeconds, float64(copiedBytes*int64(settings.BuddyCount))/freeRate)

	turn.LagTokens, turn.PermittedTokens = spacing/2, plan.LagTokens
	cost, count := settings.Restore.ComputeCost(&turn), time.Duration(plan.InheritedStreams)
	plan.RestoreSeconds, plan.MaxPauseSeconds = (count * cost.Used).Seconds(), (restorelimit.TakeoverDuration + count*cost.Permitted).Seconds()
	return plan
}
