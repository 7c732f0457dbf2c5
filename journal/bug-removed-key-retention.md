# Removing a tenant's key changed its retention

**Found by** two independent, model-run checks, of the store and of the operator's procedures.

**How it showed.** While the only key of a tenant with `idle-timeout=90d` was absent for 12 s, the sweep deleted 10 of 10 sessions. The text of a removed tenant with `idle-timeout=60s` stayed for 30 days.

**Cause.** The key file answered 0 both for a tenant without the option and for an absent one. The sweep also remembered deadlines, which depended on the timeout at the time of their inspection.

**Fix.** An absent tenant keeps its last option, in etcd and in the sweep's summary. The summary has times of last use in place of deadlines. [One expiry](one-expiry.md) has the cost.

**Tests.** `TestTenantWithoutKeyKeepsItsTimeout` and `TestSweepExpiresByCurrentTimeout`.
