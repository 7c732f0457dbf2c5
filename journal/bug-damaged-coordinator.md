# One damaged coordinator ended every session

Found by an independent model-run check of the operator tools. One bit of one record was flipped in a follower's database. The record's delete failed there alone, so that member counted one revision less. Within 3 s, all 12 unrelated streams ended with `session_lost`. The detection of rollbacks introduced this; 6a90e0b does not have it.

**Cause.** A revision is computed by each member from its own records, so it says nothing about the quorum. Clients believed one endpoint. Coordinators made the same mistake, found by reading: had the damaged member become the leader, both intact followers would have discarded their data.

**Fix.**

1. Clients count the writes of [the head](bug-directory-rollback.md) instead of revisions. Its put has no condition, so the raft log alone determines that count.
2. A client records a rollback only if most of the endpoints that answer lack the write.
3. A coordinator discards its data only if a majority differs from it and agrees among itself. Leaders check too, and all check every 5 s. With one member down and the other two different, the follower keeps voting but refuses transactions.

**Failed attempts.** A majority of revisions is not enough: a damaged member can also be ahead, and then the intact majority looks rolled back. A follower that refused all reads deadlocked with the returning third member, which needed its answers.

A review found the same fault in the new keys: etcd recounts a key's version at each start, so a damaged earlier head changes it. Clients now accept the head's value at its revision whatever the count, and coordinators compare the value and version of both keys (`TestFirstResponseOfMiscountingCoordinatorEndsNoSession`, `TestMemberWithDamagedGenerationRejoins`). A member with a damaged generation that becomes the leader at its start is still believed until its first comparison ends.

**Cost.** A few small reads between coordinators every 5 s. A rollback that loses only deletes, lease expiries or writes of 6a90e0b is no longer recorded. The damaged member can answer wrongly about the damaged record until its revision differs, because etcd's database has no checksums.

**Tests.** `TestOneDamagedCoordinatorEndsNoSession`, `TestOnlyTheDamagedMemberRejoins`, `TestTwoDifferentMembersKeepTheirQuorum`.
