// Package claim tracks whether a client still waits for a session's running turn. It decides
// when that turn may generate, when it is abandoned, and how long its bill is deferred.
package claim

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// SilenceLimit is how long a gateway may be silent and still count as a reader. It pings the
	// owner several times within that. After the same time again, a turn that cannot be resumed
	// is suspended.
	SilenceLimit = 400 * time.Millisecond
	// Two timeouts cancel such a turn before the abandon timeout. refusalTimeout applies once its
	// gateway has refused a connection, and outlasts the search for a relay. unclaimedTimeout applies
	// if no client knows of the turn or its client has left, and outlasts a failover.
	refusalTimeout   = 2 * time.Second
	unclaimedTimeout = 5 * time.Second
	// MinReaderWait is the least that a new owner waits for a reader.
	MinReaderWait = time.Second
)

// Presence is what an owner observes of the readers of its turn.
type Presence uint8

// The presences.
const (
	PresenceReading Presence = iota
	// PresenceUnknown applies while the owner cannot serve any reader. It pauses the timeout.
	PresenceUnknown
	PresenceAbsent
	// PresenceRefused is PresenceAbsent while each gateway that had a reader refuses connections.
	// It has probably crashed, but a firewall on one link has the same effect.
	PresenceRefused
)

// state is what an owner knows of the client of its running turn.
type state uint8

const (
	// stateClaimed applies once a client has been told of the turn.
	stateClaimed state = iota
	// stateSuspended is stateClaimed for a turn that cannot be resumed, while it has no reader.
	stateSuspended
	// statePending waits for the gateway to say whether it has told its client.
	statePending
	// stateUnanswered waits for a repetition of the request, or for a late confirmation.
	stateUnanswered
	// stateWithdrawn applies once the gateway has declined a request that no client can repeat.
	stateWithdrawn
)

// wireClaims holds what the next owner learns of each state.
var wireClaims = [...]wire.Claim{
	stateClaimed: wire.ClaimConfirmed, stateSuspended: wire.ClaimConfirmed, statePending: wire.ClaimPending,
	stateUnanswered: wire.ClaimDeclined, stateWithdrawn: wire.ClaimDeclined,
}

// Tracker belongs to one owner in one epoch.
type Tracker struct {
	log            *sessionlog.Log
	abandonTimeout time.Duration

	// turnIndex is that of the turn to which the other fields apply.
	turnIndex int
	gateway   wire.MemberID
	state     state
	// isWithheld reports that the client has received no token, and has not left.
	isWithheld bool
	// awaitsReader is set by NoteOutage.
	awaitsReader bool
	// isDeferred, waivedTurn and usesKeyedID are those of wire.TurnState. isKeyed reports that a deferred turn has an idempotency key.
	isDeferred, isKeyed, usesKeyedID bool
	waivedTurn                       uint32
	// settledTurn is the number, from 1, of the last turn whose bill no late repetition of its request may defer.
	settledTurn int
	// readAt is the start of the timeout, and presentAt the last time at which a reader may have existed.
	readAt, presentAt clock.Running
	// pausedAt is the time of the last Reconcile if that had PresenceUnknown, and otherwise 0.
	pausedAt clock.Running
}

// NewTracker continues from the state of the previous epoch. It retains log.
func NewTracker(now clock.Running, log *sessionlog.Log, abandonTimeout time.Duration, previous wire.TurnState) Tracker {
	t := Tracker{log: log, abandonTimeout: abandonTimeout, turnIndex: log.CountTurns() - 1, state: stateUnanswered, presentAt: now}
	if index := slices.Index(wireClaims[:], previous.Claim); index >= 0 {
		t.state = state(index)
	}
	if previous.Claim == wire.ClaimWithheld {
		t.state, t.isWithheld = stateClaimed, true
	}
	t.waivedTurn, t.usesKeyedID = previous.WaivedTurn, previous.UsesKeyedID
	if previous.IsBillDeferred {
		t.deferBill()
	}
	t.resumeTimeout(now, previous.UnreadFor.ToDuration())
	return t
}

