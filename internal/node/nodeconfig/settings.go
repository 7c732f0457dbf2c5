package nodeconfig

import (
	"cmp"
	"math"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// BatchInterval separates two reconciles of a running turn.
	BatchInterval = 250 * time.Millisecond
	// SessionOverhead is what a session's structures count against its tenant's quota.
	SessionOverhead = 1536
	// LogBytesPerToken is wire.LogBytesPerToken.
	LogBytesPerToken = wire.LogBytesPerToken
	// GrowthHorizon is wire.GrowthHorizon.
	GrowthHorizon = wire.GrowthHorizon
	// ReservedSnapshots are those of a running turn on one node: the latest, and the one being saved or copied.
	ReservedSnapshots = 2

	// sessionHeapBytes is the measured heap of a session's structures, averaged over its three roles and with
	// fragmentation. Its checkpoints also have about stateCopyCount copies of the engine's state.
	sessionHeapBytes = 3840
	stateCopyCount   = 3
	// transitTokens is the end of a context whose blocks a copy that keeps up may lack.
	transitTokens = 256
	// streamShare of the sustained link rate bounds the traffic of the admitted streams.
	streamShare = 0.86
	// marginShare of the link budget is left to frames beyond the rate and the capacity of its token bucket.
	marginShare = 0.04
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
	Restore     restorelimit.Limit
}

// NewSettings completes config, which must be valid.
func NewSettings(config Config) *Settings {
	info := &config.Engine
	info.ProgressTimeout = cmp.Or(info.ProgressTimeout, config.EngineTimeout)
	config.MaxStreams = min(config.MaxStreams, cmp.Or(info.MaxSequences, math.MaxInt))
	config.MaxContextTokens = config.GetContextLimit()
	layout := info.NewLayout()
	return &Settings{
		Config: config, Layout: layout, Fingerprint: config.Self.HashFingerprint(),
		Budget:  transfer.NewBudget(config.GetLinkBudget(), info.BlockSize),
		Restore: restorelimit.New(config.PauseLimit, layout, info.ExportLagTokens),
	}
}

// GetContextLimit returns the lower of MaxContextTokens and the engine's limit.
func (c *Config) GetContextLimit() int {
	return min(c.MaxContextTokens, cmp.Or(c.Engine.MaxContextTokens, math.MaxInt))
}

// CountTransitBlocks returns the number of last blocks that a copy may lack, and still count as complete.
func (s *Settings) CountTransitBlocks() int {
	return s.CountBlocks(max(transitTokens, s.Restore.MinLagTokens))
}

// GetSessionCharge returns what a session counts against its tenant's quota besides its tokens and requests.
func (s *Settings) GetSessionCharge() int64 { return SessionOverhead + s.GetSnapshotBytes() }

// GetSessionBytes returns the memory of a session besides its log and blocks.
func (s *Settings) GetSessionBytes() int64 {
	return sessionHeapBytes + stateCopyCount*int64(s.Engine.StateSize)
}

// CountReservedTokens returns for how many of a turn's tokenCount further tokens memory is reserved. isReserved is its
// wire.Turn.IsReserved.
func CountReservedTokens(tokenCount int, isReserved bool) int {
	if isReserved {
		return tokenCount
	}
	return min(tokenCount, GrowthHorizon)
}

// GetGrowthBytes returns the memory to reserve for a turn that may generate tokenCount more tokens.
// isReserved and features are those of its wire.Turn.
func (s *Settings) GetGrowthBytes(tokenCount int, isReserved bool, features engine.Features) int64 {
	tokenCount = CountReservedTokens(tokenCount, isReserved)
	blockCount := s.CountCoveringBlocks(tokenCount)
	if tokenCount > 0 {
		blockCount += ReservedSnapshots * s.CountMaxSnapshotBlocks()
	}
	return s.GetBlockBytes(blockCount) + int64(tokenCount)*int64(wire.GetLogBytesPerToken(features))
}

// CountTurnTokens returns the context that a turn reaches with turnBlocks, which include its present and reserved snapshots.
func (s *Settings) CountTurnTokens(turnBlocks int) int {
	return s.CountTokens(max(turnBlocks-(1+ReservedSnapshots)*s.CountMaxSnapshotBlocks(), 0))
}

// GetLogGrowthBytes returns the part of a result of GetGrowthBytes that is not for blocks.
func (s *Settings) GetLogGrowthBytes(growthBytes int64, features engine.Features) int64 {
	logBytes := float64(wire.GetLogBytesPerToken(features))
	growthBytes = max(growthBytes-ReservedSnapshots*s.GetSnapshotBytes(), 0)
	return int64(float64(growthBytes) * logBytes / (s.GetBytesPerToken() + logBytes))
}

// GetCopyDelay returns the time by which the copy of tokenCount input tokens outlasts their prefill at rates, on
// the link of their owner or their buddy.
func (s *Settings) GetCopyDelay(tokenCount int, role wire.Role, rates restorelimit.Rates) time.Duration {
	seconds := float64(tokenCount) * s.GetBytesPerToken() / max(s.Budget.Rate, 1)
	if role == wire.RoleOwner {
		seconds *= float64(s.BuddyCount)
	}
	return max(time.Duration(min(seconds, time.Hour.Seconds())*float64(time.Second))-rates.GetPrefillDuration(tokenCount), 0)
}

// CountMarginTokens returns the number of tokens whose Appends may overdraw the link budget's token bucket.
func (s *Settings) CountMarginTokens() int {
	return int(s.GetLinkBudget()*marginShare) / (2 * (s.Engine.StateSize + tokenOverhead))
}

// CountLinkStreams returns the number of streams that one direction of the link budget carries
// to or from partnerCount partners. Their snapshots count only if the permitted lag lagTokens is not 0.
func (s *Settings) CountLinkStreams(partnerCount, lagTokens int) int {
	return s.countStreamsInShare(streamShare, partnerCount, lagTokens)
}

// CountSaturatingStreams returns the number of streams without snapshots that fit if nothing remains for inputs and repair.
func (s *Settings) CountSaturatingStreams(partnerCount int) int {
	return s.countStreamsInShare(1, partnerCount, 0)
}

func (s *Settings) countStreamsInShare(share float64, partnerCount, lagTokens int) int {
	if s.Budget.Rate <= 0 {
		return 0
	}
	if s.TokenRate == 0 {
		return math.MaxInt32
	}
	stepBytes := int(min(s.Budget.Rate*share/s.TokenRate, math.MaxInt32))
	appendCount := 2 / s.BuddyCount // for each buddy, because a standby gets them too
	bytesPerToken := s.GetBytesPerToken()
	if lagTokens > 0 {
		bytesPerToken = s.GetCopiedBytesPerToken(s.Restore.GetSnapshotSpacing(lagTokens))
	}
	tokenBytes := int(float64(s.Budget.BlockBytes)*bytesPerToken/float64(s.GetBlockSize())) + appendCount*(s.Engine.StateSize+tokenOverhead)
	return max((stepBytes-partnerCount*partnerBytes)/tokenBytes, stepBytes/(tokenBytes+appendCount*partnerBytes))
}
