package retention

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// tableProtocolVersion is the first whose gateways maintain the Table.
const tableProtocolVersion = 6

// NodeView is the Tracker of a node, which sees only its own cell. It is not safe for concurrent use.
type NodeView struct {
	ownTimeout time.Duration
	policy     Policy
	// isTableOutdated reports that gateways are registered, of which none maintains the Table.
	isTableOutdated bool
}

// NewNodeView returns the view of a node whose --idle-timeout is ownTimeout.
func NewNodeView(ownTimeout time.Duration) NodeView {
	return NodeView{ownTimeout: ownTimeout, policy: Policy{Default: ownTimeout}}
}

// SetMembers takes the members of the cell, and reports whether a timeout may have changed.
func (v *NodeView) SetMembers(members []*wire.Member) (hasChanged bool) {
	previousDefault, wasTableOutdated := v.policy.Default, v.isTableOutdated
	v.policy.Default = v.ownTimeout
	for _, member := range members {
		if member.Kind == wire.KindNode {
			v.policy.Default = max(v.policy.Default, member.IdleTimeout)
		}
	}
	isGateway := func(member *wire.Member) bool { return member.Kind == wire.KindGateway }
	if slices.ContainsFunc(members, isGateway) {
		v.isTableOutdated = !slices.ContainsFunc(members, func(member *wire.Member) bool { return isGateway(member) && member.Speaks(tableProtocolVersion) })
	}
	return v.policy.Default != previousDefault || v.isTableOutdated != wasTableOutdated
}

// SetOptions retains the result of Table.GetOptions.
func (v *NodeView) SetOptions(options map[string]time.Duration) { v.policy.Options = options }

// GetIdleTimeout returns the timeout of a session of the tenant. turnOption is the tenant's option when the session's last
// turn started, and applies until the Table has the tenant.
func (v *NodeView) GetIdleTimeout(tenantName string, turnOption time.Duration) time.Duration {
	policy := v.policy
	if _, isListed := policy.Options[tenantName]; !isListed || v.isTableOutdated {
		return cmp.Or(turnOption, policy.Default)
	}
	return policy.GetIdleTimeout(tenantName, 0)
}
