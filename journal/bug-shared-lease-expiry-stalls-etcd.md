# The expiry of one shared lease stalls etcd

**Found by** an independent model-run check of the [creates' marks after a restore](bug-deleted-session-returns-after-rollback.md), whose regression it is.

**How it showed.** A restore was followed by 67,046 creates. When their marks expired, 1.1 times `--idle-timeout` later, a create took 0.96 s. With 50,769 creates, a failover at that moment paused streams for 0.70 s.

**Cause.** A node's `sharedLease` took all keys of a tenth of its TTL, and etcd deletes a lease's keys in one step that blocks every write. The failed records of a mass loss shared a lease in the same way.

**Fix.** A lease takes at most 256 writes. Other writes then run between the revocations, of which at most 16 are in flight. With 100,000 marks on one coordinator and two shared cores, the slowest write during their expiry fell from 1,072 ms to 72 ms (one run each).

**Rejected.** Spreading the expiry times does not suffice, because [a new leader restarts all leases](bug-failed-record-outlives-timeout.md). The measurement above includes such a restart.

**Cost.** One lease grant for every 256 marks or failed records. The 100,000 creates took 12.8 s, and 13.4 s before. The leader's scan for expired leases visits one more lease for each grant.

**Test.** `TestLeasesOfMarksAndFailedRecordsAreBounded`, which failed without the fix.
