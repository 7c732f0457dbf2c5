package tenant

import "slices"

// Reservation keeps a turn's stream for the next turn of the same request; see Turn.HasStream.
type Reservation struct {
	ledger  *Ledger
	account *account
	// isHeld reports that the turn has ended, so that the stream counts as pending.
	isHeld, isReleased bool
}

// ReserveStream must follow the reply for the turn. The caller must release the Reservation.
func (a *Admission) ReserveStream() *Reservation {
	a.ledger.mutex.Lock()
	defer a.ledger.mutex.Unlock()
	reservation := &Reservation{ledger: a.ledger, account: a.account}
	if slices.Contains(a.account.charges[a.charge.Key], a.charge) {
		a.charge.reservations = append(a.charge.reservations, reservation)
	} else {
		reservation.holdStream()
	}
	return reservation
}

func (r *Reservation) holdStream() {
	if !r.isReleased {
		r.isHeld = true
		r.account.pending.Streams++
	}
}

// Release frees the stream. Further calls do nothing, and r may be nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	r.ledger.mutex.Lock()
	defer r.ledger.mutex.Unlock()
	if r.isHeld {
		r.account.pending.Streams--
	}
	r.isHeld, r.isReleased = false, true
}
