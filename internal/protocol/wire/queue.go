package wire

// Tier is a turn's service_tier. A higher one is served first.
type Tier int8

// The tiers.
const (
	// TierFlex may be paused for a turn of another tier.
	TierFlex Tier = iota - 1
	TierDefault
	TierPriority
)

// Tiers lists the tiers in ascending order.
var Tiers = [...]Tier{TierFlex, TierDefault, TierPriority}

func (t Tier) String() string {
	switch {
	case t < TierDefault:
		return "flex"
	case t > TierDefault:
		return "priority"
	}
	return "default"
}

// ParseTier is the inverse of Tier.String.
func ParseTier(name string) (tier Tier, isValid bool) {
	for _, tier := range Tiers {
		if tier.String() == name {
			return tier, true
		}
	}
	return TierDefault, false
}

// Demand describes the first turn in a gateway's queue that the receiving node could run. The gateway
// repeats it while any turn waits.
type Demand struct {
	Tenant string `cbor:"1,keyasint,omitempty"`
	Tier   Tier   `cbor:"2,keyasint,omitempty"`
	// IsNextTurn reports that the turn continues a session or a conversation.
	IsNextTurn bool `cbor:"3,keyasint,omitempty"`
}

// Offer tells a gateway with a Demand that a turn has ended. The node briefly keeps that turn's slot for a
// Request with IsOffered.
type Offer struct{}

// OfferDecline returns an Offer for which no turn waits, and withdraws the gateway's Demand.
type OfferDecline struct{}

// Offerer is the sender of an Offer. The zero value is none.
type Offerer struct {
	Cell CellID
	Node MemberID
}
