package wire

import (
	"encoding/binary"
	"time"
)

// Claim says whether a client has been told of the running turn. A node may start a turn long
// after its gateway has given up on the request, so it generates and bills only claimed turns.
type Claim uint8

// The claims.
const (
	ClaimConfirmed Claim = iota
	// ClaimPending waits for the gateway's FlowConfirm or FlowDecline.
	ClaimPending
	// ClaimDeclined waits for a repetition of the request, or for a late confirmation.
	ClaimDeclined
)

// Abandonment qualifies a FinishCancelled that no client has asked for.
type Abandonment uint8

// The abandonments.
const (
	AbandonmentNone Abandonment = iota
	// AbandonmentUnclaimed ends a turn of which no client has received anything. It is not billed.
	AbandonmentUnclaimed
	// AbandonmentGatewayLost ends a turn that no other gateway can resume.
	AbandonmentGatewayLost
	// AbandonmentRestoreFailed ends a turn that no engine can continue. Its readers get CodeRestoreFailed.
	AbandonmentRestoreFailed
	// AbandonmentEngineRemoved ends a turn whose engine no node has any more. Its input is not at fault.
	AbandonmentEngineRemoved
	// AbandonmentUnread ends a turn with LifetimeReplayable that has had no reader for the abandon timeout.
	AbandonmentUnread
)

// IsEngineFailure reports whether no engine could continue the turn.
func (a Abandonment) IsEngineFailure() bool {
	return a == AbandonmentRestoreFailed || a == AbandonmentEngineRemoved
}

// TurnState is what the next owner needs to cancel, bill and expire turns as the previous one would have.
type TurnState struct {
	Claim Claim `cbor:"1,keyasint,omitempty"`
	// UnreadFor is the time since the running turn had a reader, and UnbilledFor the time since its
	// start or its last usage record.
	UnreadFor   CoarseDuration `cbor:"2,keyasint,omitempty"`
	UnbilledFor CoarseDuration `cbor:"3,keyasint,omitempty"`
	// FirstUnbilledTurn is the number, from 1, of the first turn whose final usage record may be
	// unwritten. It is 0 if that is unknown.
	FirstUnbilledTurn uint32 `cbor:"4,keyasint,omitempty"`
	// IdleFor is the elapsed part of the idle timeout, and ReaderWait the time that an interrupted
	// reader has left to return. Both are 0 while a turn runs.
	IdleFor    time.Duration `cbor:"10,keyasint,omitempty"`
	ReaderWait time.Duration `cbor:"11,keyasint,omitempty"`
}

// CoarseDuration counts half seconds, so that up to a minute takes one byte of an Append.
type CoarseDuration uint32

const coarseDurationUnit = 500 * time.Millisecond

// RoundDuration returns the CoarseDuration that is nearest to duration.
func RoundDuration(duration time.Duration) CoarseDuration {
	return CoarseDuration(duration.Round(coarseDurationUnit) / coarseDurationUnit)
}

// ToDuration is the inverse of RoundDuration.
func (d CoarseDuration) ToDuration() time.Duration { return time.Duration(d) * coarseDurationUnit }

func (s *TurnState) encode(buffer []byte) []byte {
	if *s == (TurnState{}) {
		return buffer
	}
	for _, value := range [...]uint64{uint64(s.Claim), uint64(s.UnreadFor), uint64(s.UnbilledFor), uint64(s.FirstUnbilledTurn)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if s.IdleFor == 0 && s.ReaderWait == 0 {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(s.IdleFor)), uint64(s.ReaderWait))
}

// decode reads the last field of a message, which is absent if it is zero.
func (s *TurnState) decode(d *decoder) {
	*s = TurnState{}
	if len(d.data) > 0 {
		*s = TurnState{Claim(d.readInt()), CoarseDuration(d.readUvarint()), CoarseDuration(d.readUvarint()), uint32(d.readUvarint()), 0, 0}
	}
	if len(d.data) > 0 {
		s.IdleFor = time.Duration(d.readInstant())
		s.ReaderWait = time.Duration(d.readInstant())
	}
}
