package call

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxLogTransfer bounds the time for which a log may occupy the link budget. A link that
	// is too small for a session's log refuses the session.
	maxLogTransfer = 10 * time.Second
	// templateSlack is the end of a turn's input that its continuation may render differently,
	// such as the marker that opens the assistant's answer.
	templateSlack = 16
)

// CheckContinuation returns the zero value if the rendered call can add a turn to the session with
// key and log, and otherwise a refusal.
func (c *Call) CheckContinuation(key string, log *sessionlog.Log) wire.Reply {
	if c.rendered.err == nil && c.Request.Operation == wire.OperationContinue && (c.Request.Key != key || !c.extendsLastInput(log)) {
		return formatRefusal(wire.CodeConflict, "the input does not extend that of the session's last turn")
	}
	return c.CheckRendering()
}

// extendsLastInput reports whether the call's context continues the conversation of log.
func (c *Call) extendsLastInput(log *sessionlog.Log) bool {
	tokens := c.rendered.tokens
	lastInput := log.GetTokens()[:min(log.GetLastTurn().OutputStart, len(log.GetTokens()))]
	slack := 1 // the last token of a text can merge with what follows
	if c.Request.IsConversation {
		slack = templateSlack
	}
	return c.Request.Model == log.GetModel() && len(tokens) > len(lastInput) &&
		sessionlog.CountCommonPrefix(tokens, lastInput)+slack >= len(lastInput)
}

// BuildTurn returns the entry that appends the rendered call's turn to log, or else a refusal. Of
// the node it reads only the settings, because RenderJob.SetResult calls it.
func (c *Call) BuildTurn(log *sessionlog.Log) (*wire.Turn, wire.Reply) {
	settings, request, input := c.services.Settings, c.Request, c.rendered.tokens
	isInvalidStop := func(stop string) bool { return stop == "" || len(stop) > wire.MaxStopSize }
	if len(request.Stop) > wire.MaxStopCount || slices.ContainsFunc(request.Stop, isInvalidStop) {
		return nil, formatRefusal(wire.CodeInvalidRequest, "stop must have at most %d strings of 1 to %d bytes", wire.MaxStopCount, wire.MaxStopSize)
	}
	turn := &wire.Turn{
		Digest: c.getDigest(), Model: request.Model, Seed: request.Seed, Lifetime: request.Lifetime,
		Stop: request.Stop, Metadata: request.Metadata, Trace: request.Trace, InputTokens: len(input), Signature: request.Signature,
		Fingerprint: settings.Fingerprint, HasNonce: request.Nonce != 0, KeyedNonce: request.GetKeyedNonce(), PromptForm: request.PromptForm,
		IdleTimeout: min(request.IdleTimeout, nodeconfig.MaxTimeout), Tier: request.Tier, Features: request.Features, MinTokens: request.MinTokens,
		HasImages: wire.HasImages(request.Parameters), ForcesSingleCall: request.ForcesSingleCall,
	}
	if isLogOnly := request.IsLogOnly || settings.Engine.IsLogOnly; log.CountTurns() == 0 {
		turn.CacheSalt, turn.IsLogOnly = request.CacheSalt, isLogOnly
	} else if request.Nonce != 0 && (request.CacheSalt != log.GetCacheSalt() || isLogOnly != log.IsLogOnly()) {
		return nil, formatRefusal(wire.CodeConflict, "the session has another cache_salt or protection")
	}
	if request.Operation == wire.OperationTurn {
		if request.IsConversation && log.GetLastTurn().IsErased {
			return nil, formatRefusal(wire.CodeConflict, "the turn that the messages follow was erased")
		}
		if log.HasImages() {
			return nil, formatRefusal(wire.CodeConflict, "the session has images, so only the API that has sent them can continue it")
		}
		turn.Model = log.GetModel()
		turn.Seed = log.ReadRequest(log.GetLastTurn()).Seed
		turn.Context.Keep = len(log.GetTokens())
		if request.IsConversation {
			turn.InputTokens += turn.Context.Keep
		}
	} else {
		turn.Context.Keep = sessionlog.CountCommonPrefix(input, log.GetTokens())
		input = input[turn.Context.Keep:]
		if c.needsRandomSeed() {
			turn.Seed = c.rendered.randomSeed
		}
	}
	turn.Source.Keep = min(request.SourceKeep, wire.MaxLogSize)
	log.SetPatches(turn, request.Parameters, request.Source)
	refusal := c.limitTurn(log, turn, len(input))
	if refusal.Code != wire.CodeOK {
		return nil, refusal
	}
	turn.Context.Suffix = wire.EncodeTokens(input)
	if turn.KeyedNonce != 0 && c.rendered.usesKeyedIDs {
		if turn.KeyedBillID = deriveKeyedBillID(request, turn); c.needsRandomSeed() {
			turn.Seed = uint64(turn.KeyedBillID)
		}
	}
	if refusal := checkQuota(settings, request, log, turn); refusal.Code != wire.CodeOK {
		return nil, refusal
	}
	return turn, wire.Reply{}
}

