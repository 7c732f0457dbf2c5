package nodeconfig

import (
	"cmp"
	"math"
	"time"

	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
)

const (
	// MaxLagTokens bounds the end of the context whose blocks a buddy may lack. A successor
	// recomputes it, and generation waits at this bound.
	MaxLagTokens = 256
	// BatchInterval separates two reconciles of a running turn.
	BatchInterval = 250 * time.Millisecond
	// SessionOverhead is what a session's structures count against its tenant's quota.
	SessionOverhead = 1536
	// LogBytesPerToken estimates what a generated token adds to a log and its indexes.
	LogBytesPerToken = 24
	// GrowthHorizon is the number of a turn's next tokens for which memory is reserved, without wire.Turn.IsReserved.
	GrowthHorizon = 8192
	// ReservedSnapshots are those of a running turn on one node: the latest, and the one being saved or copied.
	ReservedSnapshots = 2

	// sessionHeapBytes is the measured heap of a session's structures, averaged over its three roles and with
	// fragmentation. Its checkpoints also have about stateCopyCount copies of the engine's state.
	sessionHeapBytes = 3840
	stateCopyCount   = 3
	// restoreDuration is the part of a takeover's 3 s in which the engine imports blocks. The rest
	// covers the detection of the failure and the first step.
	restoreDuration = 1500 * time.Millisecond
	// streamShare of the sustained link rate bounds the traffic of the admitted streams.
	streamShare = 0.86
	// tokenOverhead estimates one token's Append, Ack and Fetch without the engine's state,
	// and partnerBytes the two frames that each partner in use adds to a step.
	tokenOverhead = 72
	partnerBytes  = 2 * (40 + transfer.MessageOverhead)
)

// Settings is a Config within its engine's limits. It never changes.
type Settings struct {
	Config
	// Layout converts between tokens, blocks and bytes.
	*cachelayout.Layout
	// Fingerprint is the wire.Turn.Fingerprint of the turns that the node can run.
	Fingerprint uint64
	Budget      transfer.Budget
}

// NewSettings completes config, which must be valid.
func NewSettings(config Config) *Settings {
	info := &config.Engine
	info.ProgressTimeout = cmp.Or(info.ProgressTimeout, config.EngineTimeout)
	config.MaxStreams = min(config.MaxStreams, cmp.Or(info.MaxSequences, math.MaxInt))
	config.MaxContextTokens = config.GetContextLimit()
	return &Settings{
		Config: config, Layout: info.NewLayout(), Fingerprint: config.Self.HashFingerprint(),
		Budget: transfer.NewBudget(config.GetLinkBudget(), info.BlockSize),
	}
}

// GetContextLimit returns the lower of MaxContextTokens and the engine's limit.
func (c *Config) GetContextLimit() int {
	return min(c.MaxContextTokens, cmp.Or(c.Engine.MaxContextTokens, math.MaxInt))
}

// CountLagBlocks returns MaxLagTokens in blocks.
func (s *Settings) CountLagBlocks() int { return s.CountBlocks(MaxLagTokens) }

// GetSnapshotSpacing returns the number of generated tokens between two snapshots. The rest of the lag is the time to copy one.
func (s *Settings) GetSnapshotSpacing() int { return MaxLagTokens / 2 }

// GetSessionBytes returns the memory of a session besides its log and blocks.
func (s *Settings) GetSessionBytes() int64 {
	return sessionHeapBytes + stateCopyCount*int64(s.Engine.StateSize)
}

// GetGrowthBytes returns the memory to reserve for a turn that may generate tokenCount more tokens.
// isReserved is its wire.Turn.IsReserved.
func (s *Settings) GetGrowthBytes(tokenCount int, isReserved bool) int64 {
	if !isReserved {
		tokenCount = min(tokenCount, GrowthHorizon)
	}
	blockCount := s.CountCoveringBlocks(tokenCount)
	if tokenCount > 0 {
		blockCount += ReservedSnapshots * s.CountMaxSnapshotBlocks()
	}
	return s.GetBlockBytes(blockCount) + int64(tokenCount)*LogBytesPerToken
}

// CountRestoreBlocks returns the number of blocks that the engine can import in one takeover.
func (s *Settings) CountRestoreBlocks() int {
	return s.CountFittingBlocks(int64(float64(s.RestoreRate) * restoreDuration.Seconds()))
}

// CountLinkStreams returns the number of streams that one direction of the link budget carries
// to or from partnerCount partners.
func (s *Settings) CountLinkStreams(partnerCount int) int {
	if s.Budget.Rate <= 0 {
		return 0
	}
	if s.TokenRate == 0 {
		return math.MaxInt32
	}
	stepBytes := int(min(s.Budget.Rate*streamShare/s.TokenRate, math.MaxInt32))
	appendCount := 2 / s.BuddyCount // for each buddy, because a standby gets them too
	blocksPerToken := s.GetCopiedBytesPerToken(s.GetSnapshotSpacing()) / float64(s.GetBlockSize())
	tokenBytes := int(float64(s.Budget.BlockBytes)*blocksPerToken) + appendCount*(s.Engine.StateSize+tokenOverhead)
	return max((stepBytes-partnerCount*partnerBytes)/tokenBytes, stepBytes/(tokenBytes+appendCount*partnerBytes))
}
