# A keyed retry was billed twice

**Found by** an independent model-run check of 5be62f35.

**How it showed.** A client timed out and retried after `--abandon-timeout`, or its answer was lost and other requests displaced the cached turn. One key then had records of 280 and 400 tokens, or of 400 and 400.

**Cause.** A record's `id` followed from the session's UID, and the key existed only as that session.

**Fix.** The `id` of a keyed turn is a hash of the key, the rendered input and the options. `tandem usage` bills the longest of its turns. The hash also replaces a random seed, or a tenant could delete the session and draw further samples for one bill.

**Upgrade.** A node of 5be62f35 would log the same turn under its UID. The owner therefore uses the hash only if all of the session's nodes speak protocol 6 when it bills, and tells its followers in the checkpoint. A flag at the turn's start alone would have failed in a rollback. The checkpoint alone failed too, as a model-run check showed: a gateway that [bills a lost residency](bug-stored-turn-never-billed.md) cannot see it, and billed a turn of the upgrade again under the hash. So a turn gets no hash while its cell has an older node. One that starts before a rollback, ends beside an older node and then loses all nodes still has two records.

**Cost.** One SHA-256 of the input's tokens, outside the node's lock. A tenant can have the same answer generated repeatedly for one bill, and an engine that is not exact may vary it.

**Tests.** `TestKeyHasOneBill`, `TestKeyedTurnOfUpgradeIsBilledOnceAfterItsLoss` and `TestLongestTurnOfKeyIsBilled`.