// limitTurn sets turn.MaxTokens, or returns a refusal if the turn could never fit. A model
// that ends its turns gets a context no longer than fits into the node's memory alone.
func (c *Call) limitTurn(log *sessionlog.Log, turn *wire.Turn, newTokenCount int) wire.Reply {
	settings, info := c.services.Settings, &c.services.Settings.Engine
	contextTokens, limit := turn.Context.Keep+newTokenCount, c.rendered.contextLimit
	remainingCount := max(limit-contextTokens, 1)
	turn.MaxTokens = cmp.Or(int(min(c.Request.MaxTokens, math.MaxInt32)), remainingCount)
	isEndless := slices.Contains(info.EndlessModels, turn.Model)
	isUpperBound := c.Request.HasUpperBound(isEndless)
	if isUpperBound {
		turn.MaxTokens = min(turn.MaxTokens, remainingCount)
	}
	if contextTokens >= limit {
		return formatRefusal(wire.CodeContextTooLarge, "this model's maximum context length is %d tokens, but the request has %d input tokens", limit, contextTokens)
	}
	if contextTokens+turn.MaxTokens > limit {
		return formatRefusal(wire.CodeContextTooLarge, "this model's maximum context length is %d tokens, but the request has %d input tokens and max_tokens %d",
			limit, contextTokens, turn.MaxTokens)
	}
	logSize := log.GetLength() + getEntrySize(turn) + newTokenCount*wire.TokenSize + settings.CountBlocks(contextTokens)*wire.ChecksumSize
	if finalSize := logSize + c.estimateOutputSize(log, turn); finalSize > sessionlog.SizeLimit {
		return formatRefusal(wire.CodeContextTooLarge, "with the input and max_tokens %d, the session's log needs %d bytes, and its limit is %d", turn.MaxTokens, finalSize, sessionlog.SizeLimit)
	}
	if float64(logSize) > settings.Budget.Rate*maxLogTransfer.Seconds() {
		return c.recordPermanentRefusal(wire.ResourceLink)
	}
	contextBytes := float64(contextTokens) * (settings.GetBytesPerToken() + nodeconfig.LogBytesPerToken)
	freeBytes := float64(c.rendered.memoryLimit-nodeconfig.ReservedSnapshots*settings.GetSnapshotBytes()) - contextBytes
	fittingCount := int(freeBytes / (settings.GetBytesPerToken() + float64(wire.GetLogBytesPerToken(turn.Features))))
	if fittingCount < 1 || (fittingCount < turn.MaxTokens && isEndless) {
		return c.recordPermanentRefusal(wire.ResourceMemory)
	}
	turn.IsReserved = !isUpperBound && turn.MaxTokens > nodeconfig.GrowthHorizon && turn.MaxTokens <= fittingCount
	turn.MaxTokens = min(turn.MaxTokens, fittingCount)
	return wire.Reply{}
}

// estimateOutputSize returns the space that the earlier turns of log must leave for the output of
// turn. A session's turn without max_tokens asks only for what is left.
func (c *Call) estimateOutputSize(log *sessionlog.Log, turn *wire.Turn) int {
	if log.CountTurns() == 0 || (c.Request.MaxTokens == 0 && c.Request.Nonce == 0) {
		return 0
	}
	return min(turn.MaxTokens*wire.GetLogBytesPerToken(turn.Features), sessionlog.SizeLimit/2)
}

func getEntrySize(turn *wire.Turn) int {
	return len(turn.Context.Suffix) + len(turn.Parameters.Suffix) + len(turn.Source.Suffix) + len(turn.Metadata)
}

func computeGrowthBytes(settings *nodeconfig.Settings, turn *wire.Turn) int64 {
	blockBytes := settings.GetBlockBytes(settings.CountBlocks(len(turn.Context.Suffix) / wire.TokenSize))
	return blockBytes + int64(getEntrySize(turn)+len(turn.Context.Suffix)) + settings.GetGrowthBytes(turn.MaxTokens, turn.IsReserved, turn.Features)
}
