package tenant

import (
	"slices"
	"time"
)

// GetRemaining returns what is left of each of the tenant's quotas.
func (l *Ledger) GetRemaining(tenant Tenant) Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.reconcileAccount(tenant.MakeKey(""))
	return tenant.Quota.subtract(account.estimate).subtract(account.pending).clamp(Usage{}, tenant.Quota)
}

// GetRetryDelay returns the time before which the tenant's usage cannot fall, unless it deletes a
// session. That is 0 while a turn runs or the nodes' reports lack a change.
func (l *Ledger) GetRetryDelay(tenant Tenant) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.reconcileAccount(tenant.MakeKey(""))
	if account.estimate.Streams+account.pending.Streams > 0 || len(account.changes) > 0 || len(account.expiries) == 0 {
		return 0
	}
	return max(time.Until(time.Unix(slices.Min(account.expiries), 0)), 0)
}
