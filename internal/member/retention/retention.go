// Package retention determines the idle timeout that is configured now for a session. Nodes, gateways and the sweep of
// the store all take it from a Policy, not from the configuration under which the session was written.
//
// A deletion cannot be undone, so the longest timeout applies while members disagree.
package retention

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Policy is one member's view of the cluster's idle timeouts. It is immutable.
type Policy struct {
	// Default applies to a tenant without idle-timeout= in the key file.
	Default time.Duration
	// IsDefaultPartial reports that a member whose --idle-timeout counts has not stated it.
	IsDefaultPartial bool
	// Options has each tenant's idle-timeout=, or 0 if the tenant is known to have none.
	Options map[string]time.Duration
}

// NewPolicy returns a Policy without Options, whose Default is the longest --idle-timeout of the members of kind that
// have a store. ownTimeout replaces the flags that are unknown.
func NewPolicy(members []*wire.Member, kind wire.MemberKind, ownTimeout time.Duration) Policy {
	var policy Policy
	for _, member := range members {
		if member.Kind == kind && member.Store != "" {
			policy.Default = max(policy.Default, cmp.Or(member.IdleTimeout, ownTimeout))
			policy.IsDefaultPartial = policy.IsDefaultPartial || member.IdleTimeout == 0
		}
	}
	if policy.Default == 0 {
		return Policy{Default: ownTimeout, IsDefaultPartial: true}
	}
	return policy
}

// GetIdleTimeout returns the timeout of a session of the tenant. writtenTimeout is the one that the session's last
// writer has applied. It counts only if the configuration is not fully known, and never shortens the result.
func (p *Policy) GetIdleTimeout(tenantName string, writtenTimeout time.Duration) time.Duration {
	option, isKnown := p.Options[tenantName]
	if option == 0 && (!isKnown || p.IsDefaultPartial) {
		return max(p.Default, writtenTimeout)
	}
	return cmp.Or(option, p.Default)
}
