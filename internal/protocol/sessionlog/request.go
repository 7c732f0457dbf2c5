package sessionlog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// FindRequestedTurn returns the turn to which a read, status, cancel or erase refers, or else a refusal.
func (l *Log) FindRequestedTurn(request *wire.Request) (*Turn, wire.Reply) {
	operation, turn := request.Operation, l.FindTurn(request.After)
	switch {
	case request.After > l.CountEvents():
		return nil, wire.Reply{Code: wire.CodeInvalidRequest, Message: fmt.Sprintf("event ID %d is beyond the last event ID %d", request.After, l.CountEvents())}
	case operation == wire.OperationStatus && !request.HasAfter && l.HasVisibleTurn():
		return l.GetLastTurn(), wire.Reply{}
	case operation == wire.OperationCancel || (operation == wire.OperationErase && turn.After == request.After):
		return turn, wire.Reply{}
	case turn.IsErased || operation == wire.OperationErase:
		return nil, wire.Reply{Code: wire.CodeNotFound}
	case operation == wire.OperationRead && request.After == l.CountEvents() && !l.IsRunning():
		return nil, wire.Reply{Code: wire.CodeNoEvents}
	case operation == wire.OperationRead || operation == wire.OperationStatus:
		return turn, wire.Reply{}
	}
	return nil, wire.Reply{Code: wire.CodeInvalidRequest, Message: fmt.Sprintf("operation %d is unknown", operation)}
}

// HasUnrecoverableTurn reports whether no engine could continue the only visible turn, which stands for a whole conversation,
// as in the compatible APIs. The session has then failed with wire.CodeRestoreFailed, which passes its idempotency key on.
func (l *Log) HasUnrecoverableTurn() bool {
	turn := l.GetLastTurn()
	isWholeConversation := turn.HasSource || !turn.Lifetime.IsStored()
	return isWholeConversation && !turn.IsErased && l.ReadDone(turn).Abandonment == wire.AbandonmentRestoreFailed && l.CountVisibleTurns() == 1
}

// DescribeTurn returns the fields of a successful reply to request that depend only on the log.
func (l *Log) DescribeTurn(request *wire.Request, turn *Turn) wire.Reply {
	saved := l.ReadRequest(turn)
	reply := wire.Reply{
		Status: wire.Status{Model: l.GetModel(), Generating: l.IsRunning(), LastEventID: l.CountEvents(), ContextTokens: uint64(len(l.GetTokens()))},
		Turn:   wire.TurnInfo{After: turn.After, DoneID: turn.DoneID, Metadata: saved.Metadata, Seed: saved.Seed, InputTokens: turn.InputTokens, Trace: saved.Trace, Tier: turn.Tier},
	}
	if turn.Lifetime == wire.LifetimeReplayable {
		cause := l.ReadDone(turn).Abandonment
		reply.Turn.IsUnread = cause == wire.AbandonmentUnread || cause == wire.AbandonmentGatewayLost
	}
	isReplaced := func(later Turn) bool { return int(later.keptTokens) < turn.OutputStart }
	if request.NeedsTokens && turn.OutputStart <= len(l.tokens) && !slices.ContainsFunc(l.turns[turn.Index+1:], isReplaced) {
		reply.Tokens = wire.EncodeTokens(l.tokens[:turn.OutputStart])
	}
	if request.NeedsSource && !turn.IsErased {
		offset, limit := int(request.SourceOffset), cmp.Or(int(request.SourceLimit), wire.MaxLogSize)
		reply.Turn.Source = l.ReadSource(turn, offset, offset+limit)
		reply.Turn.SourceSize = saved.Source.Keep + len(saved.Source.Suffix)
	}
	return reply
}
