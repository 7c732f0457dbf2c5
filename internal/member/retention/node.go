package retention

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// NodeView is the Tracker of a node, which sees only its own cell. It is not safe for concurrent use.
type NodeView struct {
	ownTimeout time.Duration
	policy     Policy
	// isTableCurrent is that of SetOptions.
	isTableCurrent bool
}

// NewNodeView returns the view of a node whose --idle-timeout is ownTimeout.
func NewNodeView(ownTimeout time.Duration) NodeView {
	return NodeView{ownTimeout: ownTimeout, policy: Policy{Default: ownTimeout}}
}

// SetMembers takes the members of the cell, and reports whether a timeout may have changed.
func (v *NodeView) SetMembers(members []*wire.Member) (hasChanged bool) {
	previousDefault := v.policy.Default
	v.policy.Default = v.ownTimeout
	for _, member := range members {
		if member.Kind == wire.KindNode {
			v.policy.Default = max(v.policy.Default, member.IdleTimeout)
		}
	}
	return v.policy.Default != previousDefault
}

// SetOptions retains the result of Table.GetOptions. isCurrent reports that a registered gateway has merged its key file
// into that table. Otherwise the table may be from before a rollback.
func (v *NodeView) SetOptions(options map[string]time.Duration, isCurrent bool) {
	v.policy.Options, v.isTableCurrent = options, isCurrent
}

// GetIdleTimeout returns the timeout of a session of the tenant. turnOption is the tenant's option when the session's last
// turn started. It applies until there is a Table. Only an entry of a current Table can shorten it.
func (v *NodeView) GetIdleTimeout(tenantName string, turnOption time.Duration) time.Duration {
	turnTimeout := cmp.Or(turnOption, v.policy.Default)
	if v.policy.Options == nil { // No gateway of this release has run with keys.
		return turnTimeout
	}
	timeout := v.policy.GetIdleTimeout(tenantName, turnTimeout)
	if v.isTableCurrent {
		return timeout
	}
	return max(timeout, turnTimeout)
}
