package tenant

import (
	"maps"
	"slices"
)

// ListTenants returns the names of the tenants that have a key.
func (f *KeyFile) ListTenants() []string {
	names := map[string]bool{}
	for _, owner := range f.keys.Load().tenants {
		names[owner.Name] = true
	}
	return slices.Collect(maps.Keys(names))
}

// GetReportedUsage returns the sum of the nodes' last reports, for each tenant that has any usage.
func (l *Ledger) GetReportedUsage() map[string]Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := map[string]Usage{}
	for name, account := range l.accounts {
		if account.reported != (Usage{}) {
			usage[name] = account.reported
		}
	}
	return usage
}
