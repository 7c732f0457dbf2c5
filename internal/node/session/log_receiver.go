package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	maxQueuedOffers = 8192
	// maxLateGrantCount bounds the doublings of a grant's duration.
	maxLateGrantCount = 3
)

// queuedOffer waits for room in the budget, and then for its bytes.
type queuedOffer struct {
	wire.Offer
	source wire.MemberID
	// grantedUntil is 0 until the offer is granted.
	grantedUntil wire.Instant
}

// getGrantDuration returns for how long a receiver keeps the room for a sender,
// which may have died since its offer. A grant is useless unless it outlasts a
// round trip, so each late one doubles the duration.
func (h *Host) getGrantDuration(lateGrantCount uint8) time.Duration {
	return h.config.SuspectTimeout << min(lateGrantCount, maxLateGrantCount)
}

func (h *Host) handleOffer(from *peer, offer *wire.Offer) {
	switch {
	case offer.Size == 0:
		h.offers = slices.DeleteFunc(h.offers, func(other queuedOffer) bool { return other.source == from.ID && other.ID == offer.ID })
	case len(h.offers) < maxQueuedOffers:
		offer.Size, offer.Urgency = min(offer.Size, uint32(h.budget.fragmentSize)), min(offer.Urgency, wire.UrgencyPaused)
		h.offers = append(h.offers, queuedOffer{Offer: *offer, source: from.ID})
	default:
		from.Send(&wire.Grant{ID: offer.ID})
	}
}

// grantOffers admits the offered logs that have room, by urgency and then in
// order, and returns when to continue.
func (h *Host) grantOffers() wire.Instant {
	m := &h.budget.received
	m.startLogPass(len(h.transfers.sources) > 0)
	if len(h.offers) == 0 {
		return never
	}
	m.requestedBytes = max(h.countOutstandingBlocks()-h.budget.windowBlocks, 0) * h.config.Engine.BlockSize
	h.offers = slices.DeleteFunc(h.offers, func(offer queuedOffer) bool {
		isGranted := h.now < offer.grantedUntil
		if isGranted {
			m.pendingBytes += int(offer.Size)
		}
		return !isGranted && (offer.grantedUntil != 0 || h.links.GetPeer(offer.source).IsRefused())
	})
	for _, urgency := range wire.Urgencies {
		for index := range h.offers {
			if offer := &h.offers[index]; offer.grantedUntil == 0 && offer.Urgency == urgency && h.hasRoomForLog(m, int(offer.Size), urgency) {
				offer.grantedUntil = h.now + h.getGrantDuration(offer.LateGrantCount)
				h.admitLog(m, int(offer.Size), urgency)
				h.links.GetPeer(offer.source).Send(&wire.Grant{ID: offer.ID})
			}
		}
	}
	return h.now + logRetryInterval
}

func (h *Host) handleFragment(from *peer, fragment *wire.Fragment) error {
	message, err := from.State.fragments.AddFragment(fragment)
	if message == nil {
		return err
	}
	return (*linkHandler)(h).HandleMessage(from, message)
}