// resumeTimeout continues a timeout of which unreadFor had elapsed when readers were last served.
func (t *Tracker) resumeTimeout(now clock.Running, unreadFor time.Duration) {
	t.readAt = now.Add(-min(unreadFor, max(t.getTimeout()-MinReaderWait, 0)))
	t.pausedAt = 0
}

// SaveState sets the fields of saved that NewTracker reads.
func (t *Tracker) SaveState(now clock.Running, saved *wire.TurnState) {
	saved.IsBillDeferred, saved.WaivedTurn, saved.UsesKeyedID = t.isDeferred, t.waivedTurn, t.usesKeyedID
	if t.log.IsRunning() || t.isDeferred {
		saved.Claim = wireClaims[t.state]
		if t.IsClaimed() && t.isWithheld {
			saved.Claim = wire.ClaimWithheld
		}
		saved.UnreadFor = wire.RoundDuration(now.Sub(t.readAt))
	}
}

func (t *Tracker) isResumable() bool {
	return t.log.GetLastTurn().Lifetime != wire.LifetimeEphemeral && !t.IsSecret()
}

func (t *Tracker) getTimeout() time.Duration {
	if t.isResumable() || t.IsClaimed() {
		return t.abandonTimeout
	}
	return min(t.abandonTimeout, unclaimedTimeout)
}

// shortenTimeout leaves at most remaining to a turn that cannot be resumed. It advances the
// elapsed time, which the next owner inherits.
func (t *Tracker) shortenTimeout(now clock.Running, remaining time.Duration) {
	if !t.isResumable() {
		t.readAt = min(t.readAt, now.Add(remaining-t.getTimeout()))
	}
}

// GetGateway returns the gateway that started the last turn, or 0 if another node was the owner then.
func (t *Tracker) GetGateway() wire.MemberID { return t.gateway }

// GetAbsence returns the time for which this owner has observed no reader.
func (t *Tracker) GetAbsence(now clock.Running) time.Duration { return now.Sub(t.presentAt) }

// IsClaimed reports whether a client has been told of the last turn.
func (t *Tracker) IsClaimed() bool { return t.state == stateClaimed || t.state == stateSuspended }

// IsPending reports whether a gateway has yet to say if it has told its client of the last turn.
func (t *Tracker) IsPending() bool { return t.state == statePending }

// MayGenerate reports whether the running turn may get further tokens.
func (t *Tracker) MayGenerate() bool { return t.state == stateClaimed && !t.awaitsReader }

// NoteOutage must accompany the end of all readers, which have got nothing for duration. If their gateway may have
// failed its request meanwhile, a turn that cannot be resumed waits for it, or it could end and be billed first.
func (t *Tracker) NoteOutage(duration time.Duration) {
	t.awaitsReader = t.awaitsReader || (duration >= unclaimedTimeout && t.log.IsRunning() && !t.isResumable())
}

// NoteAcceptance follows a successful request for the events of the running turn.
func (t *Tracker) NoteAcceptance(now clock.Running, gateway wire.MemberID, request *wire.Request) {
	t.readAt, t.presentAt, t.awaitsReader = now, now, false
	// Only the request that has created the session has a permit.
	isNewTurn := t.turnIndex != t.log.CountTurns()-1 || request.Permit.Number != 0
	t.turnIndex = t.log.CountTurns() - 1
	if isNewTurn {
		t.gateway, t.isWithheld = gateway, false
	}
	if request.DefersBill && (isNewTurn || !t.IsClaimed()) && t.settledTurn != t.log.CountTurns() {
		t.deferBill()
	}
	if request.WithholdsTokens && t.log.GetLastTurn().Lifetime == wire.LifetimeReplayable {
		t.isWithheld = true
	}
	if !request.Confirms || (t.IsClaimed() && !isNewTurn) {
		t.state = stateClaimed
	} else {
		t.state = statePending
	}
}

