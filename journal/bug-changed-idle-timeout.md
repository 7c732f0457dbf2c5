# A changed idle timeout was ignored

**Found by** two independent, model-run checks, of the store and of the operator's procedures.

**How it showed.** After `--idle-timeout` or a tenant's `idle-timeout=` had been raised, 10 of 10 sessions were deleted at the former value. A lowered one kept them too long.

**Cause.** An owner used the timeout in the last turn's entry, and a gateway the flag in the object's header.

**Fix.** Members register their flag, and gateways keep a table of the tenants' timeouts in etcd, which nodes watch. All apply the current value to existing sessions. [One expiry](one-expiry.md) has the options and the cost.

**Tests.** `TestStoredSessionFollowsCurrentFlag`, `TestResidentSessionFollowsKeyFile`, and the property tests `TestTableFollowsKeyFiles` and `TestSweepExpiresByCurrentTimeout`.
