package usage

import (
	"cmp"
	"math"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// This file reads the logs of release 369a5d5, which billed the tokens that clients had received.
// Its nodes and gateways each logged what they knew of a turn.

const (
	// outcomeRunning has the usage so far, which any later record replaces.
	outcomeRunning = "running"
	// outcomeUndelivered cancels the turn's other records, unless one has IsShared.
	outcomeUndelivered = "undelivered"
	// outcomeReplayed reports that a later request has received the whole turn.
	outcomeReplayed = "replayed"
	// deliveryMessage marks a line that bills nothing, but below whose DeliveredTokens no bill falls.
	deliveryMessage = "delivery"
)

type legacyFields struct {
	// IsInterrupted reports that a fault has ended the turn's own stream after OutputTokens.
	IsInterrupted bool `json:"interrupted,omitempty"`
	// IsShared reports that the turn had another reader than one whose request was undelivered.
	IsShared bool `json:"shared,omitempty"`

	DeliveredTokens int `json:"delivered_tokens,omitempty"`
	// IsDetached marks the early end of the turn's own stream, and IsFailed the failure of another.
	// A turn with both has no unknown reader.
	IsDetached bool `json:"detached,omitempty"`
	IsFailed   bool `json:"failed,omitempty"`
}

// legacyTurn merges the lines of one turn. The result depends neither on their order nor on repetitions.
type legacyTurn struct {
	// latest is the latest record, and the other two are the latest of their kind. Each may be nil.
	latest, interrupted, undelivered *Line
	// readers has the highest DeliveredTokens, and the union of the flags.
	readers legacyFields
}

func (t *legacyTurn) addLine(line Line) {
	t.readers.DeliveredTokens = max(t.readers.DeliveredTokens, line.DeliveredTokens)
	t.readers.IsShared = t.readers.IsShared || line.IsShared
	t.readers.IsDetached = t.readers.IsDetached || line.IsDetached
	t.readers.IsFailed = t.readers.IsFailed || line.IsFailed
	if line.Message == deliveryMessage {
		return
	}
	t.latest = selectLaterLine(t.latest, line)
	switch {
	case line.IsInterrupted:
		t.interrupted = selectLaterLine(t.interrupted, line)
	case line.Outcome == outcomeUndelivered:
		t.undelivered = selectLaterLine(t.undelivered, line)
	case line.Outcome == outcomeReplayed:
		t.readers.DeliveredTokens = math.MaxInt
	}
}

// getBilledLine returns the zero value for a turn without a record.
func (t legacyTurn) getBilledLine() Line {
	if t.latest == nil {
		return Line{}
	}
	line, deliveredTokens := *t.latest, t.readers.DeliveredTokens
	isRetracted := t.undelivered != nil && !t.readers.IsShared
	switch {
	case isRetracted && deliveredTokens == 0:
		return *t.undelivered
	case isRetracted, t.interrupted == nil && t.readers.IsDetached && t.readers.IsFailed:
		line.OutputTokens = min(line.OutputTokens, deliveredTokens)
	case t.interrupted != nil && max(t.interrupted.OutputTokens, deliveredTokens) < line.OutputTokens:
		line = *t.interrupted
		line.CachedTokens, line.OutputTokens = t.latest.CachedTokens, max(line.OutputTokens, deliveredTokens)
	}
	return line
}

// selectLaterLine returns the line that describes the later state of their turn. kept may be nil.
func selectLaterLine(kept *Line, line Line) *Line {
	if kept == nil {
		return &line
	}
	later := slices.MaxFunc([]Line{*kept, line}, func(a, b Line) int {
		return cmp.Or(a.OutputTokens-b.OutputTokens, a.getFinality()-b.getFinality(), b.Time.Compare(a.Time))
	})
	later.CachedTokens = max(line.CachedTokens, kept.CachedTokens) // only nodes know them
	return &later
}

// getFinality is 0 for a turn that may have continued, 1 for one that ended with its session,
// and 2 for one with a done event. It is -1 for a line without counts.
func (l *Line) getFinality() int {
	switch wire.Code(l.Outcome) {
	case outcomeUndelivered, outcomeReplayed:
		return -1
	case outcomeRunning:
		return 0
	case wire.CodeSessionLost, wire.CodeProtectionLost, wire.CodeRestoreFailed, wire.CodeSessionDeleted:
		return 1
	default:
		return 2
	}
}
