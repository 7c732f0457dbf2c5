// Package waitlist is a node's side of the gateways' queues. Whenever a turn ends, it offers that turn's slot to the
// gateway whose waiting turn is first in fairness.Order. So no queue polls the nodes, and the gateway of a busy tenant
// cannot keep the slots for that tenant. It performs no I/O and reads no clock.
package waitlist

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/fairness"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// demandLifetime outlasts several repetitions of a wire.Demand.
	demandLifetime = time.Second
	// offerLifetime covers a round trip to the gateway, and its lookups.
	offerLifetime = 250 * time.Millisecond
	// movingPeriod is the time after an offer in which the next is expected.
	movingPeriod = 10 * time.Second
)

// entry is a gateway's demand, or an offer for it.
type entry struct {
	wire.Demand
	gateway   wire.MemberID
	expiresAt clock.Running
}

// List is not safe for concurrent use.
type List struct {
	now          *clock.Time
	sender       wire.Sender
	countRunning func() map[string]int

	// demands starts with the gateway that has gone the longest without an offer.
	demands, offers []entry
	movingUntil     clock.Running
}

// New returns an empty List. now is the time of the input that is being handled. countRunning returns a new
// map with the number of each tenant's owned running turns.
func New(now *clock.Time, sender wire.Sender, countRunning func() map[string]int) *List {
	return &List{now: now, sender: sender, countRunning: countRunning}
}

func findGateway(entries []entry, gateway wire.MemberID) int {
	return slices.IndexFunc(entries, func(e entry) bool { return e.gateway == gateway })
}

// removeGateway removes the first entry of gateway, and reports whether there was one.
func removeGateway(entries *[]entry, gateway wire.MemberID) bool {
	index := findGateway(*entries, gateway)
	if index >= 0 {
		*entries = slices.Delete(*entries, index, index+1)
	}
	return index >= 0
}

func (l *List) removeExpired() {
	isExpired := func(e entry) bool { return l.now.Running >= e.expiresAt }
	l.demands, l.offers = slices.DeleteFunc(l.demands, isExpired), slices.DeleteFunc(l.offers, isExpired)
}

func (l *List) newOrder() fairness.Order {
	order := fairness.NewOrder(l.countRunning())
	for _, demand := range l.demands {
		order.AddTurns(demand.Tenant, 0)
	}
	return order
}

// HandleDemand replaces the demand of gateway.
func (l *List) HandleDemand(gateway wire.MemberID, demand *wire.Demand) {
	l.removeExpired()
	added := entry{*demand, gateway, l.now.Running.Add(demandLifetime)}
	if index := findGateway(l.demands, gateway); index >= 0 {
		l.demands[index] = added
	} else {
		l.demands = slices.Insert(l.demands, 0, added)
	}
}

// HandleDecline passes an offer of gateway on to the next.
func (l *List) HandleDecline(gateway wire.MemberID) {
	removeGateway(&l.demands, gateway)
	if removeGateway(&l.offers, gateway) {
		l.OfferSlot()
	}
}

// HandleRequest ends the offer that request uses, if any.
func (l *List) HandleRequest(gateway wire.MemberID, request *wire.Request) {
	if request.IsOffered {
		removeGateway(&l.offers, gateway)
	}
}

// OfferSlot follows the end of an owned turn.
func (l *List) OfferSlot() {
	if l.removeExpired(); len(l.demands) == 0 {
		return
	}
	order := l.newOrder()
	for _, offer := range l.offers {
		order.AddTurns(offer.Tenant, 1)
	}
	first := slices.MinFunc(l.demands, func(a, b entry) int { return order.Compare(&a.Demand, &b.Demand) })
	removeGateway(&l.demands, first.gateway)
	l.demands = append(l.demands, first)
	l.offers = append(l.offers, entry{first.Demand, first.gateway, l.now.Running.Add(offerLifetime)})
	l.movingUntil = l.now.Running.Add(movingPeriod)
	l.sender.Send(first.gateway, &wire.Offer{})
}

// IsMoving reports whether turns wait, and the node has recently had a slot for one.
func (l *List) IsMoving() bool {
	l.removeExpired()
	return len(l.demands) > 0 && l.now.Running < l.movingUntil
}

// GetAdmission returns the priority with which the turn of request gets a slot, and the number of offered slots that it
// must leave. A next turn cannot use the slots that are reserved for next turns while a new session precedes it.
func (l *List) GetAdmission(request *wire.Request) (priority wire.AdmissionPriority, offeredCount int) {
	own := wire.Demand{Tier: request.Tier, IsNextTurn: request.Operation != wire.OperationCreate}
	if priority = wire.AdmissionNew; own.IsNextTurn {
		priority = wire.AdmissionTurn
	}
	if l.removeExpired(); request.IsOffered || len(l.demands)+len(l.offers) == 0 {
		return priority, 0
	}
	own.Tenant, _ = tenant.SplitKey(request.Key)
	order := l.newOrder()
	for _, offer := range l.offers {
		if order.Compare(&offer.Demand, &own) <= 0 {
			offeredCount++
		}
	}
	if slices.ContainsFunc(l.demands, func(e entry) bool { return !e.IsNextTurn && order.Compare(&e.Demand, &own) < 0 }) {
		priority = wire.AdmissionNew
	}
	return priority, offeredCount
}