// Confirm records that a client has been told of the running turn.
func (t *Tracker) Confirm() {
	if !t.IsClaimed() {
		t.state = stateClaimed
	}
}

// HandleFlow takes a gateway's answer to the reply for the turn that follows event flow.After,
// or the end of a reader.
func (t *Tracker) HandleFlow(now clock.Running, flow *wire.Flow) {
	// A gateway confirms and then declines a turn whose client has left before the reply.
	hasClientLeft := flow.Action == wire.FlowClose || (flow.Action == wire.FlowDecline && t.IsClaimed())
	switch {
	case hasClientLeft && flow.After >= t.log.GetLastTurn().After:
		t.isWithheld = false
		t.shortenTimeout(now, unclaimedTimeout)
	case t.IsClaimed() || flow.After != t.log.GetLastTurn().After:
	case flow.Action == wire.FlowConfirm:
		t.Confirm()
	case flow.Action == wire.FlowDecline:
		t.Decline()
	}
}

// HandleAbandoned takes a wire.FenceAck.Abandoned.
func (t *Tracker) HandleAbandoned(traces []wire.Trace) {
	if len(traces) > 0 && t.log.IsRunning() && !t.IsClaimed() && slices.Contains(traces, t.log.ReadRequest(t.log.GetLastTurn()).Trace) {
		t.Decline()
	}
}

// Decline records that no client has been told of the last turn.
func (t *Tracker) Decline() {
	t.state = stateUnanswered
	// A nonce is random, except for an idempotency key, which always creates a session.
	if turn := t.log.GetLastTurn(); turn.Index > 0 && t.log.ReadRequest(turn).HasNonce {
		t.state = stateWithdrawn
	}
}

// Reconcile reports whether the running turn must be cancelled, and why.
func (t *Tracker) Reconcile(now clock.Running, presence Presence) (cause wire.Abandonment, isAbandoned bool) {
	if t.pausedAt != 0 {
		t.resumeTimeout(now, max(t.pausedAt.Sub(t.readAt), 0))
	}
	if presence == PresenceReading || presence == PresenceUnknown {
		t.presentAt = now
	}
	if presence == PresenceUnknown {
		t.pausedAt = now
		return wire.AbandonmentNone, false
	}
	if presence == PresenceReading || (t.IsClaimed() && t.isResumable() && t.log.GetLastTurn().Lifetime == wire.LifetimeBackground) {
		t.readAt = now
	}
	if presence == PresenceRefused {
		t.shortenTimeout(now, refusalTimeout)
	}
	unreadFor := now.Sub(t.readAt)
	switch {
	case t.IsPending() && t.isResumable() && unreadFor >= MinReaderWait:
		t.state = stateUnanswered
	case t.IsClaimed() && !t.isResumable() && unreadFor >= SilenceLimit:
		t.state = stateSuspended
	case t.IsClaimed():
		t.state = stateClaimed
	}
	// A reader would start a withdrawn turn, although its request may be billed in another session.
	hasNoClient := t.state == stateWithdrawn || (t.state == stateUnanswered && !t.isResumable() && presence == PresenceAbsent)
	return t.getAbandonment(), unreadFor >= t.getTimeout() || (hasNoClient && presence != PresenceReading)
}

func (t *Tracker) getAbandonment() wire.Abandonment {
	switch turn := t.log.GetLastTurn(); {
	// The tokens that ran ahead of the claim stay readable, in a session of the session API whose ID its client holds.
	case !t.IsClaimed() && turn.Index > 0 && t.log.CountOutputTokens() > 0 && !turn.HasSource && turn.Lifetime == wire.LifetimeDefault:
		return wire.AbandonmentNone
	case !t.IsClaimed():
		return wire.AbandonmentUnclaimed
	case !t.isResumable() || t.isWithheld:
		return wire.AbandonmentGatewayLost
	case turn.Lifetime == wire.LifetimeReplayable:
		return wire.AbandonmentUnread
	default:
		return wire.AbandonmentNone
	}
}
