# An outdated table of idle timeouts deleted sessions

**Found by** an independent, model-run check of the fix in [One expiry](one-expiry.md), before any release.

**How it showed.** A tenant's timeout had been raised from 3 s to 90 days. After a restore of etcd from before that, nodes deleted up to 12 of 40 sessions. If it was raised during a rollback, they deleted up to all when the first gateway was upgraded again.

**Cause.** A node applied any table that it read, before a gateway had corrected it. The registration of a new gateway was taken for proof that the table was current.

**Fix.** A node no longer deletes a stored session at its timeout. It evicts it, and a gateway, which has the key file, decides. Without a store, the table shortens a timeout only while a gateway's digest vouches for it. Each entry has the time of its change, so a restored one replaces neither a gateway's later one nor that of a later sweep.

A second check found that nodes applied a turn's short option if the table did not list its tenant, as after a canary gateway's reverted change. Such a tenant now has at least the default, as on the gateways.

A third found that while two gateways disagreed, a restart of the one with the longer timeout let the other lower it: 10 of 10 sessions were deleted. A gateway's digest now also stays under its name for over 10 minutes after its exit. One whose own digest has vanished, as with etcd's data, lowers nothing for 30 s (`TestAbsentGatewayKeepsItsLongerTimeout`).

**Cost.** A lowered timeout waits for the gateways that have left recently under other names. The text of a session that expires on its nodes stays until the next sweep. It is 404 at once.

**Tests.** `TestTenantsIdleTimeoutEvictsResidentSession`, `TestOnlyCurrentTableShortensTimeoutOnNode`, `TestNodeIgnoresShortOptionThatTheTableNeverAccepted` and `TestRestoredTableDoesNotShortenTimeoutOfAbsentTenant`.
