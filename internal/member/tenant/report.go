package tenant

import (
	"maps"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Report is one tenant's usage of the sessions that one node owns.
type Report struct {
	Usage
	// Turns holds the results of GetTurnUsage by the gateway that started the turns, or by 0 where
	// that is unknown, as after a change of owner.
	Turns map[wire.MemberID]Usage `json:"turns,omitempty"`
}

// GetTurnUsage returns the usage that ends with the running turn of a session with charge.
func GetTurnUsage(charge wire.Charge) Usage {
	if charge.IsStored {
		return Usage{Streams: 1}
	}
	return Usage{Streams: 1, ContextBytes: charge.SessionBytes}
}

// ReplaceTurn replaces the usage previous, which turns holds for gateway, by next. Either may be zero.
func ReplaceTurn(turns map[wire.MemberID]Usage, gateway wire.MemberID, previous, next Usage) {
	if turns[gateway] = turns[gateway].subtract(previous).add(next); turns[gateway] == (Usage{}) {
		delete(turns, gateway)
	}
}

// Equal reports whether r and other have the same values.
func (r Report) Equal(other Report) bool {
	return r.Usage == other.Usage && maps.Equal(r.Turns, other.Turns)
}

// contention divides a tenant's free quota among its gateways once they have exceeded it together.
// Otherwise each would take all of it again whenever the reports showed some.
type contention struct {
	// gateways holds the other gateways that have had a turn since the excess.
	gateways map[wire.MemberID]bool
	endsAt   time.Time
}

// observeUsage starts or prolongs the contention for duration. turns is the sum of the reports.
func (c *contention) observeUsage(self wire.MemberID, turns map[wire.MemberID]Usage, used, quota Usage, duration time.Duration) {
	if time.Now().After(c.endsAt) {
		c.gateways = nil
	}
	reaches := func(margin int64) bool {
		return (quota.Streams > 0 && used.Streams >= quota.Streams+margin) || (quota.ContextBytes > 0 && used.ContextBytes >= quota.ContextBytes+margin)
	}
	if c.gateways == nil && !reaches(1) {
		return
	}
	if c.gateways == nil {
		c.gateways = map[wire.MemberID]bool{}
	}
	for gateway := range turns {
		if gateway != 0 && gateway != self {
			c.gateways[gateway] = true
			if reaches(0) {
				c.endsAt = time.Now().Add(duration)
			}
		}
	}
}

// computeReserve returns the part of the free quota that is left to the other gateways. Each may
// have started as much as unreported, and one turn more if it has a lower ID than self.
func (c *contention) computeReserve(self wire.MemberID, unreported Usage) (reserve Usage) {
	for gateway := range c.gateways {
		reserve = reserve.add(unreported)
		if gateway < self {
			reserve.Streams++
		}
	}
	return reserve
}
