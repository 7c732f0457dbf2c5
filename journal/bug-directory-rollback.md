# A directory that went backwards forked streams

**Found by** independent model-run checks of the docs' caveats and of the operator's tools.

**Symptom.** A coordinator got its earlier files back and formed a quorum with one that had been down. 7 of 12 sessions then had two owners with different tokens under the same event IDs. Newer sessions gave 404 or `session_deleted`. A second restore of one snapshot gave `session_deleted` too.

**Cause.** A copy was recognized only by the creation time of `member/`, which a copy in place keeps. Members recognized a reset only by a new cluster ID. That ID also survived the deletion of `member/`, because the bootstrap token stayed beside it.

**Fix.**

1. A running coordinator replaces `member/stamp` every second with a file that holds its own creation time. An earlier stamp matches in no copy, so that coordinator joins as a new member and nothing is lost. The token is deleted once etcd has started.
2. A volume snapshot keeps creation times. So each client compares every linearizable response with the highest revision that it had before the request. If it is behind, the client increments `/tandem/rollback`, which every such request reads. Records created before that write read as `session_lost` on all members, including those that missed the lost writes. Members register again, which makes nodes read their records, and those reads store the missing ones as failed.
3. A coordinator that is ahead of its leader, or lacks the leader's `/tandem/rollback`, discards its data and joins again. Raft never replaces a committed entry, so it would serve its own history.

A request that a peer forwards to etcd now carries the same evidence. Its answer used to lack it, so after any reset it meant `session_deleted`.

A false alarm would end every session, and etcd has served stale linearizable reads before 3.6.9. So a read that is behind counts only if a write confirms it.

**Rejected.** Waiting for all coordinators at each start keeps two of three from recovering. Mixing the counter into the records' cluster ID would make the previous release read all new records as failed.

**What remains.** After a volume's rollback, detection needs one member that saw a lost write to reach etcd before other writes have made up for the lost revisions. Running members try at least once a second. `TestRollbackIsFoundAfterLaterWrites` shows the gap, and is expected to fail. No check on the members can close it: to a node that missed the lost writes, that directory looks like one in which they never happened, while the other owner may stream without etcd. A writer could end such a fork afterwards by reading its last write at that write's revision, which was not tried. A session whose record is gone gives 404 until one of its nodes has read it. Members of the previous release ignore the key.

**Cost.** One more get in each linearizable request, batches of 60 instead of 61, and one small synchronous write a second on each coordinator.

**Tests.** `TestMemberWithLostDataDoesNotVote/overwritten`, `TestRollbackFailsEveryEarlierSession`, `TestWriteDoesNotHideRollbackOfOneRevision`, `TestStaleReadIsNoRollback`, `TestForwardedReadTellsResetFromDeletion`, `TestMemberAheadOfItsLeaderRejoins`, `TestDeletingOnlyMemberDirectoriesChangesClusterID`.
