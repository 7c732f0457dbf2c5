package claim

import (
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// IsBillDeferred reports whether the last turn has wire.Request.DefersBill, and is neither settled nor waived.
func (t *Tracker) IsBillDeferred() bool { return t.isDeferred }

// SetUsesKeyedID sets wire.TurnState.UsesKeyedID.
func (t *Tracker) SetUsesKeyedID(usesKeyedID bool) { t.usesKeyedID = usesKeyedID }

func (t *Tracker) deferBill() {
	t.isDeferred, t.isKeyed = true, t.log.ReadRequest(t.log.GetLastTurn()).KeyedNonce != 0
}

// IsSecret reports whether no client has an ID or a key with which it could fetch the last turn.
func (t *Tracker) IsSecret() bool { return t.isDeferred && !t.isKeyed }

// SettleBill ends the deferral, so that the done event of the last turn decides its bill.
func (t *Tracker) SettleBill() { t.isDeferred, t.settledTurn = false, t.log.CountTurns() }

// WaiveBill makes the last turn free if its bill is deferred.
func (t *Tracker) WaiveBill() {
	if t.isDeferred {
		t.SettleBill()
		t.waivedTurn = uint32(t.log.CountTurns())
	}
}

// RenewDeferral restarts the timeout of IsDeferralExpired.
func (t *Tracker) RenewDeferral(now clock.Running) { t.readAt = now }

// IsDeferralExpired reports whether the gateway of the last turn, which has ended, has failed to settle or renew its bill.
func (t *Tracker) IsDeferralExpired(now clock.Running, presence Presence) bool {
	if presence == PresenceReading || presence == PresenceUnknown {
		t.RenewDeferral(now)
	}
	return now.Sub(t.readAt) >= max(t.abandonTimeout, wire.MinDeferralTimeout)
}
