// Package nodeconfig holds the settings of a node, and the sizes that follow from them.
package nodeconfig

import (
	"errors"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// MaxTimeout is the longest timeout of a setting, 114 years. Deadlines overflow at 292.
const MaxTimeout = 1_000_000 * time.Hour

// Config holds what an operator can set.
type Config struct {
	Self   wire.Member
	Engine engine.Info
	// Seed initializes the generator of session UIDs. It must be random.
	Seed uint64

	// MaxStreams is the number of sessions that the node generates at once,
	// including those that it would inherit from the loss of a node or rack.
	MaxStreams int
	// MemoryBytes is the memory for blocks and logs.
	MemoryBytes int64
	// DiskBytes is the size of the disk cache for evicted blocks, or 0 for none.
	DiskBytes int64
	// LinkGbps is the link capacity, of which replication uses at most LinkShare.
	LinkGbps, LinkShare float64
	// PauseLimit is the longest pause of a failover. It includes restorelimit.TakeoverDuration.
	PauseLimit time.Duration
	// RestoreRate is the number of bytes a second that an engine with Engine.CacheTokens is assumed to
	// import, until it has shown a rate.
	RestoreRate int64
	// TokenRate is the number of tokens a second for each stream of an engine with NeedsPacing; 0 is
	// unpaced. For any other engine, it is the rate by which the link is sized while that engine is idle.
	TokenRate float64
	// BuddyCount is the number of buddies of each session, 1 or 2.
	BuddyCount int
	// ScatterWidth is the largest number of partners among which the node
	// spreads the buddies of its sessions.
	ScatterWidth int
	// MaxContextTokens limits a session's input and output together.
	MaxContextTokens int
	// HoldUntilCopied releases no token until a buddy has every block. It is off
	// by default because the pause then lasts as long as the copy, seconds for a
	// long context. Turn it on if no token may be delivered while a rebuild could
	// be needed to continue after it. See journal/protection.md.
	HoldUntilCopied bool

	// LogOnlyStandbys keeps blocks off the node's standby copies, which halves replication
	// traffic. It is off by default because a failure then leaves one complete copy until
	// repair ends, so a second failure costs a rebuild. Turn it on if the link or the CPU
	// matters more than that. See journal/standby.md.
	LogOnlyStandbys bool

	// SuspectTimeout is the silence after which a peer is replaced.
	SuspectTimeout time.Duration
	// EngineTimeout is the time without progress after which the engine counts as stuck
	// and its sessions are handed over, unless the engine declares its own.
	EngineTimeout time.Duration
	// AbandonTimeout cancels a turn that has had no reader for this long.
	AbandonTimeout time.Duration
	// IdleTimeout deletes a session that has run no turn for this long.
	IdleTimeout time.Duration
	// ResidentTimeout evicts such a session from the nodes and the directory, if it is in the store.
	ResidentTimeout time.Duration
	// CacheTimeout replaces a longer IdleTimeout for a session that only caches a context.
	CacheTimeout time.Duration
	// SliceBlocks is the number of blocks that the node hashes or frees at once.
	SliceBlocks int
}

// NewDefaultConfig returns the defaults. The caller sets Self, Engine, Seed and
// MemoryBytes.
func NewDefaultConfig() Config {
	return Config{
		MaxStreams:       192,
		LinkGbps:         10,
		LinkShare:        0.1,
		PauseLimit:       3 * time.Second,
		RestoreRate:      16 << 30, // two thirds of what PCIe 4.0 carries to one GPU
		TokenRate:        40,
		BuddyCount:       1,
		ScatterWidth:     16,
		MaxContextTokens: 1 << 20,
		SuspectTimeout:   200 * time.Millisecond,
		EngineTimeout:    500 * time.Millisecond,
		AbandonTimeout:   time.Minute,
		IdleTimeout:      time.Hour,
		ResidentTimeout:  time.Hour,
		CacheTimeout:     10 * time.Minute,
		SliceBlocks:      8192, // about a millisecond
	}
}

// Validate reports every setting that is out of range, by its flag name.
func (c *Config) Validate() error {
	problems := []error{c.Engine.Validate()}
	require := func(valid bool, format string, arguments ...any) {
		if !valid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	const maxContextTokens = wire.MaxInputSize / wire.TokenSize
	require(c.MaxStreams > 0, "max-streams %d must be positive", c.MaxStreams)
	require(c.MemoryBytes >= int64(c.Engine.BlockSize), "memory of %d bytes is less than one block of %d bytes", c.MemoryBytes, c.Engine.BlockSize)
	require(c.LinkGbps > 0 && c.LinkGbps <= 1e6, "link-gbps %v must be above 0 and at most 1000000", c.LinkGbps)
	require(c.TokenRate == 0 || c.TokenRate >= 0.001 && c.TokenRate <= 1e6, "token-rate %v must be 0 or from 0.001 to 1000000", c.TokenRate)
	require(c.PauseLimit > restorelimit.TakeoverDuration && c.PauseLimit <= time.Hour,
		"pause-limit %v must be at most 1h, and above the %v that a takeover can take before the engine starts", c.PauseLimit, restorelimit.TakeoverDuration)
	require(c.RestoreRate > 0, "restore-rate %d must be positive", c.RestoreRate)
	require(c.BuddyCount == 1 || c.BuddyCount == 2, "buddies %d must be 1 or 2", c.BuddyCount)
	require(c.LinkShare > 0 && c.LinkShare <= 1, "link-share %v must be above 0 and at most 1", c.LinkShare)
	require(c.CacheTimeout >= 0 && c.CacheTimeout <= MaxTimeout, "cache-timeout %v must be from 0 to %v", c.CacheTimeout, MaxTimeout)
	require(c.ScatterWidth >= c.BuddyCount, "scatter-width %d must be at least buddies %d", c.ScatterWidth, c.BuddyCount)
	require(c.MaxContextTokens > 0 && c.MaxContextTokens <= maxContextTokens, "max-context-tokens %d must be from 1 to %d", c.MaxContextTokens, maxContextTokens)
	require(c.SuspectTimeout >= 100*time.Millisecond && c.SuspectTimeout <= 2*time.Second, "suspect-timeout %v must be from 100ms to 2s", c.SuspectTimeout)
	require(c.EngineTimeout > 0 && c.EngineTimeout <= MaxTimeout, "engine-timeout %v must be positive and at most %v", c.EngineTimeout, MaxTimeout)
	require(c.AbandonTimeout > 0 && c.AbandonTimeout <= MaxTimeout, "abandon-timeout %v must be positive and at most %v", c.AbandonTimeout, MaxTimeout)
	require(c.IdleTimeout > 0 && c.IdleTimeout <= MaxTimeout, "idle-timeout %v must be positive and at most %v", c.IdleTimeout, MaxTimeout)
	require(c.ResidentTimeout > 0 && c.ResidentTimeout <= MaxTimeout, "resident-timeout %v must be positive and at most %v", c.ResidentTimeout, MaxTimeout)
	return errors.Join(problems...)
}

// GetResidentTimeout returns how long an idle session stays on the nodes, unless its tenant has another timeout.
func (c *Config) GetResidentTimeout() time.Duration {
	if c.Self.Store == "" {
		return c.IdleTimeout
	}
	return min(c.IdleTimeout, c.ResidentTimeout)
}

// GetLinkBudget returns the replication budget of each direction in bytes a
// second.
func (c *Config) GetLinkBudget() float64 { return c.LinkGbps * 1e9 / 8 * c.LinkShare }
