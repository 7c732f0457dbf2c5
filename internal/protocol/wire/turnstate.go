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
	// ClaimWithheld is ClaimConfirmed for a request with WithholdsTokens whose client has not left.
	ClaimWithheld
)

// Abandonment qualifies a FinishCancelled that no client has asked for.
type Abandonment uint8

// The abandonments.
const (
	AbandonmentNone Abandonment = iota
	// AbandonmentUnclaimed ends a turn for which no client waits: none was told of it, or a fault
	// has ended its request.
	AbandonmentUnclaimed
	// AbandonmentGatewayLost ends a turn that no other gateway can resume, or whose client has got nothing of it.
	AbandonmentGatewayLost
	// AbandonmentRestoreFailed ends a turn that no engine can continue. Its readers get CodeRestoreFailed.
	AbandonmentRestoreFailed
	// AbandonmentEngineRemoved ends a turn whose engine no node has any more. Its input is not at fault.
	AbandonmentEngineRemoved
	// AbandonmentUnread ends a turn with LifetimeReplayable that has had no reader for the abandon timeout.
	AbandonmentUnread
	// AbandonmentInvalidInput ends a turn whose request the engine has refused while it ran; see Done.Refusal.
	AbandonmentInvalidInput
)

// IsBilled reports whether the turn that d ends is billed, which it is unless a fault has ended it.
// An input can be made to fail or be refused late, so the output before that is not free.
func (d *Done) IsBilled() bool {
	switch d.Abandonment {
	case AbandonmentUnclaimed, AbandonmentGatewayLost, AbandonmentEngineRemoved:
		return false
	case AbandonmentRestoreFailed, AbandonmentInvalidInput:
		return d.OutputTokens > 0
	default:
		return true
	}
}

// GetErrorCode returns what the readers of a billed turn get instead of d, or CodeOK.
func (d *Done) GetErrorCode() Code {
	switch d.Abandonment {
	case AbandonmentRestoreFailed:
		return CodeRestoreFailed
	case AbandonmentInvalidInput:
		return CodeInvalidRequest
	default:
		return CodeOK
	}
}

// MinDeferralTimeout is the least time for which an owner defers the bill of an ended turn without a renewal.
const MinDeferralTimeout = 10 * time.Second

// TurnState is what the next owner needs to cancel, bill and expire turns as the previous one would have.
type TurnState struct {
	Claim Claim `cbor:"1,keyasint,omitempty"`
	// UnreadFor is the time since the running turn had a reader, or since the renewal of a deferred bill.
	UnreadFor CoarseDuration `cbor:"2,keyasint,omitempty"`
	// FirstUnbilledTurn is the number, from 1, of the first turn whose end the owner has not seen
	// committed, and stored if the session is in the store. It is 0 before the owner's first Append.
	FirstUnbilledTurn uint32 `cbor:"4,keyasint,omitempty"`
	// IsBillDeferred reports that the last turn has Request.DefersBill, and is neither settled nor waived.
	IsBillDeferred bool `cbor:"900,keyasint,omitempty"`
	// WaivedTurn is the number, from 1, of the latest turn whose deferred bill was waived, or 0.
	WaivedTurn uint32 `cbor:"901,keyasint,omitempty"`
	// UsesKeyedID reports that the usage record of the first turn has its Turn.KeyedBillID. That needs protocol 6 on
	// each node that writes the record.
	UsesKeyedID bool `cbor:"902,keyasint,omitempty"`
	// IdleFor is the elapsed part of the idle timeout, and ReaderWait the time that an interrupted
	// reader has left to return. Both are 0 while a turn runs.
	IdleFor    time.Duration `cbor:"10,keyasint,omitempty"`
	ReaderWait time.Duration `cbor:"11,keyasint,omitempty"`
	// StoredCount is the number of the log's boundaries whose objects the store has confirmed.
	StoredCount uint32 `cbor:"550,keyasint,omitempty"`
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

// encode omits the last fields that are zero, unless isFollowed reports that the message has a further one.
func (s *TurnState) encode(buffer []byte, isFollowed bool) []byte {
	if *s == (TurnState{}) && !isFollowed {
		return buffer
	}
	bill := uint64(s.WaivedTurn) << 2
	if s.IsBillDeferred {
		bill |= 1
	}
	if s.UsesKeyedID {
		bill |= 2
	}
	for _, value := range [...]uint64{uint64(s.Claim), uint64(s.UnreadFor), bill, uint64(s.FirstUnbilledTurn)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if s.IdleFor == 0 && s.ReaderWait == 0 && s.StoredCount == 0 && !isFollowed {
		return buffer
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(s.IdleFor)), uint64(s.ReaderWait))
	if s.StoredCount == 0 && !isFollowed {
		return buffer
	}
	return binary.AppendUvarint(buffer, uint64(s.StoredCount))
}

func (s *TurnState) decode(d *decoder) {
	*s = TurnState{}
	if len(d.data) > 0 {
		s.Claim, s.UnreadFor = Claim(d.readInt()), CoarseDuration(d.readUvarint())
		bill := d.readUvarint()
		s.IsBillDeferred, s.UsesKeyedID, s.WaivedTurn = bill&1 != 0, bill&2 != 0, uint32(bill>>2)
		s.FirstUnbilledTurn = uint32(d.readUvarint())
	}
	if len(d.data) > 0 {
		s.IdleFor = time.Duration(d.readInstant())
		s.ReaderWait = time.Duration(d.readInstant())
	}
	if len(d.data) > 0 {
		s.StoredCount = uint32(d.readUvarint())
	}
}
